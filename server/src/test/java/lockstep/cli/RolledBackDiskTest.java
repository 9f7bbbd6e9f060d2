package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.Polling;
import lockstep.handle.LockstepException;
import lockstep.recovery.BackupFile;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 0 has writes that node 2 missed and that a rollback takes from node 1. It starts last. */
@Timeout(180)
class RolledBackDiskTest {
  private static final int WRITE_COUNT = 10;

  @TempDir Path linkDirectory;

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  static void awaitStatusText(TestCluster cluster, String text) throws IOException {
    Polling.waitUntil(
        "the status to contain " + text,
        Duration.ofSeconds(60),
        () -> {
          String output =
              runCommand("status", "--servers", cluster.getServerList()).requireOutput();
          return output.contains(text) ? null : output;
        });
  }

  private static String runForce(TestCluster cluster) {
    return runCommand("force", "--servers", cluster.getServerList(), "--accept-data-loss")
        .requireOutput();
  }

  static void forceLeader(TestCluster cluster) throws IOException {
    Polling.waitUntil(
        "a leader",
        Duration.ofSeconds(60),
        () -> {
          String output = runForce(cluster);
          return cluster.getStatus().hasAllLeaders() ? null : output;
        });
  }

  private static Object readCounters(TestCluster cluster) throws IOException {
    try (SampleClient client = new SampleClient(cluster)) {
      return client.call("read-counters", 1);
    }
  }

  /** Returns the files of node 1, and keeps their inodes. */
  private Map<Path, byte[]> captureFiles(TestCluster cluster) throws IOException {
    Map<Path, byte[]> contents = new HashMap<>();
    for (Path file : listFiles(cluster.getDataDirectory(1))) {
      Files.createLink(linkDirectory.resolve(file.getFileName()), file);
      contents.put(file, Files.readAllBytes(file));
    }
    return contents;
  }

  /** Rolls node 1 back, and reboots its host. */
  private void restoreFiles(TestCluster cluster, Map<Path, byte[]> contents) throws IOException {
    cluster.deleteMarker(1);
    restoreFilesWithoutReboot(cluster, contents);
  }

  private void restoreFilesWithoutReboot(TestCluster cluster, Map<Path, byte[]> contents)
      throws IOException {
    for (Path file : listFiles(cluster.getDataDirectory(1))) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> entry : contents.entrySet()) {
      Files.createLink(entry.getKey(), linkDirectory.resolve(entry.getKey().getFileName()));
      Files.write(entry.getKey(), entry.getValue());
    }
  }

  private void rollBackWrites(TestCluster cluster) throws IOException {
    try (SampleClient client = new SampleClient(cluster)) {
      client.call("create-counters!", 3);
    }
    cluster.kill(1);
    Map<Path, byte[]> contents = captureFiles(cluster);
    cluster.restart(1);
    cluster.awaitHealthy();
    cluster.kill(2);
    try (SampleClient client = new SampleClient(cluster)) {
      for (int count = 0; count < WRITE_COUNT; count++) {
        client.call("increment-counters!");
      }
    }
    cluster.kill(0);
    cluster.kill(1);
    for (int nodeId = 3; nodeId < cluster.getNodeCount(); nodeId++) {
      cluster.restart(nodeId);
    }
    restoreFiles(cluster, contents);
    cluster.restart(1);
    cluster.restart(2);
    awaitStatusText(cluster, "1 shards wait for nodes [0]");
    awaitStatusText(cluster, "Node 1 cannot prove that its disk is current: it ");
    awaitStatusText(
        cluster, "lockstep force --servers " + cluster.getServerList() + " --accept-data-loss");
  }

  private static TestCluster startCluster() throws IOException {
    return TestCluster.start(options -> options.setNodeCount(3).setShardCount(1));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void restartsResumeWithoutTheThirdServerUntilTheMarkerShowsARollback() throws IOException {
    try (TestCluster cluster = startCluster()) {
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("create-counters!", 3);
      }
      cluster.awaitHealthy();
      cluster.kill(0);
      cluster.restart(1);
      assertThat(readCounters(cluster)).isEqualTo(List.of(0L));

      cluster.terminate(1);
      Map<Path, byte[]> contents = captureFiles(cluster);
      cluster.deleteMarker(1);
      cluster.restart(1);
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("increment-counters!");
      }

      // No peer that has seen the later position runs.
      cluster.kill(1);
      cluster.kill(2);
      restoreFilesWithoutReboot(cluster, contents);
      cluster.restart(1);
      Polling.waitUntil(
          "a quarantine",
          Duration.ofSeconds(60),
          () ->
              listFiles(cluster.getDataDirectory(1)).toString().contains("quarantine-")
                  ? null
                  : "there is none");
      cluster.restart(0);
      cluster.restart(2);
      cluster.awaitHealthy();
      assertThat(readCounters(cluster)).isEqualTo(List.of(1L));
    }
  }

  @Test
  void writesSurviveWithoutAnOperator() throws IOException {
    try (TestCluster cluster = startCluster()) {
      rollBackWrites(cluster);
      cluster.restart(0);
      cluster.awaitHealthy();
      assertThat(readCounters(cluster)).isEqualTo(List.of((long) WRITE_COUNT));
    }
  }

  @Test
  void replicaThatReturnsAfterForceIsSavedAndNeverChosen() throws IOException {
    Path saved = linkDirectory.resolve("saved.backup");
    try (TestCluster cluster = startCluster()) {
      rollBackWrites(cluster);
      forceLeader(cluster);
      assertThat(readCounters(cluster)).isEqualTo(List.of(0L));

      cluster.restart(0);
      awaitStatusText(cluster, "Node 0 has committed writes from before a `force`");
      cluster.awaitHealthy();
      cluster.kill(1);
      cluster.kill(2);
      cluster.restart(0);
      forceLeader(cluster);
      assertThat(readCounters(cluster)).isEqualTo(List.of(0L));
      Files.move(listUnchosenFiles(cluster, 0).get(0), saved);
      cluster
          .getAdmin()
          .awaitStatus(
              "the warning to end",
              Duration.ofSeconds(60),
              status -> status.nodeStatuses().get(0).health().unchosenFileCount() == 0);
    }
    BackupFile backup = BackupFile.verify(saved);
    try (TestCluster copy =
        TestCluster.start(options -> options.setNodeCount(1).setShardCount(1).setBackup(backup))) {
      assertThat(readCounters(copy)).isEqualTo(List.of((long) WRITE_COUNT));
    }
  }

  static List<Path> listUnchosenFiles(TestCluster cluster, int nodeId) throws IOException {
    return listFiles(cluster.getDataDirectory(nodeId)).stream()
        .filter(file -> file.getFileName().toString().startsWith("unchosen-"))
        .toList();
  }

  @Test
  void quarantineThatReturnsAfterForceIsKept() throws IOException {
    try (TestCluster cluster = startCluster()) {
      rollBackWrites(cluster);
      forceLeader(cluster);
      Directories.replaceByCopy(cluster.getDataDirectory(0));
      cluster.restart(0);
      awaitStatusText(cluster, "Node 0 has committed writes from before a `force`");
      cluster.awaitHealthy();
      assertThat(listUnchosenFiles(cluster, 0)).isNotEmpty();
      assertThat(readCounters(cluster)).isEqualTo(List.of(0L));
    }
  }

  @Test
  void forceContinuesFromAQuarantineThatHasTheOnlyCopy() throws IOException {
    try (TestCluster cluster = startCluster()) {
      rollBackWrites(cluster);
      Directories.replaceByCopy(cluster.getDataDirectory(0));
      cluster.restart(0);
      awaitStatusText(cluster, "Shards [0] have stopped, because their replicas lack");

      forceLeader(cluster);
      cluster.awaitHealthy();
      assertThat(readCounters(cluster)).isEqualTo(List.of((long) WRITE_COUNT));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a disk that is rolled back to when its server was the only node serves that state",
      withExceptions = AssertionError.class)
  void onlyNodeThatIsRolledBackServesNoStateFromBeforeTheClusterGrew() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(1).setShardCount(1))) {
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("create-counters!", 3);
      }
      // The methods that roll a disk back act on node 1, so it replaces node 0.
      cluster.addServer();
      cluster.awaitHealthy();
      runCommand("node", "remove", 0, "--servers", cluster.getServerList()).requireOutput();
      cluster.kill(0);
      cluster.kill(1);
      Map<Path, byte[]> contents = captureFiles(cluster);
      cluster.restart(1);
      cluster.addServer();
      cluster.addServer();
      cluster.awaitHealthy();
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("increment-counters!");
      }
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.kill(nodeId);
      }
      restoreFiles(cluster, contents);
      cluster.restart(1);

      Object outcome;
      try {
        outcome = readCounters(cluster);
      } catch (LockstepException refusal) {
        outcome = refusal;
      }
      assertThat(outcome).isNotEqualTo(List.of(0L));
    }
  }

  /** Stops all servers after one write, and rolls node 1 back to when it was the only member. */
  private void rollBackToForce(TestCluster cluster) throws IOException {
    try (SampleClient client = new SampleClient(cluster)) {
      client.call("create-counters!", 3);
    }
    cluster.awaitHealthy();
    cluster.kill(0);
    cluster.kill(2);
    awaitStatusText(cluster, "no majority");
    forceLeader(cluster);
    cluster.kill(1);
    Map<Path, byte[]> contents = captureFiles(cluster);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.restart(nodeId);
    }
    cluster.awaitHealthy();
    try (SampleClient client = new SampleClient(cluster)) {
      client.call("increment-counters!");
    }
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.kill(nodeId);
    }
    restoreFiles(cluster, contents);
  }

  @Test
  void formerSoleVoterFindsItsLaterPeers() throws IOException {
    try (TestCluster cluster = startCluster()) {
      rollBackToForce(cluster);
      for (int nodeId : List.of(0, 2, 1)) {
        cluster.restart(nodeId);
      }
      cluster.awaitHealthy();
      assertThat(readCounters(cluster)).isEqualTo(List.of(1L));
    }
  }

  @Test
  void formerSoleVoterDoesNotLeadAlone() throws IOException {
    try (TestCluster cluster = startCluster()) {
      rollBackToForce(cluster);
      cluster.restart(1);
      ClusterStatus status =
          cluster
              .getAdmin()
              .awaitStatus(
                  "a leader or a wait",
                  Duration.ofSeconds(60),
                  current ->
                      current.hasAllLeaders()
                          || !current.findAwaitedNodeIds(current.shards().get(0)).isEmpty());
      assertThat(status.hasAllLeaders()).isFalse();
      awaitStatusText(cluster, "1 shards wait for nodes [0, 2]");

      forceLeader(cluster);
      assertThat(readCounters(cluster)).isEqualTo(List.of(0L));
      for (int nodeId : List.of(0, 2)) {
        cluster.restart(nodeId);
        awaitStatusText(cluster, "Node " + nodeId + " has committed writes");
      }
    }
  }
}
