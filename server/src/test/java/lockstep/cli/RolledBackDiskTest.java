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
import lockstep.admin.client.Polling;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

  private static void awaitStatusText(TestCluster cluster, String text) throws IOException {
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

  private static void forceLeader(TestCluster cluster) throws IOException {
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

  private void rollBackWrites(TestCluster cluster) throws IOException {
    try (SampleClient client = new SampleClient(cluster)) {
      client.call("create-counters!", 3);
    }
    cluster.kill(1);
    Map<Path, byte[]> contents = new HashMap<>();
    for (Path file : listFiles(cluster.getDataDirectory(1))) {
      Files.createLink(linkDirectory.resolve(file.getFileName()), file);
      contents.put(file, Files.readAllBytes(file));
    }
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
    for (Path file : listFiles(cluster.getDataDirectory(1))) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> entry : contents.entrySet()) {
      Files.createLink(entry.getKey(), linkDirectory.resolve(entry.getKey().getFileName()));
      Files.write(entry.getKey(), entry.getValue());
    }
    cluster.restart(1);
    cluster.restart(2);
    awaitStatusText(cluster, "1 shards wait for nodes [0]");
    awaitStatusText(
        cluster, "lockstep force --servers " + cluster.getServerList() + " --accept-data-loss");
  }

  private static TestCluster startCluster() throws IOException {
    return TestCluster.start(options -> options.setNodeCount(3).setShardCount(1));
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
  void replicaThatReturnsAfterForceKeepsItsWrites() throws IOException {
    try (TestCluster cluster = startCluster()) {
      rollBackWrites(cluster);
      forceLeader(cluster);
      assertThat(readCounters(cluster)).isEqualTo(List.of(0L));

      cluster.restart(0);
      awaitStatusText(cluster, "Node 0 has committed writes that the leaders of shards [0] lack");
      assertThat(readCounters(cluster)).isEqualTo(List.of(0L));

      cluster.kill(1);
      cluster.kill(2);
      forceLeader(cluster);
      cluster.restart(1);
      cluster.restart(2);
      cluster.awaitHealthy();
      assertThat(readCounters(cluster)).isEqualTo(List.of((long) WRITE_COUNT));
    }
  }
}
