package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import lockstep.shard.ShardOptions;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.workload.ScriptedNodes.Client;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two groups of servers each force the shards of which the other group has the majority. */
class SeparateForcesTest {
  private final ScriptedNodes nodes =
      new ScriptedNodes(
          4,
          3,
          4,
          Duration.ofHours(1),
          SimulatedCluster.DEFAULT_HEAP_BYTES,
          ShardOptions.DEFAULTS,
          /* isChecked= */ false);
  private final List<SimulatedServer> servers = nodes.cluster.getServers();

  @ParameterizedTest
  @CsvSource({"2, 6", "6, 2"})
  void transactionsCommitOnceTheGroupsHaveMet(int firstCount, int secondCount) throws IOException {
    nodes.upgradeCluster();
    commitTransactions("before/", 1);
    List<Runnable> reconnections =
        servers.subList(0, 2).stream()
            .map(server -> nodes.separate(server.getHost(), servers.subList(2, 4)))
            .toList();
    for (int side = 0; side < 2; side++) {
      List<SimulatedServer> others = servers.subList(2 - 2 * side, 4 - 2 * side);
      // The command and the clients must not reach the other side.
      others.forEach(server -> server.getProcess().pause());
      nodes.runForce();
      commitTransactions("side" + side + "/", side == 0 ? firstCount : secondCount);
      others.forEach(server -> server.getProcess().resume());
    }
    reconnections.forEach(Runnable::run);
    nodes.scheduler.runFor(10 * SECOND);
    nodes.awaitHealthy();

    commitTransactions("after/", 20);
  }

  private void commitTransactions(String prefix, int count) {
    Client client = nodes.connectClient();
    for (int expected = 1; expected <= count; expected++) {
      // The names decide which shard coordinates, and so which links carry the commits.
      for (int index = 0; index < 8; index++) {
        assertThat(nodes.awaitResult(client.incrementAllShards(prefix + index + "/")))
            .isEqualTo(expected);
      }
    }
    nodes.scheduler.runFor(SECOND);
    nodes.separate(client.host, servers);
  }
}
