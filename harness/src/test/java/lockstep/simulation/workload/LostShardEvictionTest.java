package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ShardMap;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.ShardOptions;
import lockstep.shard.topic.TopicLayout;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.eviction.TopicClient;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;

/** The values of a shard without a majority count toward the budget of its surviving node. */
class LostShardEvictionTest {
  private static final int NODE_COUNT = 5;
  private static final int SHARD_COUNT = 5;

  /** On nodes 0, 1 and 2. */
  private static final int HEALTHY_SHARD = 0;

  /** On nodes 2, 3 and 4. */
  private static final int LOST_SHARD = 2;

  /** A value takes one block of 8 KiB, which is 0.5% of the budget. */
  private static final int VALUE_BYTES = 8100;

  private static final long BUDGET_BYTES = 200 * 8192L;

  private final ScriptedNodes nodes =
      new ScriptedNodes(
          NODE_COUNT,
          3,
          SHARD_COUNT,
          Duration.ofHours(1),
          SimulatedCluster.DEFAULT_HEAP_BYTES,
          new ShardOptions(
              ShardOptions.DEFAULTS.timeouts(),
              ShardOptions.DEFAULTS.maxBatchSize(),
              new TopicLayout(4096, 4096, 32 << 10, 1 << 20)));
  private final TopicClient client = nodes.connectTopicClient();

  private TopicName createTopic(int shard, int valueCount) {
    ShardMap shardMap = new ShardMap(SHARD_COUNT);
    String name =
        IntStream.iterate(0, suffix -> suffix + 1)
            .mapToObj(suffix -> TopicName.ofTopic("events" + suffix, 1))
            .filter(topic -> shardMap.getOwner(topic.listPartitions().get(0)) == shard)
            .findFirst()
            .orElseThrow()
            .topic();
    TopicName topic = client.createTopic(name, 1, TopicSettings.DEFAULT_RETENTION_MILLIS);
    putValues(topic, valueCount);
    return topic;
  }

  private void putValues(TopicName topic, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(client.putValue(topic, VALUE_BYTES)).as("put %d is accepted", index).isTrue();
      nodes.scheduler.runFor(50 * MILLISECOND);
    }
  }

  private int countValues(TopicName topic) {
    nodes.scheduler.runFor(5 * SECOND);
    return client.countValues(topic, TopicRequest.EARLIEST);
  }

  @Test
  void healthyShardEvictsOnlyTheExcessAndAcceptsPuts() {
    List<SimulatedServer> servers = nodes.cluster.getServers();
    servers.forEach(server -> server.setMaxTopicBytes(BUDGET_BYTES));
    nodes.cluster.restartWithRelease(FormatVersion.SUPPORTED.newest());
    TopicName lost = createTopic(LOST_SHARD, 60);
    TopicName healthy = createTopic(HEALTHY_SHARD, 100);
    List<SimulatedServer> stoppedServers = servers.subList(3, NODE_COUNT);
    stoppedServers.forEach(server -> server.startOutage(/* isPowerLoss= */ false));
    nodes.scheduler.runFor(5 * SECOND);
    assertThat(countValues(healthy)).isEqualTo(100);

    putValues(healthy, 200);
    int retainedCount = countValues(healthy);
    assertThat(60 + retainedCount).isBetween(160, 170);

    stoppedServers.forEach(SimulatedServer::endOutage);
    nodes.awaitHealthy();
    assertThat(countValues(lost)).isEqualTo(60);
    assertThat(countValues(healthy)).isEqualTo(retainedCount);
  }
}
