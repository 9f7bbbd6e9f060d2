package lockstep.benchmark;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.report.BenchmarkResult.Event;
import lockstep.benchmark.usage.RunUsageMeter;
import lockstep.benchmark.workload.Workload;
import lockstep.local.LocalCluster;
import org.jspecify.annotations.Nullable;

/** Injects faults and recovers from them at the times that {@link FaultOptions} gives. */
final class FaultInjector {
  private interface Action {
    void run() throws Exception;
  }

  private record Step(long timeMicros, Action action) {}

  private final FaultOptions options;
  private final Workload workload;
  private final RunClock clock;
  private final RunUsageMeter meter;
  private final PrintWriter log;
  private final Iterator<ProcessHandle> unusedWorkers;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::timeMicros));
  private final List<Event> events = new ArrayList<>();
  private final Set<ProcessHandle> frozenWorkers = new HashSet<>();

  /** {@code cluster} is null if the benchmark did not start it. */
  FaultInjector(
      FaultOptions options,
      @Nullable LocalCluster cluster,
      Workload workload,
      RunClock clock,
      RunUsageMeter meter,
      PrintWriter log) {
    this.options = options;
    this.workload = workload;
    this.clock = clock;
    this.meter = meter;
    this.log = log;
    unusedWorkers = workload.getWorkerProcesses().iterator();
    if (cluster != null) {
      addSteps(options.serverKillTimes, () -> killServer(cluster));
      addSteps(options.serverFreezeTimes, () -> freezeServer(cluster));
    }
    addSteps(options.workerKillTimes, this::killWorker);
    addSteps(options.workerFreezeTimes, this::freezeWorker);
    addSteps(options.reconnectTimes, this::closeConnections);
  }

  private void addSteps(List<Double> timesS, Action action) {
    timesS.forEach(timeS -> steps.add(new Step(RunClock.toMicros(timeS), action)));
  }

  /** Runs the steps that are due before {@code endMicros}, each at its time. */
  void run(long endMicros) throws Exception {
    for (Step step = steps.poll();
        step != null && step.timeMicros() < endMicros;
        step = steps.poll()) {
      clock.sleepUntil(step.timeMicros());
      meter.saveCounters();
      step.action().run();
    }
    if (!frozenWorkers.isEmpty()) {
      // A frozen worker cannot drain, so the end of the run would wait for it.
      clock.sleepUntil(endMicros);
      frozenWorkers.forEach(ProcessHandle::destroyForcibly);
    }
  }

  List<Event> getEvents() {
    return events;
  }

  private void killServer(LocalCluster cluster) throws Exception {
    int node = selectServer(cluster);
    addEvent("killed " + describeServer(node));
    cluster.kill(node);
    addRecovery("restarted server " + node, () -> cluster.restart(node));
  }

  private void freezeServer(LocalCluster cluster) throws Exception {
    int node = selectServer(cluster);
    addEvent("froze " + describeServer(node));
    cluster.freeze(node);
    addRecovery("resumed server " + node, () -> cluster.resume(node));
  }

  private int selectServer(LocalCluster cluster) throws Exception {
    return options.targetServer != null
        ? options.targetServer
        : cluster.findLeader(workload.getBusiestObjectName());
  }

  private String describeServer(int node) {
    return "server "
        + node
        + (options.targetServer == null ? ", leader of the busiest object" : "");
  }

  private void killWorker() {
    addEvent("killed a worker process");
    unusedWorkers.next().destroyForcibly();
  }

  private void freezeWorker() throws Exception {
    ProcessHandle worker = unusedWorkers.next();
    addEvent("froze a worker process");
    SystemCommands.sendSignal("STOP", worker.pid());
    frozenWorkers.add(worker);
    addRecovery(
        "resumed a worker process",
        () -> {
          SystemCommands.sendSignal("CONT", worker.pid());
          frozenWorkers.remove(worker);
        });
  }

  private void closeConnections() {
    addEvent("closed all client connections");
    workload.closeConnections();
  }

  private void addRecovery(String description, Action recovery) {
    if (options.recoverAfterS != null) {
      steps.add(
          new Step(
              clock.readMicros() + RunClock.toMicros(options.recoverAfterS),
              () -> {
                addEvent(description);
                recovery.run();
              }));
    }
  }

  private void addEvent(String description) {
    Event event = new Event(Math.round(clock.readMicros() / 1000.0) / 1000.0, description);
    events.add(event);
    log.printf("%.1f s: %s%n", event.timeS(), description);
  }
}
