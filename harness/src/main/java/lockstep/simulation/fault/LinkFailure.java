package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;

/** Cuts the link between two servers, and checks that every shard and pair of shards works. */
final class LinkFailure {
  private static final long MAX_DURATION = 60 * SECOND;
  private static final long PROBE_TIMEOUT = 8 * SECOND;

  private LinkFailure() {}

  /** Runs the simulation with no other fault until the check is complete. */
  static void runOutage(FaultContext context, NetworkFaults networkFaults) {
    context.endAllFaults();
    context.cluster.waitForStatus("the cluster is healthy", StatusRound::isHealthy);
    ClusterProfile profile = context.cluster.getProfile();
    SimulatedServer first = context.selectLeader(context.selectShard());
    SimulatedServer second = context.selectLeader(context.selectShard());
    if (second.equals(first)) {
      List<SimulatedServer> others = new ArrayList<>(context.cluster.getServers());
      others.remove(first);
      second = context.scheduler.drawElement(others);
    }
    networkFaults.separateServers(
        List.of(first),
        List.of(second),
        context.scheduler.drawBoolean(0.3),
        profile.scaleDuration(MAX_DURATION));
    context.workload.checkAvailability(
        profile.shardCount(),
        IntStream.range(0, profile.shardCount()).boxed().collect(Collectors.toSet()),
        profile.extendTimeout(PROBE_TIMEOUT));
    context.endAllFaults();
  }
}
