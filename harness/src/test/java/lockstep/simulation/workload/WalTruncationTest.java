package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shard 0 has an entry that cannot commit, and shares a WAL with a healthy shard. */
class WalTruncationTest {
  private static final int SHARD_COUNT = 10;
  private static final int WRITE_COUNT = 1000;

  enum Fault {
    FOLLOWERS_DOWN,
    RECOVERY_GATE_CLOSED,
    FOLLOWER_DISKS_STALLED
  }

  private final ScriptedNodes nodes = new ScriptedNodes(5, 3, SHARD_COUNT, Duration.ofHours(1));

  @ParameterizedTest
  @EnumSource
  void uncommittedEntryDoesNotPinTheWal(Fault fault) {
    nodes.awaitHealthy();
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    SimulatedServer leader = nodes.getLeader(0);
    List<SimulatedServer> followers =
        nodes.getPeers(leader).stream().filter(peer -> hasReplica(peer, 0)).toList();
    int healthyShard =
        IntStream.range(1, SHARD_COUNT)
            .filter(shard -> hasReplica(leader, shard))
            .filter(shard -> !followers.stream().allMatch(peer -> hasReplica(peer, shard)))
            .findFirst()
            .orElseThrow();
    for (SimulatedServer follower : followers) {
      if (fault == Fault.FOLLOWER_DISKS_STALLED) {
        follower.getDisk().setExtraDelay(Duration.ofHours(1).toNanos());
      } else {
        follower.startOutage(true);
      }
    }
    var unused = client.increment(0);
    nodes.scheduler.runFor(5 * SECOND);
    nodes.separate(client.host, nodes.cluster.getServers());
    if (fault == Fault.RECOVERY_GATE_CLOSED) {
      leader.startOutage(true);
      leader.endOutage();
    }

    ScriptedNodes.Client writer = nodes.connectClient();
    for (int count = 0; count < WRITE_COUNT; count++) {
      nodes.awaitResult(writer.increment(healthyShard));
      nodes.scheduler.runFor(SECOND / 2);
    }

    ReplicaStatus blocked = nodes.getReplicaStatus(leader, 0);
    assertThat(blocked.lastIndex()).isGreaterThan(blocked.commitIndex());
    assertThat(blocked.role() == ReplicaRole.RECOVERING)
        .isEqualTo(fault == Fault.RECOVERY_GATE_CLOSED);
    assertThat(nodes.getStatus(leader).walBytes()).isLessThan(8L * ScriptedNodes.MIN_WAL_BYTES);

    // Only the WAL of the former leader has the second increment.
    leader.startOutage(true);
    for (SimulatedServer follower : followers) {
      if (fault == Fault.FOLLOWER_DISKS_STALLED) {
        follower.startOutage(true);
        follower.getDisk().setExtraDelay(0);
      }
    }
    leader.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    assertThat(nodes.getReplicaStatus(leader, 0).lastIndex())
        .isGreaterThanOrEqualTo(blocked.lastIndex());
    followers.forEach(SimulatedServer::endOutage);
    assertThat(nodes.awaitResult(writer.readCount(0))).isEqualTo(2);
    assertThat(nodes.awaitResult(writer.readCount(healthyShard))).isEqualTo(WRITE_COUNT);
  }

  private boolean hasReplica(SimulatedServer server, int shard) {
    return nodes.getStatus(server).replicas().stream()
        .anyMatch(replica -> replica.shard() == shard);
  }
}
