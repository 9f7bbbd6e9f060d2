package lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.Polling;
import lockstep.local.JavaExecutable;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.local.Processes;
import lockstep.transport.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code dev} and its servers as processes. */
@Timeout(300)
class DevCommandTest {
  @TempDir Path directory;

  private final List<Process> commands = new ArrayList<>();

  @AfterEach
  void stopCommands() {
    for (Process command : commands) {
      command.destroy();
      Processes.awaitExit(command);
    }
  }

  private Process startDev() throws IOException {
    String classPath = System.getProperty("java.class.path");
    Process command =
        new ProcessBuilder(
                JavaExecutable.PATH,
                "-cp",
                classPath,
                Main.class.getName(),
                "dev",
                "--data-dir",
                directory.toString())
            .redirectError(directory.resolve("dev.log").toFile())
            .start();
    commands.add(command);
    return command;
  }

  private ProcessHandle findServer(int nodeId) throws IOException {
    String text = Files.readString(directory.resolve("node-" + nodeId + ".pid"));
    return ProcessHandle.of(Long.parseLong(text.strip())).orElseThrow();
  }

  @Test
  void reopensAClusterAndLeavesNoProcessBehind() throws Exception {
    String servers;
    long clusterId;
    try (LocalCluster cluster =
        LocalCluster.start(new LocalClusterOptions(directory).setNodeCount(2).setShardCount(4))) {
      servers = cluster.getServerList();
      clusterId = cluster.getStatus().descriptor().clusterId();
      assertThat(findServer(1).pid()).isEqualTo(cluster.getProcessId(1));
      cluster.freeze(1);
      assertThat(cluster.getStatus().isNodeUp(1)).isFalse();
      cluster.resume(1);
      cluster.awaitHealthy();
    }
    assertThatThrownBy(() -> LocalCluster.start(new LocalClusterOptions(directory).setNodeCount(3)))
        .hasMessageContaining("has node count 2, not 3");

    Process dev = startDev();
    assertThat(dev.inputReader(UTF_8).readLine()).isEqualTo("ready " + servers);
    try (ClusterAdmin admin = new ClusterAdmin(Address.parseList(servers))) {
      assertThat(admin.getStatus().descriptor().clusterId()).isEqualTo(clusterId);
    }
    List<ProcessHandle> children = List.of(findServer(0), findServer(1));
    dev.destroy();
    dev.waitFor();
    assertThat(children).noneMatch(ProcessHandle::isAlive);

    dev = startDev();
    assertThat(dev.inputReader(UTF_8).readLine()).startsWith("ready ");
    dev.destroyForcibly();
    // An orphan may remain a zombie, so its exit is observed by the removal of its pid file.
    Polling.waitUntil(
        "the servers to exit",
        Duration.ofSeconds(60),
        () ->
            Files.exists(directory.resolve("node-0.pid"))
                    || Files.exists(directory.resolve("node-1.pid"))
                ? "running"
                : null);
  }

  @Test
  void reportsWhyAServerDidNotStart() {
    LocalClusterOptions options =
        new LocalClusterOptions(directory).setNodeCount(1).addJvmOptions("-XX:+NoSuchOption");
    assertThatThrownBy(() -> LocalCluster.start(options))
        .hasMessageContainingAll("node 0 exited with status 1", "NoSuchOption");
  }
}
