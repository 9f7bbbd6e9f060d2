package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;

/** Restarts a server with a proof while a minority is down, and checks that all shards resume. */
final class SecondRestartFault {
  private static final long DETECTION_DURATION = SECOND;
  private static final long PROBE_TIMEOUT = 8 * SECOND;

  private SecondRestartFault() {}

  /** Runs the simulation with no other fault. Every server must have a replica of every shard. */
  static void runOutage(FaultContext context) {
    context.endAllFaults();
    context.cluster.waitForStatus(
        "every server has a restart proof, and no disk is stalled",
        round ->
            round.isHealthy()
                && round.areNodesVerified()
                // A server with a stalled disk cannot be the holder of a stop token.
                && context.cluster.getServers().stream()
                    .noneMatch(server -> server.getDisk().isStalled()));
    Scheduler scheduler = context.scheduler;
    ClusterProfile profile = context.cluster.getProfile();
    long timeout = profile.scaleDuration(PROBE_TIMEOUT);
    long maxDuration = 2 * timeout;
    List<SimulatedServer> running = new ArrayList<>(context.cluster.getServers());
    while (running.size() > profile.replicaCount() / 2 + 1) {
      SimulatedServer server = running.remove(scheduler.getRandom().nextInt(running.size()));
      context.recordServerFault(maxDuration, context.stopServerAtRandom(server), server);
      context.scheduleUndo(maxDuration, server::endOutage);
    }
    scheduler.runFor(profile.scaleDuration(DETECTION_DURATION));
    SimulatedServer restarted = scheduler.drawElement(running);
    if (scheduler.drawBoolean(0.5)) {
      context.recordServerFault(timeout, "crash", restarted);
      restarted.startOutage(/* isPowerLoss= */ false);
    } else {
      restarted.startCleanOutage();
      context.recordServerFault(
          timeout, "clean stop", restarted, context.moveServerAtRandom(restarted));
    }
    restarted.endOutage();
    context.workload.checkAvailability(
        profile.shardCount(),
        IntStream.range(0, profile.shardCount()).boxed().collect(Collectors.toSet()),
        timeout);
    context.endAllFaults();
  }
}
