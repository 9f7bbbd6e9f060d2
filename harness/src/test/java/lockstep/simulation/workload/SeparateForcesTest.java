package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ShardAdmin;
import lockstep.shard.ShardOptions;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.workload.ScriptedNodes.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two groups of servers each force the shards of which the other group has the majority. */
class SeparateForcesTest {
  private static ScriptedNodes createNodes(int nodeCount, int shardCount) {
    return new ScriptedNodes(
        nodeCount,
        3,
        shardCount,
        Duration.ofHours(1),
        SimulatedCluster.DEFAULT_HEAP_BYTES,
        ShardOptions.DEFAULTS,
        /* isChecked= */ false);
  }

  @ParameterizedTest
  @CsvSource({"2, 6", "6, 2"})
  void transactionsCommitOnceTheGroupsHaveMet(int firstCount, int secondCount) throws IOException {
    ScriptedNodes nodes = createNodes(4, 4);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    forceBothSides(nodes, servers.subList(0, 2), servers.subList(2, 4), firstCount, secondCount)
        .forEach(Runnable::run);
    nodes.scheduler.runFor(10 * SECOND);
    nodes.awaitHealthy();

    commitTransactions(nodes, "after/", 20);
  }

  /** Nodes 4 and 5 lead the forced histories, and have no replica of the replaced ones. */
  @Test
  @ExpectedToFail(
      value =
          "transactions are stuck or partial until a replica of a replaced history reaches its leader",
      withExceptions = AssertionError.class)
  void transactionsCommitIfOnlyTheForcedHistoriesMeet() throws IOException {
    ScriptedNodes nodes = createNodes(6, 2);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    List<SimulatedServer> firstSide = Stream.of(0, 1, 4).map(servers::get).toList();
    List<SimulatedServer> secondSide = Stream.of(2, 3, 5).map(servers::get).toList();
    List<Runnable> reconnections = forceBothSides(nodes, firstSide, secondSide, 2, 6);
    try (ClusterAdmin admin = nodes.startAdmin()) {
      new ShardAdmin(admin).moveLeader(0, 5);
      new ShardAdmin(admin).moveLeader(1, 4);
    }
    reconnections.get(reconnections.size() - 1).run();
    nodes.scheduler.runFor(5 * SECOND);

    commitTransactions(nodes, "after/", 20);
  }

  /**
   * Forces each side, and commits its count of transactions. Returns what reconnects each pair of
   * servers, in the order of the two lists.
   */
  private static List<Runnable> forceBothSides(
      ScriptedNodes nodes,
      List<SimulatedServer> firstSide,
      List<SimulatedServer> secondSide,
      int firstCount,
      int secondCount)
      throws IOException {
    nodes.upgradeCluster();
    commitTransactions(nodes, "before/", 1);
    List<Runnable> reconnections =
        firstSide.stream()
            .flatMap(
                first ->
                    secondSide.stream()
                        .map(second -> nodes.separate(first.getHost(), List.of(second))))
            .toList();
    for (int side = 0; side < 2; side++) {
      List<SimulatedServer> others = side == 0 ? secondSide : firstSide;
      // The command and the clients must not reach the other side.
      others.forEach(server -> server.getProcess().pause());
      nodes.runForce();
      commitTransactions(nodes, "side" + side + "/", side == 0 ? firstCount : secondCount);
      others.forEach(server -> server.getProcess().resume());
    }
    return reconnections;
  }

  private static void commitTransactions(ScriptedNodes nodes, String prefix, int count) {
    Client client = nodes.connectClient();
    for (int expected = 1; expected <= count; expected++) {
      // The names decide which shard coordinates, and so which links carry the commits.
      for (int index = 0; index < 8; index++) {
        assertThat(nodes.awaitResult(client.incrementAllShards(prefix + index + "/")))
            .isEqualTo(expected);
      }
    }
    nodes.scheduler.runFor(SECOND);
    nodes.separate(client.host, nodes.cluster.getServers());
  }
}
