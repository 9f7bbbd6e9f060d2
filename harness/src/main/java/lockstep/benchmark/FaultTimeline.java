package lockstep.benchmark;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.report.BenchmarkResult.Event;
import lockstep.benchmark.usage.RunUsageMeter;

/** Runs the steps of a run's faults on one thread, each at its time, and records their events. */
final class FaultTimeline {
  /** One step. It may schedule further ones. */
  interface Action {
    void run() throws Exception;
  }

  private record Step(long timeMicros, Action action) {}

  private final RunClock clock;
  private final RunUsageMeter meter;
  private final PrintWriter log;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::timeMicros));
  private final List<Event> events = new ArrayList<>();

  FaultTimeline(RunClock clock, RunUsageMeter meter, PrintWriter log) {
    this.clock = clock;
    this.meter = meter;
    this.log = log;
  }

  RunClock getClock() {
    return clock;
  }

  void scheduleAt(List<Double> timesS, Action action) {
    timesS.forEach(timeS -> steps.add(new Step(RunClock.toMicros(timeS), action)));
  }

  void scheduleAfter(double delayS, Action action) {
    steps.add(new Step(clock.readMicros() + RunClock.toMicros(delayS), action));
  }

  /** Runs the steps that are due before {@code endMicros}. */
  void run(long endMicros) throws Exception {
    for (Step step = steps.poll();
        step != null && step.timeMicros() < endMicros;
        step = steps.poll()) {
      clock.sleepUntil(step.timeMicros());
      step.action().run();
    }
  }

  /** Records an event that may end processes or sockets, which must follow this call. */
  void addFaultEvent(String description) {
    meter.saveCounters();
    addEvent(description);
  }

  void addEvent(String description) {
    Event event = new Event(Math.round(clock.readMicros() / 1000.0) / 1000.0, description);
    events.add(event);
    log.printf("%.1f s: %s%n", event.timeS(), description);
  }

  List<Event> getEvents() {
    return events;
  }
}
