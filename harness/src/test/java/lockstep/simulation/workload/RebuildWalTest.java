package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.protocol.TopicName;
import lockstep.protocol.TopicSettings;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.eviction.TopicClient;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 2 is replaced and fetches a topic of one shard, while the other gets writes. */
class RebuildWalTest {
  private static final long MAX_WAL_BYTES = 4L * ScriptedNodes.MIN_WAL_BYTES;

  private final ScriptedNodes nodes = new ScriptedNodes(3, 2);

  @Test
  void walStaysNearItsBudgetAfterAShortFetch() {
    assertThat(measurePeakWalBytes(/* valueCount= */ 1)).isLessThan(MAX_WAL_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "a replica that fetches a snapshot pins the WAL",
      withExceptions = UnmetExpectation.class)
  void walStaysNearItsBudgetDuringALongFetch() {
    long peakBytes = measurePeakWalBytes(/* valueCount= */ 200);
    checkExpectation(() -> assertThat(peakBytes).isLessThan(MAX_WAL_BYTES));
  }

  private long measurePeakWalBytes(int valueCount) {
    TopicClient topics = nodes.connectTopicClient();
    TopicName topic = topics.createTopic("events", 1, TopicSettings.DEFAULT_RETENTION_MILLIS);
    for (int count = 0; count < valueCount; count++) {
      assertThat(topics.putValue(topic, 100_000)).isTrue();
    }
    nodes.scheduler.runFor(5 * SECOND);
    SimulatedServer replaced = nodes.cluster.getServer(2);
    int otherShard =
        nodes.getReplicaStatus(replaced, 0).statistics().topics().fileBytes() > 0 ? 1 : 0;
    replaced.startOutage(/* isPowerLoss= */ false);
    replaced.recordDamage();
    replaced.getDisk().erase();
    replaced.getHost().setReceiveRate(1_000_000);
    replaced.endOutage();

    Client writer = nodes.connectClient();
    long peakBytes = 0;
    for (int count = 1; count <= 800; count++) {
      nodes.awaitResult(writer.increment(otherShard, count % 2 * 10_000));
      nodes.scheduler.runFor(20 * MILLISECOND);
      if (count % 100 == 0) {
        peakBytes = Math.max(peakBytes, nodes.getStatus(replaced).walBytes());
      }
    }
    nodes.awaitHealthy();
    return peakBytes;
  }
}
