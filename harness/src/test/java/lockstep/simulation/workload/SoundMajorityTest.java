package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;

/** A majority with sound disks serves after a restart, whatever the state of the minority. */
class SoundMajorityTest {
  private static void restartServer(SimulatedServer server) {
    server.startOutage(/* isPowerLoss= */ false);
    server.endOutage();
  }

  /** Lets {@code leader} append an entry that reaches no other server. */
  private static Runnable appendAlone(ScriptedNodes nodes, SimulatedServer leader) {
    ScriptedNodes.Client writer = nodes.connectClient();
    nodes.separate(writer.host, nodes.getPeers(leader));
    nodes.awaitResult(writer.increment(0, 4_000_000));
    nodes.scheduler.runFor(3 * SECOND);
    Runnable reconnect = nodes.separate(leader.getHost(), nodes.getPeers(leader));
    var unused = writer.increment(0, 4_000_000);
    nodes.scheduler.runFor(50 * MILLISECOND);
    nodes.separate(writer.host, List.of(leader));
    return reconnect;
  }

  @Test
  void provenReplicaElectsBesideAStalledDiskWithALongerLog() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    SimulatedServer stalled = nodes.getLeader(0);
    SimulatedServer restarted = nodes.getPeers(stalled).get(0);
    Runnable reconnect = appendAlone(nodes, stalled);
    stalled.getDisk().setExtraDelay(Duration.ofDays(1).toNanos());
    restarted.startOutage(/* isPowerLoss= */ false);
    nodes.getPeers(stalled).get(1).getHost().getSockets().forEach(socket -> socket.reset(false));
    nodes.scheduler.runFor(5 * SECOND);
    reconnect.run();
    restarted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(1);
  }

  @Test
  void unloadedReplicaSuppliesTheLogThatUnprovenReplicasRequire() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    SimulatedServer unloaded = nodes.getLeader(0);
    Runnable reconnect = appendAlone(nodes, unloaded);
    nodes.cluster.getServers().forEach(server -> server.startOutage(/* isPowerLoss= */ true));
    reconnect.run();
    unloaded.setHeapBytes(3_000_000);
    nodes.cluster.getServers().forEach(SimulatedServer::endOutage);

    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(2);
    assertThat(nodes.getReplicaStatus(unloaded, 0).statistics()).isNull();
  }

  @Test
  void shardWithoutALoadedReplicaReportsNoLeader() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    nodes.awaitResult(nodes.connectClient().increment(0, 4_000_000));
    nodes.scheduler.runFor(3 * SECOND);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    for (SimulatedServer server : servers) {
      server.setHeapBytes(3_000_000);
      restartServer(server);
    }
    nodes.assertUnanswered(nodes.connectClient().readCount(0));

    assertThat(servers.stream().map(server -> nodes.getReplicaStatus(server, 0)))
        .allMatch(replica -> replica.statistics() == null)
        .noneMatch(replica -> replica.role() == ReplicaRole.LEADER);
  }

  @Test
  void crashesInTurnNeedNoOperatorWhileOtherShardsLackAMajority() {
    int shardCount = 16;
    ScriptedNodes nodes = new ScriptedNodes(5, 3, shardCount, Duration.ofHours(1));
    List<SimulatedServer> servers = nodes.cluster.getServers();
    List<Integer> liveShards =
        IntStream.range(0, shardCount)
            .filter(
                shard ->
                    nodes.getReplicaStatus(nodes.getLeader(shard), shard).members().stream()
                            .map(MemberStatus::nodeId)
                            .filter(nodeId -> nodeId < 3)
                            .count()
                        >= 2)
            .boxed()
            .toList();
    assertThat(liveShards).hasSizeBetween(1, shardCount - 1);
    nodes.scheduler.runFor(SECOND);
    servers.subList(3, 5).forEach(server -> server.startOutage(/* isPowerLoss= */ false));

    for (int nodeId : List.of(0, 1, 0, 2, 1, 0)) {
      restartServer(servers.get(nodeId));
      nodes.scheduler.runFor(10 * SECOND);
      ScriptedNodes.Client client = nodes.connectClient();
      liveShards.forEach(shard -> nodes.awaitResult(client.increment(shard)));
    }
  }
}
