package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @CsvSource({"1, false, 0", "2, false, 4", "3, false, 4", "1, true, 4"})
  void shardsAreReportedAsStalledWhileTheirWritesWait(
      int stalledDiskCount, boolean isPeerDown, int expectedShardCount) {
    ScriptedNodes nodes = new ScriptedNodes(3, 4);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    if (isPeerDown) {
      servers.get(2).startOutage(/* isPowerLoss= */ false);
    }
    ScriptedNodes.Client client = nodes.connectClient();
    for (int shard = 0; shard < 4; shard++) {
      nodes.awaitResult(client.increment(shard));
    }
    assertThat(countStalledShards(nodes)).isZero();

    for (SimulatedServer server : servers.subList(0, stalledDiskCount)) {
      server.getDisk().setExtraDelay(Duration.ofDays(30).toNanos());
    }
    List<CompletableFuture<Long>> writes =
        IntStream.range(0, 4).mapToObj(client::increment).toList();
    nodes.scheduler.runFor(10 * SECOND);
    assertThat(writes).filteredOn(write -> !write.isDone()).hasSize(expectedShardCount);
    assertThat(countStalledShards(nodes)).isEqualTo(expectedShardCount);

    for (SimulatedServer server : servers.subList(0, stalledDiskCount)) {
      server.startOutage(/* isPowerLoss= */ false);
      server.getDisk().setExtraDelay(0);
      server.endOutage();
    }
    if (isPeerDown) {
      servers.get(2).endOutage();
    }
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(writes).allMatch(CompletableFuture::isDone);
    assertThat(countStalledShards(nodes)).isZero();
  }

  /** Node 0 would plan the placement, but its background threads hang on the disk too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void replicasOfAStalledServerAreRebuiltAfterTheReplacementDelay(int nodeId) {
    ScriptedNodes nodes = new ScriptedNodes(4, 3, 8, Duration.ofSeconds(20));
    SimulatedServer stalled = nodes.cluster.getServers().get(nodeId);
    stalled.getDisk().setExtraDelay(Duration.ofDays(30).toNanos());
    var unused = stalled.holdBackgroundTasks();
    IntStream.range(0, 8).forEach(shard -> nodes.writeIncrements(shard, 1));
    nodes.scheduler.runFor(15 * SECOND);
    assertThat(listVoterNodeIds(nodes)).hasSize(24).contains(nodeId);

    nodes.scheduler.runFor(20 * SECOND);
    assertThat(listVoterNodeIds(nodes)).hasSize(24).doesNotContain(nodeId);
    assertThat(stalled.getSyncStall()).isGreaterThan(Duration.ofSeconds(30));
    assertThat(nodes.getPeers(stalled).get(0).getSyncStall()).isLessThan(Duration.ofSeconds(1));
  }

  private static List<Integer> listVoterNodeIds(ScriptedNodes nodes) {
    return IntStream.range(0, 8)
        .boxed()
        .flatMap(shard -> nodes.getReplicaStatus(nodes.getLeader(shard), shard).members().stream())
        .filter(MemberStatus::isVoter)
        .map(MemberStatus::nodeId)
        .toList();
  }

  @Test
  void slowSyncsAreNoStall() {
    ScriptedNodes nodes = new ScriptedNodes(3, 4);
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    nodes.cluster.getServers().forEach(server -> server.getDisk().setExtraDelay(600 * MILLISECOND));
    for (int count = 2; count <= 20; count++) {
      CompletableFuture<Long> write = client.increment(0);
      for (int sample = 0; sample < 5; sample++) {
        nodes.scheduler.runFor(100 * MILLISECOND);
        assertThat(countStalledShards(nodes)).isZero();
      }
      assertThat(nodes.awaitResult(write)).isEqualTo(count);
    }
  }

  private static long countStalledShards(ScriptedNodes nodes) {
    return nodes.cluster.waitForStatus("any status", any -> true).nodes().stream()
        .flatMap(node -> node.replicas().stream().filter(node.health()::isShardStalled))
        .count();
  }
}
