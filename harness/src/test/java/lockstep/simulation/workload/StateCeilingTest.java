package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;

/** A server whose replicas need more than its whole heap. */
class StateCeilingTest {
  private static final int SHARD_COUNT = 8;
  private static final int VALUE_BYTES = 1_000_000;
  private static final long HEAP_BYTES = 7L * VALUE_BYTES;

  private static void writeValues(ScriptedNodes nodes, int valueBytes, long expectedCount) {
    ScriptedNodes.Client client = nodes.connectClient();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(nodes.awaitResult(client.increment(shard, valueBytes))).isEqualTo(expectedCount);
    }
    nodes.scheduler.runFor(3 * SECOND);
  }

  private static long countLoadedReplicas(ScriptedNodes nodes, SimulatedServer server) {
    return nodes.getStatus(server).replicas().stream()
        .filter(replica -> replica.statistics() != null)
        .count();
  }

  @Test
  void replicasBeyondTheCeilingWaitUntilOthersHaveShrunk() {
    ScriptedNodes nodes = new ScriptedNodes(1, 1, SHARD_COUNT, Duration.ofHours(1));
    writeValues(nodes, VALUE_BYTES, 1);
    SimulatedServer server = nodes.cluster.getServers().get(0);
    server.startOutage(/* isPowerLoss= */ false);
    server.setHeapBytes(HEAP_BYTES);
    server.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    assertThat(countLoadedReplicas(nodes, server)).isEqualTo(SHARD_COUNT / 2);

    ScriptedNodes.Client client = nodes.connectClient();
    nodes.getStatus(server).replicas().stream()
        .map(replica -> client.increment(replica.shard(), 0))
        .toList()
        .forEach(count -> assertThat(nodes.awaitResult(count)).isEqualTo(2));
  }

  @Test
  void replicaThatExceedsTheHeapIsLoadedOnlyAfterItsShardHasShrunk() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0, 4 * VALUE_BYTES));
    nodes.scheduler.runFor(3 * SECOND);
    SimulatedServer server = nodes.cluster.getServers().get(2);
    server.startOutage(/* isPowerLoss= */ false);
    server.setHeapBytes(3L * VALUE_BYTES);
    server.endOutage();
    assertThat(
            nodes.scheduler.runUntil(
                () -> server.getStateHeapBytes() > 3L * VALUE_BYTES, 10 * SECOND))
        .as("the state exceeds the heap")
        .isFalse();

    assertThat(nodes.awaitResult(client.increment(0, 0))).isEqualTo(2);
    nodes.scheduler.runFor(30 * SECOND);
    nodes.awaitHealthy();
    assertThat(countLoadedReplicas(nodes, server)).isEqualTo(1);
  }
}
