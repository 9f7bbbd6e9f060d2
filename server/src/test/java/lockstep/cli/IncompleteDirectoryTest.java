package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import lockstep.admin.client.Polling;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only copy of a cluster's data, with a file that is missing or damaged. */
@Timeout(180)
class IncompleteDirectoryTest {
  @TempDir Path copy;

  private static List<Path> listFiles(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).toList();
    }
  }

  @Test
  void adoptRefusesACopyWithoutASnapshot() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                options ->
                    options
                        .setNodeCount(1)
                        .setShardCount(1)
                        .setProperty("min-wal-size", "4MiB")
                        .setProperty("wal-segment-size", "1MiB"));
        SampleClient client = new SampleClient(cluster)) {
      Path directory = cluster.getDataDirectory(0);
      client.call("create-counters!", 3);
      AtomicLong previousWalBytes = new AtomicLong();
      // Until then the WAL has every entry, and the snapshot is redundant.
      Polling.waitUntil(
          "the start of the WAL to be deleted",
          Duration.ofMinutes(2),
          () -> {
            for (int count = 0; count < 100; count++) {
              client.call("increment-counters!");
            }
            long walBytes = cluster.getStatus().nodeStatuses().get(0).walBytes();
            return walBytes < previousWalBytes.getAndSet(walBytes) ? null : walBytes + " bytes";
          });
      cluster.kill(0);
      Directories.copyTree(directory, copy);
    }
    runCommand("adopt", copy).requireOutput();
    Files.delete(listFiles(copy, "snapshot-.*-0").get(0));
    runCommand("adopt", copy).assertFailure(1, "snapshot");
  }

  @Test
  void initRefusesAServerWithQuarantinedData() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("create-counters!", 3);
      }
      cluster.kill(0);
      Files.writeString(cluster.getDataDirectory(0).resolve("node.meta"), "damaged");
      cluster.restart(0);

      runCommand("init", "--servers", cluster.getServerList()).assertFailure(1, "quarantine-*");
      assertThat(listFiles(cluster.getDataDirectory(0), "quarantine-wal-.*")).isNotEmpty();
    }
  }
}
