package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.environment.ResourceLimits;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildCapacityTest {
  private static final int SHARD_COUNT = 16;
  private static final int LOST_NODE_ID = 3;

  @Test
  void rebuildLeavesTheDiskSpaceThatEndsAShortage() {
    ScriptedNodes nodes = new ScriptedNodes(4, 3, 1, Duration.ofSeconds(5));
    nodes.awaitResult(nodes.connectClient().increment(0, 1_000_000));
    SimulatedServer target = nodes.cluster.getServers().get(3);
    long reserveBytes = target.getOptions().limits().diskReserveBytes();
    target.setFreeDiskBytes(reserveBytes + 3_300_000);
    nodes.cluster.getServers().get(2).startOutage(/* isPowerLoss= */ false);
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(nodes.getStatus(target).replicas()).isEmpty();

    target.setFreeDiskBytes(reserveBytes + reserveBytes / 8 + 3_300_000);
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(nodes.getStatus(target).replicas()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningServerGivesUpAReplicaThatHasOutgrownItsHeap(boolean isEmptied) {
    ScriptedNodes nodes = new ScriptedNodes(5, 3, 5, Duration.ofHours(1), 48L << 20);
    SimulatedServer returning = nodes.cluster.getServers().get(2);
    long maxStateBytes = returning.getOptions().limits().maxStateBytes();
    nodes.scheduler.runFor(SECOND);
    returning.startOutage(/* isPowerLoss= */ false);
    ScriptedNodes.Client client = nodes.connectClient();
    // Node 2 is the only one that has both shards.
    for (int shard : List.of(0, 2)) {
      nodes.awaitResult(client.increment(shard, (int) (0.7 * maxStateBytes)));
    }
    nodes.scheduler.runFor(3 * SECOND);
    if (isEmptied) {
      returning.recordDamage();
      returning.getDisk().erase();
    }
    returning.endOutage();
    nodes.scheduler.runFor(20 * SECOND);

    assertThat(nodes.getStatus(returning).health().stateHeapBytes())
        .isBetween(maxStateBytes / 2, maxStateBytes);
    for (int shard : List.of(0, 2)) {
      assertThat(nodes.awaitResult(client.increment(shard, 0))).isEqualTo(2);
    }
    nodes.awaitHealthy();
  }

  /** The larger count makes the leader send a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {5, 400})
  void returningServerCatchesUpOnlyIfItsDiskHasRoom(int writeCount) {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    SimulatedServer returning = nodes.cluster.getServers().get(2);
    nodes.scheduler.runFor(SECOND);
    long lastIndex = nodes.getReplicaStatus(returning, 0).lastIndex();
    returning.startOutage(/* isPowerLoss= */ false);
    nodes.writeIncrements(0, writeCount);
    returning.setFreeDiskBytes(0);
    returning.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    assertThat(nodes.getReplicaStatus(returning, 0).lastIndex()).isEqualTo(lastIndex);

    returning.setFreeDiskBytes(1L << 40);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  /** The larger count makes the leader send a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {5, 400})
  void smallCatchUpOnALowDiskRestoresTheMajority(int writeCount) {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    SimulatedServer returning = nodes.cluster.getServers().get(2);
    restartBehind(nodes, writeCount, returning.getOptions().limits().diskReserveBytes() / 8);
    nodes.cluster.getServers().get(0).startOutage(/* isPowerLoss= */ false);
    nodes.scheduler.runFor(10 * SECOND);

    ReplicaStatus peerReplica = nodes.getReplicaStatus(nodes.cluster.getServers().get(1), 0);
    assertThat(nodes.getReplicaStatus(returning, 0).lastIndex()).isEqualTo(peerReplica.lastIndex());
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(writeCount);
    assertThat(countStalledShards(nodes, 1)).isZero();
  }

  @Test
  void shardIsReportedAsStalledIfItsMajorityNeedsAFullDisk() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    restartBehind(nodes, 5, 0);
    assertThat(countStalledShards(nodes, 0) + countStalledShards(nodes, 1)).isZero();

    nodes.cluster.getServers().get(0).startOutage(/* isPowerLoss= */ false);
    nodes.scheduler.runFor(10 * SECOND);
    assertThat(countStalledShards(nodes, 1)).isEqualTo(1);

    nodes.cluster.getServers().get(2).setFreeDiskBytes(1L << 40);
    nodes.scheduler.runFor(10 * SECOND);
    assertThat(countStalledShards(nodes, 1)).isZero();
  }

  @Test
  void entriesThatFitInTheWalReachAnAlmostFullDisk() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    restartBehind(nodes, 5, 1 << 20);
    assertThat(nodes.getReplicaStatus(nodes.cluster.getServers().get(2), 0).lastIndex())
        .isEqualTo(nodes.getReplicaStatus(nodes.getLeader(0), 0).lastIndex());
  }

  /** Restarts node 2 with {@code freeBytes} of disk, after it has missed writes to shard 0. */
  private static void restartBehind(ScriptedNodes nodes, int writeCount, long freeBytes) {
    SimulatedServer returning = nodes.cluster.getServers().get(2);
    nodes.scheduler.runFor(SECOND);
    returning.startOutage(/* isPowerLoss= */ false);
    nodes.writeIncrements(0, writeCount);
    returning.setFreeDiskBytes(freeBytes);
    returning.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
  }

  private static long countStalledShards(ScriptedNodes nodes, int nodeId) {
    var status = nodes.getStatus(nodes.cluster.getServers().get(nodeId));
    return status.replicas().stream().filter(status.health()::isShardStalled).count();
  }

  @Test
  void quarantineIsDeletedIfTheRebuildLacksSpace() {
    ScriptedNodes nodes = new ScriptedNodes(3, 2);
    SimulatedServer damaged = nodes.cluster.getServers().get(2);
    nodes.writeIncrements(0, 400);
    restartOnFullCopyOfDisk(damaged);
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(nodes.getReplicaStatus(damaged, 0).lastIndex()).isZero();
    assertThat(hasQuarantine(damaged)).isFalse();

    damaged.setFreeDiskBytes(1L << 40);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(400);
  }

  /** The shards that lack the absent node can rebuild, and so ask for space. */
  @Test
  void quarantineIsKeptOnAFullDiskWhileAShardHasNoMajorityElsewhere() {
    ScriptedNodes nodes = new ScriptedNodes(4, 3, 4, Duration.ofHours(1));
    SimulatedServer damaged = nodes.cluster.getServers().get(2);
    SimulatedServer absent = nodes.cluster.getServers().get(1);
    for (int shard = 0; shard < 4; shard++) {
      nodes.writeIncrements(shard, 5);
    }
    absent.startOutage(/* isPowerLoss= */ false);
    restartOnFullCopyOfDisk(damaged);
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(hasQuarantine(damaged)).isTrue();

    absent.endOutage();
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(hasQuarantine(damaged)).isFalse();
  }

  /** Two damaged servers become learners, so two of the three other voters can commit. */
  @Test
  void quarantineIsKeptOnAFullDiskIfOnlyAReducedMembershipHasAMajority() {
    ScriptedNodes nodes = new ScriptedNodes(5, 1);
    List<SimulatedServer> servers = nodes.getPeers(nodes.getLeader(0));
    nodes.writeIncrements(0, 400);
    servers.get(0).startOutage(/* isPowerLoss= */ false);
    servers.get(0).setFreeDiskBytes(0);
    servers.get(0).recordDamage();
    servers.get(0).getDisk().erase();
    servers.get(0).endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    servers.get(1).startOutage(/* isPowerLoss= */ false);
    restartOnFullCopyOfDisk(servers.get(2));
    nodes.scheduler.runFor(20 * SECOND);

    ReplicaStatus replica = nodes.getReplicaStatus(servers.get(2), 0);
    assertThat(replica.role()).isEqualTo(ReplicaRole.LEARNER);
    assertThat(replica.lastIndex()).isZero();
    assertThat(hasQuarantine(servers.get(2))).isTrue();
  }

  private static void restartOnFullCopyOfDisk(SimulatedServer server) {
    server.startOutage(/* isPowerLoss= */ false);
    server.recordDamage();
    server.getDisk().restoreImage(server.getDisk().captureImage(), /* isInPlace= */ false);
    server.setFreeDiskBytes(0);
    server.endOutage();
  }

  private static boolean hasQuarantine(SimulatedServer server) {
    return server.getDisk().listFileNames().stream()
        .anyMatch(name -> name.startsWith("quarantine-"));
  }

  /** Leaves {@code server} stopped. */
  private static void fillShardsAndHalveLimit(ScriptedNodes nodes, SimulatedServer server) {
    ResourceLimits limits = server.getOptions().limits();
    ScriptedNodes.Client client = nodes.connectClient();
    for (int shard = 0; shard < 4; shard++) {
      nodes.awaitResult(client.increment(shard, (int) (0.21 * limits.maxStateBytes())));
      nodes.scheduler.runFor(SECOND);
    }
    server.startOutage(/* isPowerLoss= */ false);
    server.setLimits(
        new ResourceLimits(
            limits.diskReserveBytes(),
            limits.heapBytes(),
            limits.maxStateBytes() / 2,
            limits.maxTopicBytes(),
            limits.maxClientConnections(),
            limits.maxConnectionsPerHost()));
  }

  @Test
  void restartWithALowerLimitKeepsCurrentReplicasThatFitInTheHeap() {
    ScriptedNodes nodes = new ScriptedNodes(3, 3, 4, Duration.ofHours(1), 48L << 20);
    SimulatedServer restarted = nodes.cluster.getServers().get(2);
    fillShardsAndHalveLimit(nodes, restarted);
    Runnable loadReplicas = restarted.holdBackgroundTasks();
    restarted.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    loadReplicas.run();
    nodes.scheduler.runFor(20 * SECOND);

    assertThat(nodes.getStatus(restarted).replicas())
        .hasSize(4)
        .allSatisfy(replica -> assertThat(replica.members()).hasSize(3));
  }

  @Test
  void entriesThatArriveDuringALoadCauseNoShortage() {
    ScriptedNodes nodes = new ScriptedNodes(3, 3, 4, Duration.ofHours(1), 48L << 20);
    SimulatedServer restarted = nodes.cluster.getServers().get(2);
    long maxStateBytes = restarted.getOptions().limits().maxStateBytes();
    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(/* isPowerLoss= */ false);
    Runnable loadReplicas = restarted.holdBackgroundTasks();
    restarted.endOutage();
    nodes.scheduler.runFor(3 * SECOND);
    ScriptedNodes.Client client = nodes.connectClient();
    int writeCount = 100;
    for (int index = 0; index < writeCount; index++) {
      // A value of the previous size would be logged as a small delta.
      nodes.awaitResult(client.increment(0, index % 2 * (int) (maxStateBytes / 25)));
      nodes.scheduler.runFor(SECOND / 10);
      assertThat(nodes.getStatus(restarted).health().stateHeapBytes())
          .isLessThan(maxStateBytes / 4);
    }
    assertThat(nodes.getReplicaStatus(restarted, 0).statistics()).as("a loaded state").isNull();
    assertThat(nodes.getReplicaStatus(restarted, 0).lastIndex()).isGreaterThan(writeCount);

    loadReplicas.run();
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void replacementReportsTheReplicasThatItCannotRebuild() {
    ScriptedNodes nodes = new ScriptedNodes(3, 3, 4, Duration.ofHours(1), 48L << 20);
    SimulatedServer replaced = nodes.cluster.getServers().get(2);
    fillShardsAndHalveLimit(nodes, replaced);
    startWithEmptyDisk(nodes, replaced);

    var status = nodes.getStatus(replaced);
    assertThat(status.replicas().size() + status.health().rebuildingShardCount()).isEqualTo(4);
    assertThat(status.health().rebuildingShardCount()).isPositive();
    for (SimulatedServer other : nodes.cluster.getServers().subList(0, 2)) {
      assertThat(nodes.getStatus(other).health().rebuildingShardCount()).isZero();
    }
  }

  @Test
  void twoServersThatLostDifferentReplicasBothReportThem() {
    ScriptedNodes nodes = new ScriptedNodes(3, 3, 4, Duration.ofHours(1), 48L << 20);
    List<SimulatedServer> replaced = nodes.cluster.getServers().subList(1, 3);
    fillShardsAndHalveLimit(nodes, replaced.get(0));
    startWithEmptyDisk(nodes, replaced.get(0));
    replaced.get(1).startOutage(/* isPowerLoss= */ false);
    replaced.get(1).setHeapBytes(1_000_000);
    replaced.get(1).endOutage();
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(replaced).allMatch(server -> nodes.getStatus(server).replicas().size() < 4);
    assertMissingReplicasAreReported(nodes);

    for (SimulatedServer server : replaced) {
      server.startOutage(/* isPowerLoss= */ false);
      server.endOutage();
      nodes.scheduler.runFor(20 * SECOND);
    }
    assertMissingReplicasAreReported(nodes);
  }

  /** At its start, a replacement cannot tell a lost leader from one that has not connected yet. */
  @Test
  void replacementCountsAShardWithoutALiveLeaderUntilItIsUnreachable() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    SimulatedServer leader = nodes.getLeader(0);
    SimulatedServer replaced = nodes.getPeers(leader).get(0);
    leader.startOutage(/* isPowerLoss= */ false);
    replaced.startOutage(/* isPowerLoss= */ false);
    replaced.recordDamage();
    replaced.getDisk().erase();
    replaced.endOutage();
    nodes.cluster.waitForStatus(
        "the replacement reports its missing replica",
        round ->
            round.nodes().stream()
                .filter(node -> node.nodeId() == replaced.getOptions().nodeId())
                .anyMatch(
                    node -> node.health() != null && node.health().rebuildingShardCount() == 1));

    nodes.scheduler.runFor(10 * SECOND);
    assertThat(nodes.getStatus(replaced).health().rebuildingShardCount()).isZero();
  }

  private static void assertMissingReplicasAreReported(ScriptedNodes nodes) {
    for (SimulatedServer server : nodes.cluster.getServers()) {
      var status = nodes.getStatus(server);
      assertThat(status.health().rebuildingShardCount()).isEqualTo(4 - status.replicas().size());
    }
  }

  private static void startWithEmptyDisk(ScriptedNodes nodes, SimulatedServer server) {
    server.recordDamage();
    server.getDisk().erase();
    server.endOutage();
    nodes.scheduler.runFor(20 * SECOND);
  }

  @Test
  void rebuildWaitsUntilTheRemainingServersHaveRoom() {
    // Each server has 12 replicas of 0.94 MB. A shortage starts at 13.4 MB, and ends at 12.6 MB.
    ScriptedNodes nodes = new ScriptedNodes(4, 3, SHARD_COUNT, Duration.ofSeconds(5), 128L << 20);
    ScriptedNodes.Client client = nodes.connectClient();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      nodes.awaitResult(client.increment(shard, 940_000));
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
              assertThat(node.health().pressures()).isEmpty();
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
