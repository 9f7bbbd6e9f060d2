package lockstep.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection after its TLS handshake, and closes it when the peer's certificate expires or
 * its authority is no longer trusted. A resumed TLS session is verified like a new one.
 */
final class TlsPeerVerifier extends ChannelInboundHandlerAdapter {
  private final NettyConnection connection;
  private final EventLoop loop;
  private final TlsCredentials credentials;
  private final SslHandler sslHandler;
  private X509Certificate[] peerChain = {};
  private @Nullable TlsContext verifiedContext;

  private TlsPeerVerifier(
      NettyConnection connection,
      EventLoop loop,
      TlsCredentials credentials,
      SslHandler sslHandler) {
    this.connection = connection;
    this.loop = loop;
    this.credentials = credentials;
    this.sslHandler = sslHandler;
  }

  /** Starts the handshake on an active channel whose last handler is {@code connection}. */
  static void startHandshake(
      Channel channel,
      NettyConnection connection,
      EventLoop loop,
      TlsCredentials credentials,
      boolean isAccepted) {

    SslHandler sslHandler =
        isAccepted
            ? credentials.createServerHandler(channel.alloc())
            : credentials.createClientHandler(channel);
    channel.pipeline().addFirst(new TlsPeerVerifier(connection, loop, credentials, sslHandler));
    channel.pipeline().addFirst(sslHandler);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent completion) || connection.isOpened()) {
      return;
    }
    if (!completion.isSuccess()) {
      handleFailedHandshake(completion.cause());
      return;
    }
    try {
      Certificate[] chain = sslHandler.engine().getSession().getPeerCertificates();
      peerChain = Arrays.copyOf(chain, chain.length, X509Certificate[].class);
    } catch (SSLPeerUnverifiedException missing) {
      connection.closeAsRefused("the peer presented no certificate");
      return;
    }
    // A server that resumes a TLS session checks the expiry only now, and closes without an alert.
    Certificate[] ownChain = sslHandler.engine().getSession().getLocalCertificates();
    if (sslHandler.engine().getUseClientMode()
        && ownChain != null
        && ownChain[0] instanceof X509Certificate own
        && Instant.now().isAfter(own.getNotAfter().toInstant())) {
      connection.closeAsRefused(
          "the certificate of this process expired at " + own.getNotAfter().toInstant());
      return;
    }
    verifyPeriodically();
    connection.open(peerChain[0].getSubjectX500Principal().getName());
  }

  private void handleFailedHandshake(Throwable cause) {
    String reason =
        cause instanceof NotSslRecordException
            ? "the peer does not use TLS: connect without a credential, or configure the server's"
            : "the TLS handshake failed: " + NettyConnection.describeFailure(cause);
    if (cause instanceof SSLException && !(cause instanceof SslHandshakeTimeoutException)) {
      connection.closeAsRefused(reason);
    } else {
      connection.close(reason);
    }
  }

  private void verifyPeriodically() {
    if (connection.isClosed()) {
      return;
    }
    TlsContext current = credentials.getContext();
    if (!current.equals(verifiedContext)
        || Instant.now().isAfter(peerChain[0].getNotAfter().toInstant())) {
      try {
        CredentialRole role = current.verifyCertificates(peerChain);
        if (sslHandler.engine().getUseClientMode() && role != CredentialRole.NODE) {
          throw new CertificateException("a server must have the role node");
        }
        verifiedContext = current;
      } catch (CertificateException refused) {
        connection.closeAsRefused("the peer's certificate is refused: " + refused.getMessage());
        return;
      }
    }
    loop.schedule(TlsCredentials.RELOAD_INTERVAL.toNanos(), this::verifyPeriodically);
  }
}
