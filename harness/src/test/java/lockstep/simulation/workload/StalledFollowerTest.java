package lockstep.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StalledFollowerTest {
  private static final int SHARD_COUNT = 16;

  @Test
  void stalledDiskOfOneServerCausesNoShortage() {
    ScriptedNodes nodes = new ScriptedNodes(3, 3, SHARD_COUNT, Duration.ofHours(1), 128L << 20);
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.cluster.getServers().get(2).getDisk().setExtraDelay(Duration.ofHours(1).toNanos());
    for (int count = 1; count <= 40; count++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        // Every second write makes its value larger, so a shortage would refuse it.
        assertThat(nodes.awaitResult(client.increment(shard, count % 2 * 50_000))).isEqualTo(count);
      }
    }
  }
}
