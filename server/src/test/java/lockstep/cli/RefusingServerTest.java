package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lockstep.admin.client.Polling;
import lockstep.local.FreeAddresses;
import lockstep.protocol.HandshakeReply;
import lockstep.server.ConfigurationFile;
import lockstep.server.Server;
import lockstep.server.ServerConfiguration;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import lockstep.transport.Connection;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.NettyNetwork;
import lockstep.transport.Network;
import lockstep.wire.Crc32c;
import lockstep.wire.WireWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose addresses have a process that answers, but not as a peer of the same release. */
@Timeout(180)
class RefusingServerTest {
  private static final String VERSION_REFUSAL =
      "protocol version 4 is not supported; this server speaks version 2";

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  /** Returns a cluster in which only node 0 runs, and has given up on every leader. */
  private static TestCluster startMinority() throws IOException {
    TestCluster cluster = TestCluster.start(options -> options.setNodeCount(3).setShardCount(1));
    cluster.awaitHealthy();
    cluster.kill(1);
    cluster.kill(2);
    Polling.waitUntil(
        "a plan",
        Duration.ofSeconds(60),
        () -> {
          CommandOutcome plan = runForce(cluster.getAddresses().get(0), "--dry-run");
          return plan.output().contains("CONTINUES FROM") ? null : plan.toString();
        });
    return cluster;
  }

  private static CommandOutcome runForce(Address address, String option) {
    return runCommand("force", "--servers", address, option);
  }

  /** Closes every connection, after a refusal unless {@code reason} is null. */
  private void startMock(Address address, String reason) throws IOException {
    NettyEventLoop loop = new NettyEventLoop("mock", 0, Throwable::printStackTrace);
    resources.add(
        new NettyNetwork()
            .listen(
                address,
                new Network.Acceptor() {
                  @Override
                  public EventLoop selectLoop(int lane) {
                    return loop;
                  }

                  @Override
                  public ConnectionHandler createHandler(int lane, EventLoop selectedLoop) {
                    return new ConnectionHandler() {
                      private Connection connection;

                      @Override
                      public void handleOpen(Connection opened) {
                        connection = opened;
                      }

                      @Override
                      public void handleFrame(byte[] frame, int length) {
                        if (reason != null) {
                          byte[] reply =
                              HandshakeReply.CODEC.encode(new HandshakeReply.Refused(reason));
                          connection.send(reply, reply.length);
                        }
                        connection.close();
                      }

                      @Override
                      public void handleClose(String closeReason) {}
                    };
                  }
                }));
    resources.add(loop);
  }

  private Server startServer(String... lines) throws IOException {
    Path file = Files.write(directory.resolve("node.properties"), List.of(lines));
    return Server.start(
        ServerConfiguration.parse(ConfigurationFile.read(file)), Throwable::printStackTrace);
  }

  private static void assertNodeIsNotDown(Address seed, String cause) {
    assertThat(runCommand("status", "--servers", seed).requireOutput())
        .contains("2 of 3 nodes up", "is running, but gave no status: " + cause)
        .doesNotContain("lockstep force");
    runForce(seed, "--accept-data-loss").assertFailure(1, "node 1 (" + cause);
  }

  @Test
  void serverOfAnotherReleaseIsNotDown() throws IOException {
    try (TestCluster cluster = startMinority()) {
      startMock(cluster.getAddresses().get(1), VERSION_REFUSAL);
      assertNodeIsNotDown(cluster.getAddresses().get(0), VERSION_REFUSAL);
    }
  }

  @Test
  void serverWithOtherTlsSettingsIsNotDown() throws IOException {
    try (TestCluster cluster = startMinority()) {
      runCommand("certificates", "--directory", directory).requireOutput();
      resources.add(
          startServer(
              "node-id=1",
              "data-directory=data",
              "listen-address=" + cluster.getAddresses().get(1),
              "tls-credential-file=node-default.pem"));
      assertNodeIsNotDown(cluster.getAddresses().get(0), "the server requires TLS");
    }
  }

  @Test
  void serverOfAnotherClusterIsNotDown() throws IOException {
    try (TestCluster cluster = startMinority()) {
      Address address = cluster.getAddresses().get(1);
      resources.add(
          startServer(
              "node-id=1",
              "data-directory=data",
              "listen-address=" + address,
              "cluster-name=other"));
      runCommand("init", "--servers", address, "--shards", 1).requireOutput();
      assertNodeIsNotDown(cluster.getAddresses().get(0), "this server belongs to cluster");
    }
  }

  @Test
  void proxyOfAStoppedServerIsNoAnswer() throws IOException {
    try (TestCluster cluster = startMinority()) {
      startMock(cluster.getAddresses().get(1), null);
      assertThat(runForce(cluster.getAddresses().get(0), "--dry-run").requireOutput())
          .contains("1 of 3 nodes up", "CONTINUES FROM");
    }
  }

  private static Map<Path, ByteBuffer> readFiles(Path dataDirectory) throws IOException {
    Map<Path, ByteBuffer> contents = new HashMap<>();
    try (Stream<Path> files = Files.list(dataDirectory)) {
      for (Path file : files.filter(next -> !next.endsWith("lock")).toList()) {
        contents.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
      }
    }
    return contents;
  }

  private void assertStartIsRefused(Path dataDirectory, Address address) throws IOException {
    Map<Path, ByteBuffer> before = readFiles(dataDirectory);
    assertThatThrownBy(
            () ->
                resources.add(
                    startServer(
                        "node-id=0",
                        "data-directory=" + dataDirectory,
                        "listen-address=" + address)))
        .hasMessageContainingAll(VERSION_REFUSAL, "The data directory is unchanged");
    assertThat(readFiles(dataDirectory)).isEqualTo(before);
  }

  @Test
  void serverStartsBesideOneRefusingPeerButNotBesideAMajority() throws IOException {
    try (TestCluster cluster = startMinority()) {
      startMock(cluster.getAddresses().get(1), VERSION_REFUSAL);
      cluster.restart(0);
      cluster.kill(0);
      startMock(cluster.getAddresses().get(2), VERSION_REFUSAL);
      assertStartIsRefused(cluster.getDataDirectory(0), cluster.getAddresses().get(0));
    }
  }

  @Test
  void oneRefusingPeerPreventsAnUpgradeOfTheFormat() throws IOException {
    try (FileSystem archive =
        FileSystems.newFileSystem(Path.of("src/test/resources/format-3.zip"))) {
      Directories.copyTree(archive.getPath("/node-0"), directory.resolve("data"));
    }
    List<Address> addresses =
        List.of(
            FreeAddresses.reserveAddress(),
            FreeAddresses.reserveAddress(),
            FreeAddresses.reserveAddress());
    runCommand(
            "adopt",
            directory.resolve("data"),
            "--address=0=" + addresses.get(0),
            "--address=1=" + addresses.get(1),
            "--address=2=" + addresses.get(2))
        .requireOutput();
    // Adopting has written the current version. Its byte is the first, and the checksum is last.
    Path metadata = directory.resolve("data/node.meta");
    byte[] bytes = Files.readAllBytes(metadata);
    bytes[0]--;
    WireWriter checksum = new WireWriter();
    checksum.writeFixedLong(Crc32c.computeChecksum(bytes, 0, bytes.length - Long.BYTES));
    System.arraycopy(checksum.getBuffer(), 0, bytes, bytes.length - Long.BYTES, Long.BYTES);
    Files.write(metadata, bytes);
    startMock(addresses.get(1), VERSION_REFUSAL);
    assertStartIsRefused(directory.resolve("data"), addresses.get(0));
  }
}
