package lockstep.simulation.fault;

import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedProcess;

/** The ways in which one server stops taking part in its cluster. */
final class ServerExclusion {
  private ServerExclusion() {}

  /** Stops {@code server}, pauses it, or cuts it off from its peers, for {@code duration}. */
  static void excludeServer(
      FaultContext context, NetworkFaults networkFaults, SimulatedServer server, long duration) {
    Scheduler scheduler = context.scheduler;
    SimulatedProcess process = server.getProcess();
    int choice = scheduler.getRandom().nextInt(3);
    if (process == null || choice == 0) {
      context.recordServerFault(duration, "outage", server);
      server.startOutage(scheduler.drawBoolean(0.5));
      context.scheduleUndo(duration, server::endOutage);
    } else if (choice == 1) {
      context.recordServerFault(duration, "pause", server);
      process.pause();
      context.scheduleUndo(duration, process::resume);
    } else {
      if (scheduler.drawBoolean(0.5)) {
        networkFaults.resetPeerConnections(server);
      }
      networkFaults.isolateServer(server, duration);
    }
  }
}
