package lockstep.cli;

import static java.util.Objects.requireNonNull;
import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminRequest;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.Polling;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.server.Setting;
import lockstep.shard.ShardStatistics;
import lockstep.testing.TestCluster;

/**
 * Writes the fixture of {@link FormatFixtureTest}: three servers with one shard each, killed while
 * a client holds deliveries and shard 1 has yet to apply a committed transaction.
 */
final class FormatFixture {
  static final int SERVER_COUNT = 3;
  static final String BACKUP_NAME = "cluster.backup";
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  private FormatFixture() {}

  private static void configureCluster(LocalClusterOptions options) {
    options
        .setInProcess(false)
        .setShardCount(SERVER_COUNT)
        .setReplicaCount(1)
        .setProperty("failure-timeout-ms", "2000")
        .setProperty(Setting.WAL_SEGMENT_SIZE.getKey(), "64KiB")
        .setProperty(Setting.MIN_WAL_SIZE.getKey(), "256KiB");
  }

  static void writeFixture(Path fixture) throws Exception {
    try (TestCluster cluster = TestCluster.start(FormatFixture::configureCluster);
        SampleClient client = new SampleClient(cluster)) {
      client.call("write-data!");
      client.call("create-counters!", SERVER_COUNT);
      client.call("increment-counters!");
      for (int nodeId = 0; nodeId < SERVER_COUNT; nodeId++) {
        while (!hasSnapshot(cluster.getDataDirectory(nodeId))) {
          client.call("rotate-balances!");
        }
      }
      Path backup = cluster.getDataDirectory(0).resolveSibling(BACKUP_NAME);
      runCommand("backup", "--servers", cluster.getServerList(), "--output", backup)
          .requireOutput();
      commitWithoutShardOne(cluster, client);
      for (int nodeId = 0; nodeId < SERVER_COUNT; nodeId++) {
        cluster.kill(nodeId);
      }
      writeArchive(fixture, cluster, backup);
    }
  }

  /** Replaces {@code fixture} by the data directories of the stopped cluster, and {@code files}. */
  static void writeArchive(Path fixture, LocalCluster cluster, Path... files) throws IOException {
    Files.deleteIfExists(fixture);
    try (FileSystem archive = FileSystems.newFileSystem(fixture, Map.of("create", "true"))) {
      for (Path file : files) {
        Files.copy(file, archive.getPath(file.getFileName().toString()));
      }
      for (int nodeId = 0; nodeId < SERVER_COUNT; nodeId++) {
        Directories.copyTree(cluster.getDataDirectory(nodeId), archive.getPath("node-" + nodeId));
      }
    }
  }

  /** Shard 2 delays the transaction until shard 1 has released its value and is frozen. */
  private static void commitWithoutShardOne(LocalCluster cluster, SampleClient client)
      throws Exception {
    awaitPendingCount(cluster, 0);
    assertThat(cluster.getStatus().shards().stream().map(ClusterStatus.Shard::statistics))
        .anyMatch(statistics -> statistics.heldDeliveryCount() > 0);
    cluster.freeze(2);
    CompletableFuture<?> result =
        CompletableFuture.supplyAsync(() -> client.call("increment-counters!"));
    awaitPendingCount(cluster, 1);
    // The status can precede the commit, and the report to the coordinator.
    Thread.sleep(300);
    cluster.freeze(1);
    cluster.resume(2);
    result.get(STEP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private static void awaitPendingCount(LocalCluster cluster, int expectedCount)
      throws IOException {
    Polling.waitUntil(
        expectedCount + " pending transactions on shard 1",
        STEP_TIMEOUT,
        () -> {
          AdminReply.NodeStatus status =
              (AdminReply.NodeStatus)
                  cluster
                      .getAdmin()
                      .sendRequest(cluster.getAddresses().get(1), new AdminRequest.GetStatus());
          ShardStatistics statistics = requireNonNull(status.replicas().get(0).statistics());
          return statistics.pendingTransactionCount() == expectedCount
              ? null
              : statistics.toString();
        });
  }

  private static boolean hasSnapshot(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.anyMatch(file -> file.getFileName().toString().matches("snapshot-\\w+-\\d+"));
    }
  }
}
