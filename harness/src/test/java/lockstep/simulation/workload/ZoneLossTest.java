package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.NodeAdmin;
import lockstep.cluster.ClusterDescriptor;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replicas of one server move to a new one, which shares its zone, and that zone is lost. */
class ZoneLossTest {
  private static final int SHARD_COUNT = 9;

  private final ScriptedNodes nodes = new ScriptedNodes(3, SHARD_COUNT);
  private final SimulatedServer drained = nodes.getLeader(0);
  private final SimulatedServer added = nodes.cluster.addServer(3, drained.getOptions().zone());

  @BeforeEach
  void addServer() throws IOException {
    added.endOutage();
    try (ClusterAdmin admin = nodes.startAdmin()) {
      new NodeAdmin(admin).addNode(added.getOptions().listenAddress());
    }
  }

  @Test
  void shardsSurviveTheLossOfAZoneAfterAMove() {
    nodes.cluster.setNodeState(drained, ClusterDescriptor.NodeState.DRAINING);
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(nodes.getStatus(added).replicas()).hasSize(SHARD_COUNT);

    assertThat(countShardsThatStopWithTheZone()).isZero();
  }

  /** A leader hands over to be removed, after it has promoted its replacement. */
  @Test
  @ExpectedToFail(
      value = "a zone has two of four voters while a replica moves inside it",
      withExceptions = UnmetExpectation.class)
  void shardsSurviveTheLossOfAZoneDuringAMove() {
    long leaderCount = countLeadersOfDrainedServer();
    assertThat(leaderCount).isPositive();
    nodes.cluster.setNodeState(drained, ClusterDescriptor.NodeState.DRAINING);
    assertThat(
            nodes.scheduler.runUntil(
                () -> countLeadersOfDrainedServer() < leaderCount, 20 * SECOND))
        .isTrue();

    long stoppedCount = countShardsThatStopWithTheZone();
    checkExpectation(() -> assertThat(stoppedCount).as("stopped shards").isZero());
  }

  private long countLeadersOfDrainedServer() {
    return IntStream.range(0, SHARD_COUNT).filter(drained::isLeading).count();
  }

  private long countShardsThatStopWithTheZone() {
    drained.startOutage(/* isPowerLoss= */ true);
    added.startOutage(/* isPowerLoss= */ true);
    Client client = nodes.connectClient();
    List<CompletableFuture<Long>> writes =
        IntStream.range(0, SHARD_COUNT).mapToObj(client::increment).toList();
    nodes.scheduler.runFor(10 * SECOND);
    return writes.stream().filter(write -> !write.isDone()).count();
  }
}
