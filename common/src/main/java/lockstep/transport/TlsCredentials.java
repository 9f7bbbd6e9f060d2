package lockstep.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A {@link CredentialFile} that is read again about every second while it is in use, so replacing
 * the file rotates it. A replacement that is invalid is logged and ignored. Thread-safe.
 */
public final class TlsCredentials {
  static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  /** Reads files and computes handshakes, either of which would stall an event loop. */
  static final Executor WORKERS = createWorkers();

  private static final System.Logger LOGGER = System.getLogger(TlsCredentials.class.getName());

  private final Path path;
  private final CredentialRole role;
  private final AtomicBoolean isReloading = new AtomicBoolean();
  private volatile TlsContext context;
  private volatile long lastReloadNanos = System.nanoTime();
  private volatile @Nullable String lastReloadFailure;

  private TlsCredentials(Path path, CredentialRole role, TlsContext context) {
    this.path = path;
    this.role = role;
    this.context = context;
  }

  /** Throws unless {@code path} holds a current credential with {@code role}. */
  public static TlsCredentials load(Path path, CredentialRole role) throws IOException {
    return new TlsCredentials(path, role, createContext(path, CredentialFile.read(path), role));
  }

  private static TlsContext createContext(Path path, CredentialFile file, CredentialRole role)
      throws IOException {
    try {
      if (CredentialRole.findRole(file.toString()) != role) {
        throw new GeneralSecurityException(file + " does not have the role " + role.getLabel());
      }
      return TlsContext.create(file);
    } catch (GeneralSecurityException invalid) {
      throw new IOException(
          "cannot use the credential file %s (%s): create one with `lockstep certificates --%s NAME`"
              .formatted(path, invalid.getMessage(), role.getLabel()),
          invalid);
    }
  }

  private static Executor createWorkers() {
    int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            NettyNetwork.IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("lockstep-tls", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Returns a handler for an accepted connection, which demands a trusted certificate. */
  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return getContext().serverContext().newHandler(allocator, WORKERS);
  }

  /**
   * Returns a handler for a connected {@code channel}. It resumes the last session with that
   * address if it can, which needs no signature on either side.
   */
  SslHandler createClientHandler(Channel channel) {
    InetSocketAddress server = (InetSocketAddress) channel.remoteAddress();
    return getContext()
        .clientContext()
        .newHandler(
            channel.alloc(), server.getAddress().getHostAddress(), server.getPort(), WORKERS);
  }

  /** Throws unless the peer's certificate is current and trusted now, also in a resumed session. */
  public void verifyPeer(SSLSession session)
      throws SSLPeerUnverifiedException, CertificateException {
    Certificate[] chain = session.getPeerCertificates();
    getContext().verifyCertificates(Arrays.copyOf(chain, chain.length, X509Certificate[].class));
  }

  /** Returns when this credential's certificate expires. */
  public Instant getExpiry() {
    return getContext().file().certificate().getNotAfter().toInstant();
  }

  /** Returns the current context without blocking, and starts a reload if one is due. */
  TlsContext getContext() {
    if (System.nanoTime() - lastReloadNanos >= RELOAD_INTERVAL.toNanos()
        && isReloading.compareAndSet(false, true)) {
      WORKERS.execute(this::reloadFile);
    }
    return context;
  }

  private void reloadFile() {
    try {
      CredentialFile file = CredentialFile.read(path);
      if (!file.equals(context.file())) {
        context = createContext(path, file, role);
        LOGGER.log(Level.INFO, "Loaded the new credential from {0}", path);
      }
      lastReloadFailure = null;
    } catch (IOException failure) {
      String description = NettyConnection.describeFailure(failure);
      if (!description.equals(lastReloadFailure)) {
        LOGGER.log(Level.WARNING, "Keeping the previous credential: {0}", description);
      }
      lastReloadFailure = description;
    } finally {
      lastReloadNanos = System.nanoTime();
      isReloading.set(false);
    }
  }
}
