package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.io.IOException;
import java.util.List;
import lockstep.admin.client.ClusterAdmin;
import lockstep.simulation.cluster.CommandProcess;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;

/**
 * Runs production commands under faults, kills some of them, and repeats each until it succeeds.
 */
final class CommandRunner {
  /** A command that is still blocked this long after the faults have ended is started again. */
  private static final long BLOCKED_DURATION = 4 * SECOND;

  interface Command {
    void execute(ClusterAdmin admin) throws IOException;
  }

  private final FaultContext context;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;

  CommandRunner(FaultContext context, SimulatedNetwork network) {
    this.context = context;
    this.scheduler = context.scheduler;
    this.network = network;
  }

  /** Injects {@code faults} for some time. After their end, {@code command} must succeed. */
  void runCommand(String name, List<Runnable> faults, Command command) {
    FaultSchedule schedule = new FaultSchedule(faults);
    schedule.scheduleFault();
    long deadline = schedule.endTime + BLOCKED_DURATION + context.cluster.getProgressTimeout();
    while (true) {
      long now = scheduler.getTime();
      long maxDuration =
          now >= schedule.endTime
              ? context.cluster.getProgressTimeout()
              : scheduler.drawBoolean(0.3)
                  ? scheduler.drawLogUniform(MILLISECOND, SECOND)
                  : schedule.endTime + BLOCKED_DURATION - now;
      scheduler.trace("command:", name, "starts");
      try (ClusterAdmin admin =
          CommandProcess.startAdmin(
              scheduler, network, context.cluster.getAddresses(), maxDuration)) {
        command.execute(admin);
        scheduler.trace("command:", name, "has succeeded");
        // The operator may not have seen the result.
        if (scheduler.drawBoolean(0.8)) {
          schedule.isCancelled = true;
          return;
        }
      } catch (IOException failure) {
        scheduler.trace("command:", name, "has failed:", failure.getMessage());
        if (scheduler.getTime() > deadline) {
          throw new SimulationFailure(
              "progress: "
                  + name
                  + " still fails: "
                  + failure.getMessage()
                  + "; "
                  + context.cluster.waitForStatus("a status", status -> true));
        }
      }
      scheduler.runFor(scheduler.drawLogUniform(5 * MILLISECOND, SECOND));
    }
  }

  private final class FaultSchedule {
    private final List<Runnable> faults;
    private final long endTime =
        scheduler.getTime() + scheduler.drawLogUniform(50 * MILLISECOND, 6 * SECOND);
    private final long maxInterval = scheduler.drawLogUniform(100 * MILLISECOND, 2 * SECOND);
    private boolean isCancelled;

    FaultSchedule(List<Runnable> faults) {
      this.faults = faults;
    }

    void scheduleFault() {
      long delay = scheduler.drawLogUniform(maxInterval / 64, maxInterval);
      scheduler.schedule(Math.min(delay, endTime - scheduler.getTime()), this::injectFault);
    }

    private void injectFault() {
      if (isCancelled) {
        return;
      } else if (scheduler.getTime() >= endTime) {
        context.endAllFaults();
        return;
      }
      scheduleFault();
      context.workload.startBursts();
      if (!faults.isEmpty()) {
        scheduler.drawElement(faults).run();
      }
    }
  }
}
