package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One write takes a shard above the ceiling of the servers that have a small heap. */
class UnloadedReplicaTest {
  private static final int SMALL_HEAP_BYTES = 3_000_000;
  private static final int VALUE_BYTES = 4_000_000;

  @ParameterizedTest
  @CsvSource({"3, 3, 2", "3, 2, 2", "3, 1, 2", "5, 5, 3", "1, 1, 1"})
  void shardKeepsALoadedMajorityAndCanShrink(
      int serverCount, int smallHeapCount, int expectedLoadedCount) {
    ScriptedNodes nodes = new ScriptedNodes(serverCount, serverCount, 1, Duration.ofHours(1));
    List<SimulatedServer> servers = nodes.cluster.getServers();
    for (SimulatedServer server : servers.subList(serverCount - smallHeapCount, serverCount)) {
      server.startOutage(/* isPowerLoss= */ false);
      server.setHeapBytes(SMALL_HEAP_BYTES);
      server.endOutage();
      nodes.scheduler.runFor(5 * SECOND);
    }
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0, VALUE_BYTES));
    nodes.scheduler.runFor(10 * SECOND);

    assertThat(servers)
        .flatMap(server -> nodes.getStatus(server).replicas())
        .filteredOn(replica -> replica.statistics() != null)
        .hasSize(expectedLoadedCount);
    assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(2);
  }
}
