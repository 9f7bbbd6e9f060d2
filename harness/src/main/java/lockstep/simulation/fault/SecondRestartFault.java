package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;

/**
 * Restarts a server with a proof while a minority is down or stalled, and checks that all shards
 * resume.
 */
final class SecondRestartFault {
  private static final long DETECTION_DURATION = SECOND;
  private static final long PROBE_TIMEOUT = 8 * SECOND;
  private static final long APPEND_DURATION = SECOND / 50;
  private static final int MAX_CRASH_COUNT = 3;

  private SecondRestartFault() {}

  /** Runs the simulation with no other fault. Every server must have a replica of every shard. */
  static void runOutage(FaultContext context) {
    waitForProofs(context);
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
    checkAllShards(context, timeout);
    context.endAllFaults();
  }

  /**
   * As {@link #runOutage}, but the minority stays up with stalled disks, and with entries that no
   * other server has. Up to three servers of the majority crash in turn.
   */
  static void runStall(FaultContext context, NetworkFaults networkFaults) {
    waitForProofs(context);
    Scheduler scheduler = context.scheduler;
    ClusterProfile profile = context.cluster.getProfile();
    long timeout = profile.scaleDuration(PROBE_TIMEOUT);
    long detectionDuration = profile.scaleDuration(DETECTION_DURATION);
    long maxDuration = 2 * MAX_CRASH_COUNT * timeout;
    List<SimulatedServer> running = new ArrayList<>(context.cluster.getServers());
    List<SimulatedServer> stalled =
        new ArrayList<>(List.of(context.selectLeader(context.selectShard())));
    running.removeAll(stalled);
    while (running.size() > profile.replicaCount() / 2 + 1) {
      stalled.add(running.remove(scheduler.getRandom().nextInt(running.size())));
    }
    networkFaults.separateServers(stalled, running, /* isOneWay= */ false, detectionDuration);
    context.workload.startBursts();
    scheduler.runFor(APPEND_DURATION);
    for (SimulatedServer server : stalled) {
      context.recordServerFault(maxDuration, "stalled disk", server);
      server.getDisk().setFixedDelay(maxDuration);
      networkFaults.resetPeerConnections(server);
      // A task that has started to wait would outlast the fault.
      context.scheduleUndo(
          maxDuration,
          () -> {
            server.getDisk().setFixedDelay(0);
            server.startOutage(/* isPowerLoss= */ false);
            server.endOutage();
          });
    }
    for (int count = scheduler.getRandom().nextInt(MAX_CRASH_COUNT); count >= 0; count--) {
      SimulatedServer restarted = scheduler.drawElement(running);
      context.recordServerFault(timeout, "crash", restarted);
      restarted.startOutage(/* isPowerLoss= */ false);
      scheduler.runFor(detectionDuration);
      restarted.endOutage();
      checkAllShards(context, timeout);
    }
    context.endAllFaults();
  }

  private static void waitForProofs(FaultContext context) {
    context.endAllFaults();
    context.cluster.waitForStatus(
        "every server has a restart proof, and no disk is stalled",
        round ->
            round.isHealthy()
                && round.areNodesVerified()
                // A server with a stalled disk cannot be the holder of a stop token.
                && context.cluster.getServers().stream()
                    .noneMatch(server -> server.getDisk().isStalled()));
  }

  private static void checkAllShards(FaultContext context, long timeout) {
    int shardCount = context.cluster.getProfile().shardCount();
    context.workload.checkAvailability(
        shardCount, IntStream.range(0, shardCount).boxed().collect(Collectors.toSet()), timeout);
  }
}
