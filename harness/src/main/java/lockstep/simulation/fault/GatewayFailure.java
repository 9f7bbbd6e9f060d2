package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.SimulatedClient;

/**
 * Makes one server fail for longer than the taker timeout, while the clients hold their deliveries.
 * It is the gateway of some of them, and with the production taker timeout none may lose a value.
 */
final class GatewayFailure {
  private GatewayFailure() {}

  /** Runs the simulation with no other fault until the server has returned. */
  static void runOutage(FaultContext context, NetworkFaults networkFaults) {
    Scheduler scheduler = context.scheduler;
    context.endAllFaults();
    context.cluster.waitForStatus("the cluster is healthy", StatusRound::isHealthy);
    // The checkers excuse a revocation if a client's fault overlaps the delivery.
    scheduler.runFor(FaultContext.RECOVERY_DURATION);
    long duration = scheduler.drawLogUniform(6 * SECOND, 9 * SECOND);
    context.workload.holdDeliveries(duration + SECOND);
    context.scheduleBursts(200 * MILLISECOND);
    scheduler.runFor(scheduler.drawLogUniform(20 * MILLISECOND, 400 * MILLISECOND));

    SimulatedServer gateway = scheduler.drawElement(context.cluster.getServers());
    // Only after a crash do the other servers see the gateway's connections end at once.
    boolean isCrash = scheduler.drawBoolean(0.35);
    if (isCrash) {
      context.recordServerFault(duration, "crash", gateway);
      gateway.startOutage(/* isPowerLoss= */ false);
      context.scheduleUndo(duration, gateway::endOutage);
    } else if (scheduler.drawBoolean(0.3)) {
      networkFaults.separateFromClients(gateway, duration);
    } else {
      ServerExclusion.excludeServer(context, networkFaults, gateway, duration);
    }
    if (scheduler.drawBoolean(isCrash ? 0.9 : 0.5)) {
      // This is longer than the reconnect timeout, which must not apply.
      for (SimulatedClient client : context.workload.getActiveClients()) {
        context.traceFault(SECOND, "pause", client);
        client.getProcess().pause();
        context.scheduleUndo(SECOND, client.getProcess()::resume);
      }
    }
    scheduler.runFor(duration + SECOND);
  }
}
