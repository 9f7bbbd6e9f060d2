package lockstep.benchmark;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Schedule;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Workload;
import lockstep.local.LocalCluster;
import org.jspecify.annotations.Nullable;

/** Injects faults and recovers from them at the times that {@link FaultOptions} gives. */
final class TimedFaultInjector {
  private final FaultOptions options;
  private final Workload workload;
  private final FaultTimeline timeline;
  private final @Nullable ServerFaults serverFaults;
  private final Iterator<ProcessHandle> unusedWorkers;
  private final Set<ProcessHandle> frozenWorkers = new HashSet<>();

  /** {@code cluster} is null if the benchmark did not start it. */
  TimedFaultInjector(
      FaultOptions options,
      @Nullable LocalCluster cluster,
      Workload workload,
      FaultTimeline timeline) {
    this.options = options;
    this.workload = workload;
    this.timeline = timeline;
    unusedWorkers = workload.getWorkerProcesses().iterator();
    serverFaults = cluster == null ? null : new ServerFaults(options, cluster, workload, timeline);
  }

  /** Injects the faults that are due in the measured interval of {@code load}. */
  void run(LoadSettings load) throws Exception {
    timeline.scheduleAt(options.workerKillTimes, this::killWorker);
    timeline.scheduleAt(options.workerFreezeTimes, this::freezeWorker);
    timeline.scheduleAt(options.reconnectTimes, this::closeConnections);
    Schedule.Burst burst = load.burst();
    if (burst != null) {
      scheduleEvent(burst.startMicros(), "multiplied the rate by " + burst.factor());
      scheduleEvent(burst.endMicros(), "restored the rate");
    }
    try (ServerFaults servers = serverFaults) {
      if (servers != null) {
        servers.scheduleFaults();
      }
      timeline.run(load.durationMicros());
      timeline.getClock().sleepUntil(load.durationMicros());
    }
    // A frozen worker cannot drain, so the end of the run would wait for it.
    frozenWorkers.forEach(ProcessHandle::destroyForcibly);
  }

  private void scheduleEvent(long timeMicros, String description) {
    timeline.scheduleAt(
        List.of(RunClock.toSeconds(timeMicros)), () -> timeline.addEvent(description));
  }

  /** Returns the faults' own figures by JSON name. */
  Map<String, Number> getFigures() {
    return serverFaults == null ? Map.of() : serverFaults.getFigures();
  }

  private void killWorker() {
    timeline.addFaultEvent("killed a worker process");
    unusedWorkers.next().destroyForcibly();
  }

  private void freezeWorker() throws Exception {
    ProcessHandle worker = unusedWorkers.next();
    timeline.addFaultEvent("froze a worker process");
    SystemCommands.sendSignal("STOP", worker.pid());
    frozenWorkers.add(worker);
    if (options.recoverAfterS != null) {
      timeline.scheduleAfter(
          options.recoverAfterS,
          () -> {
            timeline.addEvent("resumed a worker process");
            SystemCommands.sendSignal("CONT", worker.pid());
            frozenWorkers.remove(worker);
          });
    }
  }

  private void closeConnections() {
    timeline.addFaultEvent("closed all client connections");
    workload.closeConnections();
  }
}
