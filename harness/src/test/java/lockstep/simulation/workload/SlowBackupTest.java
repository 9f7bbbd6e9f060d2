package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.ClusterAdmin;
import lockstep.protocol.TopicName;
import lockstep.recovery.ClusterBackup;
import lockstep.shard.ShardOptions;
import lockstep.shard.topic.TopicLayout;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.eviction.TopicClient;
import lockstep.test.UnmetExpectation;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowBackupTest {
  private static final long MINUTE = 60 * SECOND;
  private static final int PUT_COUNT = 1000;

  private final ScriptedNodes nodes =
      new ScriptedNodes(
          2,
          1,
          2,
          Duration.ofHours(1),
          SimulatedCluster.DEFAULT_HEAP_BYTES,
          new ShardOptions(
              ShardOptions.DEFAULTS.timeouts(),
              ShardOptions.DEFAULTS.maxBatchSize(),
              new TopicLayout(4096, 4096, 32 << 10, 1 << 20)));
  private final TopicClient client = nodes.connectTopicClient();

  @Test
  void serverKeepsItsCaptureWhileAnotherIsCopied(@TempDir Path directory) throws IOException {
    nodes.cluster.restartWithRelease(FormatVersion.SUPPORTED.newest());
    // These are 16 chunks.
    nodes.awaitResult(nodes.connectClient().increment(0, 4_000_000));
    assertThat(nodes.getLeader(0)).isNotEqualTo(nodes.getLeader(1));
    delayBackgroundTasks(nodes.getLeader(0), 45 * SECOND);
    long startTime = nodes.scheduler.getTime();

    // A second attempt would not end in that time.
    try (ClusterAdmin admin = nodes.startAdmin(18 * MINUTE)) {
      assertThat(ClusterBackup.writeBackup(admin, directory.resolve("backup")).shardCount())
          .isEqualTo(2);
    }
    assertThat(nodes.scheduler.getTime() - startTime).isGreaterThan(11 * MINUTE);
  }

  private void delayBackgroundTasks(SimulatedServer server, long interval) {
    Runnable startTasks = server.holdBackgroundTasks();
    nodes.scheduler.schedule(
        interval,
        () -> {
          startTasks.run();
          delayBackgroundTasks(server, interval);
        });
  }

  @Test
  void topicWithAShortRetentionFitsOnASmallDisk() {
    assertThat(countAcceptedPuts(createTopicOnSmallDisks())).isEqualTo(PUT_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "a capture also keeps the topic files that are written after it",
      withExceptions = UnmetExpectation.class)
  void unreadCaptureCausesNoShortageOfDisk() throws IOException {
    TopicName topic = createTopicOnSmallDisks();
    try (ClusterAdmin admin = nodes.startAdmin()) {
      for (int shard = 0; shard < 2; shard++) {
        AdminConnection connection =
            admin.connect(nodes.getLeader(shard).getOptions().listenAddress());
        for (RecoveryRequest step :
            List.of(
                new RecoveryRequest.Pause(List.of(shard), 100), new RecoveryRequest.Capture())) {
          connection.startStep(step, Duration.ofSeconds(10)).await();
        }
      }

      int acceptedCount = countAcceptedPuts(topic);
      checkExpectation(() -> assertThat(acceptedCount).as("accepted puts").isEqualTo(PUT_COUNT));
    }
  }

  private TopicName createTopicOnSmallDisks() {
    for (SimulatedServer server : nodes.cluster.getServers()) {
      server.setDiskCapacity(server.getOptions().limits().diskReserveBytes() + (5 << 20));
    }
    nodes.cluster.restartWithRelease(FormatVersion.SUPPORTED.newest());
    return client.createTopic("events", 1, /* retentionMillis= */ 1000);
  }

  private int countAcceptedPuts(TopicName topic) {
    int acceptedCount = 0;
    while (acceptedCount < PUT_COUNT && client.putValue(topic, 8100)) {
      acceptedCount++;
      nodes.scheduler.runFor(50 * MILLISECOND);
    }
    return acceptedCount;
  }
}
