package lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.admin.AdminRequest;
import lockstep.admin.NodeRelease;
import lockstep.admin.client.Polling;
import lockstep.admin.client.Problem;
import lockstep.admin.client.StatusReport;
import lockstep.admin.client.UpgradeAdmin;
import lockstep.client.LockstepClient;
import lockstep.handle.RefHandle;
import lockstep.local.JavaExecutable;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.recovery.ClusterMove;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades server processes from this release to {@link NextRelease}. */
class UpgradeProcessTest {
  private static final int NODE_COUNT = 3;
  private static final int SHARD_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path classDirectory;
  @TempDir Path directory;

  private final Set<Integer> upgradedNodeIds = ConcurrentHashMap.newKeySet();
  private LocalCluster cluster;

  @BeforeAll
  static void compileNextRelease() throws IOException {
    NextRelease.compileInto(classDirectory);
  }

  private static String getNextClassPath() {
    return classDirectory + File.pathSeparator + System.getProperty("java.class.path");
  }

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(directory.resolve("cluster"))
                .setShardCount(SHARD_COUNT)
                .addJvmOptions("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2")
                .setCommandPrefix(
                    nodeId ->
                        upgradedNodeIds.contains(nodeId)
                            ? List.of("env", "CLASSPATH=" + getNextClassPath())
                            : List.of()));
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void clientGetsNoErrorDuringUpgradeAndRollback() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    try (LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      List<RefHandle<Long>> counters = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        counters.add(client.ref("counter/" + index));
        counters.get(index).create(0L);
      }
      CompletableFuture<Long> transactionCount =
          CompletableFuture.supplyAsync(() -> incrementUntilStopped(client, counters, isStopped));
      upgradeServer(0);
      upgradeServer(1);
      assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("node 2 runs release");
      upgradeServer(2);
      rollBackServer(0);
      upgradeServer(0);
      assertThat(readLogs()).doesNotContain("has greeting");

      assertThat(finalizeUpgrade())
          .isEqualTo(new UpgradeAdmin.Outcome(NextRelease.OLD_VERSION, NextRelease.VERSION));
      Polling.waitUntil(
          "a greeting",
          TIMEOUT,
          () -> readLogs().contains("shard 0 has greeting 1") ? null : "none yet");
      assertThatThrownBy(() -> rollBackServer(1))
          .hasMessageContaining("has raised the data directory to version " + NextRelease.VERSION);
      upgradedNodeIds.add(1);
      cluster.restart(1);
      cluster.awaitHealthy();

      isStopped.set(true);
      long expectedCount = transactionCount.get();
      assertThat(expectedCount).isPositive();
      assertThat(counters)
          .allSatisfy(counter -> assertThat(counter.getValue()).isEqualTo(expectedCount));
      assertThat(runNextRelease("status", "--servers", cluster.getServerList()))
          .contains(
              NextRelease.NAME,
              "The cluster has version " + NextRelease.VERSION,
              "Client connections of version " + NextRelease.OLD_VERSION);
    } finally {
      isStopped.set(true);
    }
  }

  @Test
  void interruptedFinalizationCanBeRepeated() throws Exception {
    upgradeAllServers();
    assertThat(runNextRelease("status", "--servers", cluster.getServerList()))
        .contains("`lockstep upgrade finalize` raises the version");
    cluster
        .getAdmin()
        .sendRequest(
            cluster.getAddresses().get(0), new AdminRequest.PromiseVersion(NextRelease.VERSION));
    cluster.terminate(1);
    assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("node 1 reports no status");
    rollBackServer(1);
    assertThat(cluster.getStatus().descriptor().version()).isEqualTo(NextRelease.OLD_VERSION);
    upgradeServer(1);

    assertThat(runNextRelease("upgrade", "finalize", "--servers", cluster.getServerList()))
        .contains(
            "raised the cluster from version %d to %d"
                .formatted(NextRelease.OLD_VERSION, NextRelease.VERSION));
    assertThat(cluster.getStatus().nodeStatuses().values())
        .extracting(status -> status.release())
        .extracting(NodeRelease::promisedVersion)
        .containsOnly(NextRelease.VERSION);
  }

  @Test
  void oldReleaseIsRefusedAfterFinalization() throws Exception {
    upgradeAllServers();
    finalizeUpgrade();
    cluster.kill(2);
    assertThatThrownBy(() -> ClusterMove.adoptDirectory(cluster.getDataDirectory(2), Map.of()))
        .hasMessageContaining("has raised the data directory to version " + NextRelease.VERSION);
    Files.move(cluster.getDataDirectory(2), directory.resolve("lost"));
    upgradedNodeIds.remove(2);
    cluster.restart(2);

    assertThat(StatusReport.create(cluster.getStatus(), "").problems())
        .extracting(Problem::description)
        .anyMatch(description -> description.contains("lacks the cluster's version"));
    upgradedNodeIds.add(2);
    cluster.restart(2);
    assertThat(cluster.awaitHealthy().nodeStatuses().get(2).release().promisedVersion())
        .isEqualTo(NextRelease.VERSION);
    assertThatThrownBy(cluster::addServer)
        .hasMessageContaining("the cluster has version " + NextRelease.VERSION);
  }

  private static long incrementUntilStopped(
      LockstepClient client, List<RefHandle<Long>> counters, AtomicBoolean isStopped) {
    long count = 0;
    for (; !isStopped.get(); count++) {
      client.transact(
          () -> {
            for (RefHandle<Long> counter : counters) {
              counter.update(value -> value + 1);
            }
            return null;
          });
    }
    return count;
  }

  private UpgradeAdmin.Outcome finalizeUpgrade() throws IOException {
    return UpgradeAdmin.finalizeUpgrade(cluster.getAdmin());
  }

  private void upgradeAllServers() throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      upgradeServer(nodeId);
    }
  }

  private void upgradeServer(int nodeId) throws IOException {
    upgradedNodeIds.add(nodeId);
    restartServer(nodeId);
  }

  private void rollBackServer(int nodeId) throws IOException {
    upgradedNodeIds.remove(nodeId);
    restartServer(nodeId);
  }

  private void restartServer(int nodeId) throws IOException {
    if (cluster.isRunning(nodeId)) {
      cluster.awaitHealthy();
      cluster.terminate(nodeId);
    }
    cluster.restart(nodeId);
    cluster.awaitHealthy();
  }

  private String readLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      logs.append(Files.readString(cluster.getLogFile(nodeId)));
    }
    return logs.toString();
  }

  private String runNextRelease(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(JavaExecutable.PATH, "-cp", getNextClassPath(), "lockstep.cli.Main"));
    command.addAll(List.of(arguments));
    Path output = directory.resolve("output");
    int exitCode =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start()
            .waitFor();
    assertThat(exitCode).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }
}
