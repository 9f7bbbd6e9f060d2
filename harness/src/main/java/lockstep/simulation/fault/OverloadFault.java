package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;

/** Makes the clients send more than the servers can commit, which only small limits allow. */
final class OverloadFault {
  private static final long MAX_DURATION = 3 * SECOND / 2;

  private OverloadFault() {}

  /** Starts a few bursts of large values. In half of the cases, all disks are slow meanwhile. */
  static void startOverload(FaultContext context) {
    Scheduler scheduler = context.scheduler;
    long duration = scheduler.drawLogUniform(MAX_DURATION / 4, MAX_DURATION);
    long delay =
        scheduler.drawBoolean(0.5)
            ? scheduler.drawLogUniform(5 * MILLISECOND, 40 * MILLISECOND)
            : 0;
    context.recordServerFault(duration, "overload with a disk delay in ms", delay / MILLISECOND);
    for (SimulatedServer server : context.cluster.getServers()) {
      server.getDisk().setFixedDelay(delay);
      context.scheduleUndo(duration, () -> server.getDisk().setFixedDelay(0));
    }
    for (int count = scheduler.getRandom().nextInt(1, 4); count > 0; count--) {
      scheduler.schedule(
          scheduler.getRandom().nextLong(duration / 4), context.workload::startBulkBurst);
    }
  }
}
