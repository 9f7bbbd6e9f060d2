package lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.Polling;
import lockstep.local.FreeAddresses;
import lockstep.server.ConfigurationFile;
import lockstep.server.Server;
import lockstep.server.ServerConfiguration;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import lockstep.transport.CredentialRole;
import lockstep.transport.NettyNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CommandLineTest {
  @TempDir Path directory;

  private final List<Server> servers = new ArrayList<>();
  private final Queue<Throwable> serverFailures = new ConcurrentLinkedQueue<>();

  @AfterEach
  void stopServers() throws IOException {
    for (Server server : servers) {
      server.close();
    }
    assertThat(serverFailures).isEmpty();
  }

  private static ServerSocket bindFreePort() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  private static String findFreeAddress() throws IOException {
    return FreeAddresses.reserveAddress().toString();
  }

  private Path writeConfiguration(String name, int nodeId, String address, String... extraLines)
      throws IOException {
    List<String> lines = new ArrayList<>(List.of(extraLines));
    lines.addAll(
        List.of(
            "node-id=" + nodeId,
            "data-directory=" + name,
            "listen-address=" + address,
            "event-loop-count=1"));
    return Files.write(directory.resolve(name + ".properties"), lines);
  }

  private String startServer(String name, int nodeId, String... extraLines) throws IOException {
    String address = findFreeAddress();
    startServer(writeConfiguration(name, nodeId, address, extraLines));
    return address;
  }

  private void startServer(Path configurationFile) throws IOException {
    ConfigurationFile file = ConfigurationFile.read(configurationFile);
    servers.add(Server.start(ServerConfiguration.parse(file), serverFailures::add));
  }

  @Test
  void exitsWithStatusTwoOnBadUsage() {
    runCommand().assertFailure(2, "subcommand");
    runCommand("stauts").assertFailure(2, "status");
    runCommand("status").assertFailure(2, "--servers");
    runCommand("status", "--servers", "localhost").assertFailure(2, "expected HOST:PORT");
    runCommand("init", "--servers", "127.0.0.1:1", "--shards", 0).assertFailure(2, "shard count 0");
    Path unused = directory.resolve("unused");
    runCommand("dev", "--data-dir", unused, "--nodes", 0).assertFailure(2, "node count 0");
    runCommand("dev", "--data-dir", unused, "--replicas", 5).assertFailure(2, "replica count 5");
    runCommand("dev", "--data-dir", unused, "--base-port", 65_535).assertFailure(2, "port 65536");
    runCommand("certificates", "--directory", unused, "--client", "../a")
        .assertFailure(2, "client name");
    runCommand("dev", "--data-dir", unused + "/$DATA", "--nodes", 0)
        .assertFailure(2, "is not expanded");
    runCommand("certificates", "--directory", unused + "/%DATA%")
        .assertFailure(2, "is not expanded");
    assertThat(unused).doesNotExist();
  }

  @Test
  void namesTheServersThatDidNotAnswer() throws IOException {
    String address = findFreeAddress();
    runCommand("status", "--servers", address).assertFailure(1, "no server answered: " + address);
  }

  @Test
  void changesNothingWhenThePortIsInUse() throws IOException {
    try (ServerSocket occupied = bindFreePort()) {
      String address = "127.0.0.1:" + occupied.getLocalPort();
      runCommand("server", "--config", writeConfiguration("a", 0, address))
          .assertFailure(1, "cannot listen on " + address);
      assertThat(directory.resolve("a/node.meta")).doesNotExist();
      Path cluster = directory.resolve("cluster");
      runCommand("dev", "--data-dir", cluster, "--base-port", occupied.getLocalPort())
          .assertFailure(1, "cannot listen on " + address);
      assertThat(cluster).doesNotExist();
    }
  }

  /** A run under another user id leaves such a file. Root can write all but a dangling link. */
  @Test
  void replacesAPidFileThatItCannotWrite() throws IOException {
    Path pidFile = Files.createSymbolicLink(directory.resolve("pid"), Path.of("absent/pid"));
    startServer("node", 0, "pid-file=pid");
    assertThat(pidFile).hasContent(Long.toString(ProcessHandle.current().pid()));
  }

  @Test
  void checkRefusesLimitsThatContradictEachOther() throws IOException {
    String address = findFreeAddress();
    runCommand(
            "server",
            "--check",
            "--config",
            writeConfiguration("a", 0, address, "max-state-size=100000GiB"))
        .assertFailure(1, "but the maximum heap is");
    runCommand(
            "server",
            "--check",
            "--config",
            writeConfiguration("b", 0, address, "disk-quota=100MiB"))
        .assertFailure(1, "so no data can be added");
    runCommand(
            "server",
            "--check",
            "--config",
            writeConfiguration("c", 0, address, "disk-quota=800MiB"))
        .assertFailure(1, "take 832 MiB");
  }

  @Test
  void refusesADataDirectoryThatIsInUseOrForeign() throws IOException {
    startServer("a", 0);
    runCommand("server", "--config", writeConfiguration("a", 0, findFreeAddress()))
        .assertFailure(1, "in use by another server");
    servers.get(0).close();
    runCommand(
            "server", "--config", writeConfiguration("a", 0, findFreeAddress(), "cluster-name=b"))
        .assertFailure(1, "belongs to node 0 of cluster \"lockstep\"");
  }

  @Test
  void initWaitsForAServerThatIsStarting() throws Exception {
    String address = findFreeAddress();
    PrintStream standardError = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    CompletableFuture<CommandOutcome> init =
        CompletableFuture.supplyAsync(
            () -> runCommand("init", "--servers", address, "--shards", 1));
    try {
      Polling.waitUntil(
          "init to report a refused connection",
          Duration.ofSeconds(60),
          () ->
              log.toString(UTF_8).contains(address + " (Connection refused") ? null : "no report");
    } finally {
      System.setErr(standardError);
    }
    startServer(writeConfiguration("a", 0, address));
    assertThat(init.get().output()).isEqualTo("ready " + address + "\n");
  }

  @Test
  void createsAClusterOnceHoweverOftenInitRuns() throws IOException {
    String first = startServer("a", 0);
    String all = first + "," + startServer("b", 1) + "," + startServer("c", 7);
    runCommand("status", "--servers", first).assertFailure(1, "lockstep init");
    runCommand("init", "--servers", all + "," + findFreeAddress())
        .assertFailure(1, "Connection refused");
    runCommand("init", "--servers", all + "," + startServer("d", 1))
        .assertFailure(1, "both have node-id 1");

    assertThat(runCommand("init", "--servers", all, "--shards", 4).output())
        .isEqualTo("ready " + all + "\n");
    JsonObject created = runCommand("status", "--servers", first, "--json").parseJson();
    assertThat(created.getAsJsonArray("shards")).hasSize(4);
    assertThat(runCommand("init", "--servers", all).exitCode()).isZero();
    runCommand("init", "--servers", all, "--shards", 5).assertFailure(1, "cannot change to 5");
    assertThat(runCommand("status", "--servers", all, "--json").parseJson().get("cluster_id"))
        .isEqualTo(created.get("cluster_id"));
  }

  @Test
  void waitsForAServerWithoutReplicasUnlessItIsDraining() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(4).setShardCount(1))) {
      String all = cluster.getServerList();
      List<Integer> replicas = cluster.awaitHealthy().shards().get(0).replicas();
      int nodeId =
          IntStream.range(0, 4).filter(id -> !replicas.contains(id)).findFirst().orElseThrow();

      cluster.kill(nodeId);
      runCommand("status", "--servers", all, "--wait-healthy-s", 2)
          .assertFailure(1, "3 of 4 nodes up");
      cluster.restart(nodeId);
      assertThat(runCommand("status", "--servers", all, "--wait-healthy-s", 120).requireOutput())
          .contains("4 of 4 nodes up");

      cluster.kill(nodeId);
      runCommand("node", "drain", nodeId, "--servers", all).requireOutput();
      assertThat(runCommand("status", "--servers", all, "--wait-healthy-s", 120).requireOutput())
          .contains("DOWN, draining");
    }
  }

  @Test
  void reportsStatusAndLocationAsServersFail() throws IOException {
    try (TestCluster cluster = TestCluster.start()) {
      String all = cluster.getServerList();
      cluster.awaitHealthy();
      JsonObject status = runCommand("status", "--servers", all, "--json").parseJson();
      assertThat(status.getAsJsonArray("shards").get(0).getAsJsonObject().keySet())
          .contains("id", "leader", "replicas", "session_count", "retained_result_count");
      JsonObject location =
          runCommand("locate", "@driver/7", "--servers", all, "--json").parseJson();
      assertThat(location.keySet()).containsExactly("shard", "leader", "replicas", "pool");
      assertThat(location.get("replicas")).hasToString("[0,1,2]");

      cluster.kill(1);
      status = runCommand("status", "--servers", all, "--json").parseJson();
      assertThat(status.get("healthy").getAsBoolean()).isFalse();
      assertThat(status.getAsJsonArray("nodes"))
          .extracting(node -> node.getAsJsonObject().get("up").getAsBoolean())
          .containsExactly(true, false, true);
      assertThat(runCommand("status", "--servers", all).output()).contains("UNHEALTHY", "DOWN");
      runCommand("status", "--servers", all, "--wait-healthy-s", 0)
          .assertFailure(1, "2 of 3 nodes up");

      cluster.kill(2);
      cluster
          .getAdmin()
          .awaitStatus(
              "no leader", Duration.ofSeconds(30), state -> state.countShardsWithLeader() == 0);
      location = runCommand("locate", "a", "--servers", all, "--json").parseJson();
      assertThat(location.get("leader").isJsonNull()).isTrue();
      assertThat(location.get("replicas")).hasToString("[0,1,2]");
    }
  }

  @Test
  void administersATlsClusterOnlyWithAnAdministratorCredential() throws IOException {
    assertThat(runCommand("certificates", "--directory", directory).output().lines()).hasSize(3);
    String address = startServer("a", 0, "tls-credential-file=node-default.pem");
    Path administrator = directory.resolve("administrator-default.pem");
    Path client = directory.resolve("client-default.pem");
    runCommand("init", "--servers", address).assertFailure(1, "requires TLS");
    runCommand("init", "--servers", address, "--tls", client)
        .assertFailure(1, "does not have the role administrator");
    assertThat(runCommand("init", "--servers", address, "--tls", administrator).exitCode())
        .isZero();

    // Unlike the command, this client does not check its own role, so the server has to.
    NettyNetwork clientNetwork = NettyNetwork.create(client, CredentialRole.CLIENT);
    try (ClusterAdmin admin = new ClusterAdmin(Address.parseList(address), clientNetwork)) {
      assertThatThrownBy(admin::getStatus)
          .hasMessageContaining("CN=default,OU=client does not have the role administrator");
    }
  }
}
