package lockstep.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lockstep.simulation.cluster.StatusRound;
import org.junit.jupiter.api.Test;

class RebuildCapacityTest {
  private static final int SHARD_COUNT = 16;
  private static final int LOST_NODE_ID = 3;

  @Test
  void rebuildWaitsUntilTheRemainingServersHaveRoom() {
    // Each server has 12 replicas of 1 MB, and a max-state-size of 13.4 MB.
    ScriptedNodes nodes = new ScriptedNodes(4, 3, SHARD_COUNT, Duration.ofSeconds(5), 128L << 20);
    ScriptedNodes.Client client = nodes.connectClient();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      nodes.awaitResult(client.increment(shard, 1_000_000));
      nodes.scheduler.runFor(Duration.ofSeconds(1).toNanos());
    }

    nodes.cluster.getServers().get(LOST_NODE_ID).startOutage(/* isPowerLoss= */ false);
    nodes.scheduler.runFor(Duration.ofSeconds(30).toNanos());

    StatusRound status = nodes.cluster.waitForStatus("any status", any -> true);
    assertThat(status.nodes())
        .hasSize(3)
        .allSatisfy(
            node -> {
              assertThat(node.replicas().size()).isEqualTo(13);
              assertThat(node.health().shortages()).isEmpty();
            });

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      nodes.awaitResult(client.increment(shard, 0));
    }
    nodes.cluster.waitForStatus(
        "every replica is rebuilt",
        next ->
            next.nodes().size() == 3
                && next.nodes().stream().allMatch(node -> node.replicas().size() == SHARD_COUNT));
  }
}
