package lockstep.security;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lockstep.transport.CredentialRole.ADMINISTRATOR;
import static lockstep.transport.CredentialRole.CLIENT;
import static lockstep.transport.CredentialRole.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateEncodingException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;
import lockstep.admin.client.Polling;
import lockstep.local.FreeAddresses;
import lockstep.protocol.Authorization;
import lockstep.protocol.Handshake;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.CredentialFile;
import lockstep.transport.CredentialRole;
import lockstep.transport.EventLoop;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.NettyNetwork;
import lockstep.transport.Network;
import lockstep.transport.TlsCredentials;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MutualTlsTest {
  private static final Duration ONE_DAY = Duration.ofDays(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", 0, failures::add);
  private final Queue<String> acceptedPrincipals = new ConcurrentLinkedQueue<>();
  private final List<Closeable> listeners = new ArrayList<>();
  private CertificateAuthority authority;
  private Path nodeFile;
  private Address address;

  @BeforeEach
  void startServer() throws IOException {
    authority = CertificateAuthority.openOrCreate(directory.resolve("first"));
    nodeFile = authority.issueCredential(NODE, "a", ONE_DAY, List.of());
    address = startEchoServer(createNetwork(nodeFile, NODE));
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Closeable listener : listeners) {
      listener.close();
    }
    loop.close();
    assertThat(failures).isEmpty();
  }

  private static NettyNetwork createNetwork(Path file, CredentialRole role) throws IOException {
    return new NettyNetwork(TIMEOUT, TlsCredentials.load(file, role));
  }

  private NettyNetwork createClientNetwork() throws IOException {
    return createNetwork(authority.issueCredential(CLIENT, "app", ONE_DAY, List.of()), CLIENT);
  }

  @Test
  void exchangesFramesAndIdentifiesBothSides() throws Exception {
    byte[] frame = new byte[3 << 20];
    new Random(1).nextBytes(frame);
    Endpoint client = connect(createClientNetwork(), address, frame);
    assertThat(Arrays.equals(client.reply.get(), frame)).isTrue();
    assertThat(client.connection.getPeerPrincipal()).isEqualTo("CN=a,OU=node");
    assertThat(acceptedPrincipals).containsExactly("CN=app,OU=client");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(nodeFile)))
        .isEqualTo("rw-------");
  }

  @Test
  void certificatesIdentifyTheirKeysAndTheirAuthority() throws Exception {
    X509CertificateHolder root = readCertificate(directory.resolve("first/authority.pem"));
    X509CertificateHolder node = readCertificate(nodeFile);
    byte[] rootId = SubjectKeyIdentifier.fromExtensions(root.getExtensions()).getKeyIdentifier();
    assertThat(AuthorityKeyIdentifier.fromExtensions(node.getExtensions()).getKeyIdentifierOctets())
        .isEqualTo(rootId);
    assertThat(SubjectKeyIdentifier.fromExtensions(node.getExtensions()).getKeyIdentifier())
        .hasSameSizeAs(rootId)
        .isNotEqualTo(rootId);
  }

  private static X509CertificateHolder readCertificate(Path file)
      throws IOException, CertificateEncodingException {
    return new JcaX509CertificateHolder(CredentialFile.read(file).certificate());
  }

  @Test
  void namesTheCauseWhenOnlyOneSideUsesTls() throws Exception {
    assertThat(connect(new NettyNetwork(), address).awaitRefusal()).contains("requires TLS");
    Address plain = startEchoServer(new NettyNetwork());
    assertThat(connect(createClientNetwork(), plain).awaitRefusal()).contains("does not use TLS");
    assertThat(acceptedPrincipals).isEmpty();
  }

  @Test
  void refusesACredentialOfAnotherAuthorityInBothDirections() throws Exception {
    CertificateAuthority other = CertificateAuthority.openOrCreate(directory.resolve("second"));
    for (List<CertificateAuthority> trusted :
        List.of(List.of(authority), List.<CertificateAuthority>of())) {
      Path file = other.issueCredential(CLIENT, "app", ONE_DAY, trusted);
      Endpoint client = connect(createNetwork(file, CLIENT), address);
      assertThat(client.awaitRefusal()).contains("TLS");
      assertThat(client.reply).isNotDone();
    }
    assertThat(acceptedPrincipals).isEmpty();
  }

  @Test
  void refusesAPeerWithoutACertificate() throws Exception {
    JdkSslContext anonymous =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .trustManager(CredentialFile.read(nodeFile).authorities())
                .build();
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[] {'L', 'K', 'T', 1});
      Socket secured =
          anonymous.context().getSocketFactory().createSocket(socket, "a", address.port(), true);
      assertThatThrownBy(
              () -> {
                secured.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});
                secured.getInputStream().read();
              })
          .isInstanceOf(IOException.class);
    }
    assertThat(acceptedPrincipals).isEmpty();
  }

  @Test
  void refusesAServerThatPresentsAClientCredential() throws Exception {
    Endpoint client = connect(createClientNetwork(), startEchoServer(createClientNetwork()));
    assertThat(client.awaitRefusal()).contains("TLS handshake failed");
    assertThat(client.connection).isNull();
  }

  @Test
  void closesAndRefusesConnectionsOnceTheCertificateExpires() throws Exception {
    Path file = authority.issueCredential(CLIENT, "app", Duration.ofSeconds(6), List.of());
    NettyNetwork network = createNetwork(file, CLIENT);
    Endpoint established = connect(network, address);
    established.reply.get(30, SECONDS);
    established.closeReason.get();
    Endpoint late = connect(network, address);
    late.awaitRefusal();
    assertThat(late.reply).isNotDone();
    assertThat(acceptedPrincipals).hasSize(1);
    assertThatThrownBy(() -> createNetwork(file, CLIENT)).hasMessageContaining("expired at");
  }

  @Test
  void rotatesTheCredentialAndTheAuthorityWithoutARestart() throws Exception {
    CertificateAuthority next = CertificateAuthority.openOrCreate(directory.resolve("second"));
    NettyNetwork oldClient =
        createNetwork(authority.issueCredential(CLIENT, "old", ONE_DAY, List.of(next)), CLIENT);
    Endpoint established = connect(oldClient, address);
    established.reply.get();

    Logger logger = Logger.getLogger(TlsCredentials.class.getName());
    AtomicBoolean hasReloadFailed = new AtomicBoolean();
    logger.setFilter(
        record -> {
          hasReloadFailed.compareAndSet(
              false, record.getMessage().startsWith("Keeping the previous"));
          return true;
        });
    try {
      Files.writeString(nodeFile, "half a file");
      Polling.waitUntil(
          "the failed reload",
          TIMEOUT,
          () -> {
            String principal = findServerPrincipal(oldClient);
            return hasReloadFailed.get() ? null : principal;
          });
    } finally {
      logger.setFilter(null);
    }
    assertThat(findServerPrincipal(oldClient)).isEqualTo("CN=a,OU=node");

    replaceNodeFile(next.issueCredential(NODE, "b", ONE_DAY, List.of(authority)));
    Polling.waitUntil(
        "the rotation",
        TIMEOUT,
        () -> findServerPrincipal(oldClient).contains("CN=b") ? null : "old");
    assertThat(established.closeReason).isNotDone();

    replaceNodeFile(next.issueCredential(NODE, "c", ONE_DAY, List.of()));
    established.closeReason.get();
    Path newClientFile = next.issueCredential(CLIENT, "new", ONE_DAY, List.of());
    assertThat(findServerPrincipal(createNetwork(newClientFile, CLIENT))).isEqualTo("CN=c,OU=node");
  }

  private void replaceNodeFile(Path replacement) throws IOException {
    Files.move(replacement, nodeFile, StandardCopyOption.ATOMIC_MOVE);
  }

  private String findServerPrincipal(Network network) {
    Endpoint client = connect(network, address);
    client.reply.orTimeout(30, SECONDS).join();
    client.connection.close();
    return client.connection.getPeerPrincipal();
  }

  @Test
  void explainsUnusableCredentialFiles() throws Exception {
    assertThatThrownBy(() -> createNetwork(nodeFile, ADMINISTRATOR))
        .hasMessageContaining("does not have the role administrator");
    Path file = directory.resolve("edited.pem");
    assertThatThrownBy(() -> createNetwork(file, NODE)).hasMessageContaining(file.toString());
    CredentialFile node = CredentialFile.read(nodeFile);
    CredentialFile other =
        CredentialFile.read(authority.issueCredential(NODE, "b", ONE_DAY, List.of()));
    Files.writeString(
        file,
        new CredentialFile(other.privateKey(), node.certificate(), node.authorities()).formatPem());
    assertThatThrownBy(() -> createNetwork(file, NODE)).hasMessageContaining("private key");
    Files.writeString(file, "\uFEFF" + node.formatPem().replace("\n", "\r\n"));
    assertThat(CredentialFile.read(file)).isEqualTo(node);
  }

  @Test
  void readsOrRefusesEveryMutatedCredentialFile() throws Exception {
    byte[] original = Files.readAllBytes(nodeFile);
    Path file = directory.resolve("mutated.pem");
    Random random = new Random(2);
    int refusalCount = 0;
    for (int round = 0; round < 500; round++) {
      byte[] mutated = original.clone();
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt(128);
      Files.write(file, mutated);
      try {
        CredentialFile.read(file);
      } catch (IOException refused) {
        assertThat(refused).hasMessageContaining(file.toString());
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(100);
  }

  @Test
  void grantsEachCredentialOnlyItsOwnRole() {
    for (Handshake.Role requested : Handshake.Role.values()) {
      for (CredentialRole held : CredentialRole.values()) {
        assertThat(Authorization.findRefusal(held.formatPrincipal("node"), requested) == null)
            .isEqualTo(
                held.name()
                    .equals(requested == Handshake.Role.MONITOR ? "NODE" : requested.name()));
      }
      assertThat(Authorization.findRefusal("CN=a\\,OU=node,OU=other", requested)).isNotNull();
      assertThat(Authorization.findRefusal(null, requested)).isNull();
    }
  }

  private Endpoint connect(Network network, Address target) {
    return connect(network, target, new byte[] {1});
  }

  private Endpoint connect(Network network, Address target, byte[] firstFrame) {
    Endpoint client =
        new Endpoint() {
          @Override
          public void handleOpen(Connection opened) {
            super.handleOpen(opened);
            opened.send(firstFrame, firstFrame.length);
          }
        };
    network.connect(target, 1, loop, client);
    return client;
  }

  private Address startEchoServer(Network network) throws IOException {
    Address free = FreeAddresses.reserveAddress();
    listeners.add(network.listen(free, new EchoAcceptor()));
    return free;
  }

  private final class EchoAcceptor implements Network.Acceptor {
    @Override
    public EventLoop selectLoop(int lane) {
      return loop;
    }

    @Override
    public ConnectionHandler createHandler(int lane, EventLoop selectedLoop) {
      return new Endpoint() {
        @Override
        public void handleOpen(Connection opened) {
          super.handleOpen(opened);
          acceptedPrincipals.add(String.valueOf(opened.getPeerPrincipal()));
        }

        @Override
        public void handleFrame(byte[] frame, int length) {
          connection.send(frame, length);
        }
      };
    }
  }

  private static class Endpoint implements ConnectionHandler {
    final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    final CompletableFuture<String> closeReason = new CompletableFuture<>();
    volatile boolean isRefused;
    volatile Connection connection;

    @Override
    public void handleOpen(Connection opened) {
      connection = opened;
    }

    @Override
    public void handleFrame(byte[] frame, int length) {
      reply.complete(Arrays.copyOf(frame, length));
    }

    String awaitRefusal() throws Exception {
      String reason = closeReason.get();
      assertThat(isRefused).as("whether '%s' is a refusal", reason).isTrue();
      return reason;
    }

    @Override
    public void handleTlsRefusal() {
      isRefused = true;
    }

    @Override
    public void handleClose(String reason) {
      closeReason.complete(reason);
    }
  }
}
