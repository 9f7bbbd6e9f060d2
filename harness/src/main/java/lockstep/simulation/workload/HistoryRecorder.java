package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import lockstep.checker.HistoryEvent;
import lockstep.simulation.environment.Scheduler;

/** Collects the history of a simulation, and issues its ids. */
final class HistoryRecorder {
  final List<HistoryEvent> events = new ArrayList<>();
  private final Scheduler scheduler;
  private long lastId;

  HistoryRecorder(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns a new id for an operation, a channel value or a watch. */
  long takeId() {
    return ++lastId;
  }

  void addEvent(HistoryEvent event) {
    scheduler.trace("history", event);
    events.add(event);
  }
}
