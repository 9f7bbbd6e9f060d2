package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.LeaderActivity;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;

/** Stops enough servers for some shards to lose their majority, and checks the other shards. */
final class MajorityLossFault {
  private static final long MAX_DURATION = 12 * SECOND;
  private static final long PROBE_TIMEOUT = 8 * SECOND;

  private MajorityLossFault() {}

  /** Runs the simulation with no other fault until the check is complete. */
  static void runOutage(FaultContext context) {
    context.endAllFaults();
    StatusRound status =
        context.cluster.waitForStatus(
            "the cluster is healthy", round -> round.isHealthy() && round.areReplicasVerified());
    ClusterProfile profile = context.cluster.getProfile();
    long maxDuration = profile.scaleDuration(MAX_DURATION);
    int majority = profile.replicaCount() / 2 + 1;
    Set<Integer> stoppedNodeIds = new HashSet<>();
    while (stoppedNodeIds.size() < majority) {
      SimulatedServer server = context.selectServer();
      if (stoppedNodeIds.add(server.getOptions().nodeId())) {
        context.recordServerFault(maxDuration, "outage until the probe ends", server);
        server.startOutage(context.scheduler.drawBoolean(0.5));
        context.scheduleUndo(maxDuration, server::endOutage);
      }
    }
    Set<Integer> liveShards =
        IntStream.range(0, profile.shardCount())
            .filter(shard -> !status.getNodeIds(shard).containsAll(stoppedNodeIds))
            .boxed()
            .collect(Collectors.toSet());
    context.workload.checkAvailability(
        profile.shardCount(),
        liveShards,
        profile.extendTimeout(PROBE_TIMEOUT),
        () -> findStuckKeys(context, liveShards));
    context.endAllFaults();
  }

  /**
   * Returns the keys that a server reports as stuck, and that a dead shard has asked for. A leader
   * that has just lost its majority can still get a grant, and nobody knows whether it committed.
   */
  private static Set<ObjectName> findStuckKeys(FaultContext context, Set<Integer> liveShards) {
    LeaderActivity activity = context.cluster.getLeaderActivity();
    return context.cluster.waitForStatus("a status", round -> true).nodes().stream()
        .flatMap(node -> Stream.ofNullable(node.health()))
        .flatMap(health -> health.stuckKeys().stream())
        .filter(key -> !activity.listCoordinators(key).allMatch(liveShards::contains))
        .collect(Collectors.toSet());
  }
}
