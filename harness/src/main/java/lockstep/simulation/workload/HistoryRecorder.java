package lockstep.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent;
import lockstep.checker.SnapshotLossChecker;
import lockstep.simulation.environment.Scheduler;

/** Collects the history of a simulation, and issues its ids. */
final class HistoryRecorder {
  private static final long IDS_PER_GENERATION = 10_000_000;

  final List<HistoryEvent> events = new ArrayList<>();
  final List<SnapshotLossChecker.Loss> snapshotLosses = new ArrayList<>();
  private final Scheduler scheduler;
  private long lastId;

  /** Whether a forced recovery may have lost acknowledged writes, and parts of transactions. */
  boolean allowsLostWrites;

  /** Whether a forced recovery may have lost values of topics, for that or any other reason. */
  boolean allowsTopicGaps;

  /** Whether a forced recovery may have lost the result of a transaction whose session goes on. */
  boolean allowsUnknownOutcomes;

  /**
   * The recorders of one cluster differ in {@code generation}, and so in the ids that they issue.
   */
  HistoryRecorder(Scheduler scheduler, int generation) {
    this.scheduler = scheduler;
    lastId = generation * IDS_PER_GENERATION;
  }

  /** Returns a new id for an operation, a channel value or a watch. */
  long takeId() {
    return ++lastId;
  }

  /** Returns the value that stands for {@code id} on {@code channel}. */
  static long convertToValue(WorkloadProfile.Channel channel, long id) {
    return channel.isTemporary() ? -id : id;
  }

  /** Adds {@code event}, without what concerns a temporary channel. */
  void addEvent(HistoryEvent event) {
    scheduler.trace("history", event);
    if (event instanceof HistoryEvent.Invoked invoked) {
      List<Effect> effects =
          invoked.effects().stream().filter(effect -> !isTemporary(effect)).toList();
      events.add(
          new HistoryEvent.Invoked(
              invoked.operationId(), invoked.clientId(), invoked.time(), effects));
    } else if (!(event instanceof HistoryEvent.Delivered delivered && delivered.channel() < 0)
        && !(event instanceof HistoryEvent.EndOfChannel end && end.channel() < 0)) {
      events.add(event);
    }
  }

  private static boolean isTemporary(Effect effect) {
    return (effect instanceof Effect.Put put && put.value() < 0)
        || (effect instanceof Effect.Ack ack && ack.value() < 0)
        || (effect instanceof Effect.Nack nack && nack.value() < 0)
        || (effect instanceof Effect.CheckHeld check && check.value() < 0)
        || (effect instanceof Effect.Close close && close.channel() < 0);
  }
}
