package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.shard.ShardOptions;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replacement stays unready while its {@code rebuildingShardCount} is positive. */
class ForcedRebuildTest {
  private static final int SHARD_COUNT = 32;

  @ParameterizedTest
  @CsvSource({"3, false, false", "3, false, true", "6, false, true", "6, true, false"})
  void replacementCountsEveryMissingReplicaAfterForce(
      int nodeCount, boolean hasSpareNode, boolean isRestarted) {
    checkRebuildAfterForce(nodeCount, hasSpareNode, isRestarted);
  }

  @Test
  void restartedReplacementCountsEveryMissingReplicaInALargerCluster() {
    checkRebuildAfterForce(6, /* hasSpareNode= */ true, /* isRestarted= */ true);
  }

  /** Only the first boot on an empty disk withdraws the routes of the node's earlier disk. */
  @Test
  void forceRecoversAShardWhoseLeaderLostItsDiskAndBootedTwice() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    nodes.writeIncrements(0, 3);
    nodes.scheduler.runFor(SECOND);
    SimulatedServer leader = nodes.getLeader(0);
    SimulatedServer survivor = nodes.getPeers(leader).get(0);
    nodes.getPeers(leader).get(1).startOutage(/* isPowerLoss= */ true);
    leader.startOutage(/* isPowerLoss= */ true);
    leader.recordDamage();
    leader.getDisk().erase();
    leader.endOutage();
    leader.startOutage(/* isPowerLoss= */ false);
    leader.endOutage();
    nodes.scheduler.runFor(10 * SECOND);

    nodes.cluster.forceShards(survivor, /* epoch= */ 1);

    nodes.cluster.waitForStatus(
        "the shard has a leader", status -> status.hasLeaderWithMajority(0));
  }

  /**
   * All but three nodes are drained first, so those get shards that they did not found. With {@code
   * hasSpareNode}, a fourth is then active again, but down.
   */
  private static void checkRebuildAfterForce(
      int nodeCount, boolean hasSpareNode, boolean isRestarted) {
    ScriptedNodes nodes =
        new ScriptedNodes(
            nodeCount,
            3,
            SHARD_COUNT,
            Duration.ofHours(1),
            SimulatedCluster.DEFAULT_HEAP_BYTES,
            ShardOptions.DEFAULTS,
            /* isChecked= */ false);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    for (SimulatedServer drained : servers.subList(3, nodeCount)) {
      nodes.cluster.setNodeState(drained, NodeState.DRAINING);
    }
    nodes.scheduler.runFor(30 * SECOND);
    assertThat(servers.subList(0, 3))
        .allMatch(server -> nodes.getStatus(server).replicas().size() == SHARD_COUNT);
    if (hasSpareNode) {
      servers.get(3).startOutage(/* isPowerLoss= */ false);
      nodes.cluster.setNodeState(servers.get(3), NodeState.ACTIVE);
    }
    List<SimulatedServer> replacements = servers.subList(1, 3);
    for (SimulatedServer server : replacements) {
      server.startOutage(/* isPowerLoss= */ false);
      server.recordDamage();
      server.getDisk().erase();
    }
    nodes.scheduler.runFor(10 * SECOND);
    nodes.cluster.forceShards(servers.get(0), /* epoch= */ 1);
    nodes.scheduler.runFor(10 * SECOND);
    // The other replacement stays down, so every shard keeps too few members.
    SimulatedServer observed = replacements.get(1);
    Runnable resumeTransfers = observed.holdBackgroundTasks();
    observed.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    if (isRestarted) {
      observed.startOutage(/* isPowerLoss= */ false);
      observed.endOutage();
      nodes.scheduler.runFor(10 * SECOND);
    }
    NodeStatus status = nodes.getStatus(observed);
    assertThat(status.replicas()).hasSizeBetween(1, SHARD_COUNT - 1);
    assertThat(status.health().rebuildingShardCount()).isEqualTo(SHARD_COUNT);

    resumeTransfers.run();
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(nodes.getStatus(observed).health().rebuildingShardCount()).isZero();
  }
}
