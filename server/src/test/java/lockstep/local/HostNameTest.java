package lockstep.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.Polling;
import lockstep.cli.Main;
import lockstep.client.ClientOptions;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.server.ConfigurationFile;
import lockstep.server.ServerConfiguration;
import lockstep.transport.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Servers and a client in processes of their own, which resolve names in a file of the test. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "needs several loopback addresses")
class HostNameTest {
  private static final int NODE_COUNT = 3;

  private final List<ServerProcess> servers = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();

  @TempDir Path directory;

  /** Increments a counter for each byte of its input, and prints the count. */
  static final class CountingClient {
    private CountingClient() {}

    public static void main(String[] arguments) throws IOException {
      try (LockstepClient client =
          LockstepClient.connect(
              arguments[0], ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(1)))) {
        AtomHandle<Long> counter = client.atom("counter");
        counter.create(0L);
        while (System.in.read() >= 0) {
          counter.reset(counter.getValue() + 1);
          System.out.println(counter.getValue());
        }
      }
    }
  }

  @AfterEach
  void stopProcesses() throws IOException {
    processes.forEach(Process::destroyForcibly);
    for (ServerProcess server : servers) {
      server.kill();
    }
  }

  private String getHostsOption() {
    return "-Djdk.net.hosts.file=" + directory.resolve("hosts");
  }

  /** Gives the first {@code movedCount} servers the second loopback address. */
  private void writeHostsFile(int movedCount) throws IOException {
    List<String> lines = new ArrayList<>();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      lines.add((nodeId < movedCount ? "127.0.0.2 " : "127.0.0.1 ") + getHostName(nodeId));
    }
    replaceHostsFile(lines);
  }

  private void replaceHostsFile(List<String> lines) throws IOException {
    Files.move(
        Files.write(directory.resolve("hosts.new"), lines),
        directory.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static String getHostName(int nodeId) {
    return "node-" + nodeId + ".lockstep.test";
  }

  private Process startJava(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                JavaExecutable.PATH,
                "-Xmx256m",
                getHostsOption(),
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes.add(process);
    return process;
  }

  private void runJava(String... arguments) throws IOException, InterruptedException {
    Process process = startJava(arguments);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static String increment(Process client) throws IOException {
    client.getOutputStream().write(0);
    client.getOutputStream().flush();
    BufferedReader output = client.inputReader(UTF_8);
    return output.readLine();
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void peersAndClientsFollowEveryServerToANewAddress() throws Exception {
    LocalClusterOptions options =
        new LocalClusterOptions(directory).addJvmOptions(getHostsOption(), "-Xmx512m");
    ClusterDirectory files = new ClusterDirectory(directory);
    List<Address> addresses = files.prepareServers(options);
    writeHostsFile(0);
    List<String> names = new ArrayList<>();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Path file = files.getConfigurationFile(nodeId);
      Files.writeString(file, Files.readString(file).replace("127.0.0.1", getHostName(nodeId)));
      names.add(getHostName(nodeId) + ":" + addresses.get(nodeId).port());
      servers.add(new ServerProcess(files, options, nodeId, NODE_COUNT));
    }
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Path log = files.getLogFile(nodeId);
      Polling.waitUntil(
          "a server to listen",
          Duration.ofMinutes(2),
          () -> Files.readString(log).contains("waiting for") ? null : Files.readString(log));
    }
    String serverList = String.join(",", names);
    runJava(Main.class.getName(), "init", "--servers", serverList, "--shards", "2");
    // This client never looks a name up again, so it depends on what the servers tell it.
    Process client =
        startJava("-Dsun.net.inetaddr.ttl=-1", CountingClient.class.getName(), serverList);
    assertThat(increment(client)).isEqualTo("1");

    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      servers.get(nodeId).kill();
      writeHostsFile(nodeId + 1);
      servers.set(nodeId, new ServerProcess(files, options, nodeId, NODE_COUNT));
      runJava(Main.class.getName(), "status", "--servers", serverList, "--wait-healthy-s", "120");
      assertThat(increment(client)).isEqualTo(String.valueOf(nodeId + 2));
    }
  }

  /** Publishes the names of the servers in {@code hostIndexesByNode}, as a cluster's DNS does. */
  private void publishNames(Map<Integer, Integer> hostIndexesByNode) throws IOException {
    List<String> lines = new ArrayList<>();
    hostIndexesByNode.forEach(
        (nodeId, index) -> lines.add("127.0.1." + index + " " + getHostName(nodeId)));
    replaceHostsFile(lines);
  }

  /** Starts a server as a new pod does: on another address, and without its host marker. */
  private ServerProcess startPod(LocalClusterOptions options, int nodeId, int hostIndex, int port)
      throws IOException {
    ClusterDirectory files = new ClusterDirectory(directory);
    ConfigurationFile file = ConfigurationFile.read(files.getConfigurationFile(nodeId));
    file.setValue("listen-address", "127.0.1." + hostIndex + ":" + port);
    file.write();
    ServerConfiguration configuration = ServerConfiguration.parse(file);
    Files.createDirectories(configuration.dataDirectory());
    configuration.createMarkerStore().delete();
    ServerProcess server = new ServerProcess(files, options, nodeId, NODE_COUNT);
    servers.add(server);
    try (ClusterAdmin admin =
        new ClusterAdmin(List.of(configuration.nodeOptions().listenAddress()))) {
      admin.awaitSeedsListening();
    }
    return server;
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void replacedPodsWhoseNamesResolveLateNeedNoOperator() throws Exception {
    LocalClusterOptions options =
        new LocalClusterOptions(directory).addJvmOptions(getHostsOption(), "-Xmx512m");
    ClusterDirectory files = new ClusterDirectory(directory);
    int port = files.prepareServers(options).get(0).port();
    publishNames(Map.of(0, 1, 1, 2, 2, 3));
    List<String> names = new ArrayList<>();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startPod(options, nodeId, nodeId + 1, port);
      names.add(getHostName(nodeId) + ":" + port);
    }
    String serverList = String.join(",", names);
    String[] awaitHealthy = {
      Main.class.getName(), "status", "--servers", serverList, "--wait-healthy-s", "120"
    };
    runJava(Main.class.getName(), "init", "--servers", serverList, "--shards", "2");
    runJava(awaitHealthy);
    Process client = startJava(CountingClient.class.getName(), serverList);
    assertThat(increment(client)).isEqualTo("1");

    // Node 0 is replaced while node 2 is down, and gets the address that node 2's name still has.
    servers.get(2).kill();
    assertThat(increment(client)).isEqualTo("2");
    Polling.waitUntil(
        "node 0 to notice the failure",
        Duration.ofMinutes(2),
        () ->
            Files.readString(files.getLogFile(0))
                    .matches("(?s).*node 2 is up.*node 2 at \\S+ is down.*")
                ? null
                : "no log line");
    servers.get(0).terminate();
    publishNames(Map.of(1, 2, 2, 3));
    startPod(options, 0, 3, port);
    publishNames(Map.of(0, 3, 1, 2, 2, 3));
    assertThat(increment(client)).isEqualTo("3");

    FileTrees.deleteRecursively(
        ServerConfiguration.parse(ConfigurationFile.read(files.getConfigurationFile(2)))
            .dataDirectory());
    startPod(options, 2, 4, port);
    publishNames(Map.of(0, 3, 1, 2, 2, 4));
    runJava(awaitHealthy);
    assertThat(increment(client)).isEqualTo("4");
  }

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void initWaitsForANameThatDoesNotResolveYet() throws Exception {
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setNodeCount(1)
            .addJvmOptions(getHostsOption(), "-Xmx512m");
    ClusterDirectory files = new ClusterDirectory(directory);
    int port = files.prepareServers(options).get(0).port();
    Files.writeString(directory.resolve("hosts"), "");
    servers.add(new ServerProcess(files, options, 0, 1));
    Polling.waitUntil(
        "the server to listen",
        Duration.ofMinutes(2),
        () -> Files.readString(files.getLogFile(0)).contains("waiting for") ? null : "no log line");

    Process init =
        startJava(
            "-Dorg.slf4j.simpleLogger.logFile=System.out",
            Main.class.getName(),
            "init",
            "--servers",
            getHostName(0) + ":" + port,
            "--shards",
            "1");
    assertThat(init.inputReader(UTF_8).readLine())
        .contains("Waiting for the servers to start", "cannot resolve");
    writeHostsFile(0);
    assertThat(init.waitFor()).isZero();
  }
}
