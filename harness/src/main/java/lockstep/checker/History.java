package lockstep.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.checker.HistoryEvent.Committed;
import lockstep.checker.HistoryEvent.Invoked;
import lockstep.checker.HistoryEvent.NotApplied;
import lockstep.checker.HistoryEvent.Quiesced;
import lockstep.checker.RecordedOperation.Outcome;
import org.jspecify.annotations.Nullable;

/** The events of a history, with each invocation joined to its outcome. */
final class History {
  final List<RecordedOperation> operations = new ArrayList<>();

  /** The time of {@link Quiesced}, or {@link RecordedOperation#NEVER}. */
  final long quiescenceTime;

  private final List<HistoryEvent> events;
  private final Map<Long, RecordedOperation> operationsById = new HashMap<>();

  History(List<HistoryEvent> events) {
    this.events = events;
    for (Invoked invoked : getEvents(Invoked.class)) {
      RecordedOperation operation = new RecordedOperation(operations.size(), invoked);
      if (operationsById.put(invoked.operationId(), operation) != null) {
        throw new IllegalArgumentException("duplicate operation id in " + invoked);
      }
      operations.add(operation);
    }
    for (Committed committed : getEvents(Committed.class)) {
      RecordedOperation operation =
          completeOperation(committed.operationId(), Outcome.COMMITTED, committed.time());
      operation.accesses = committed.accesses();
      operation.refusedValues = committed.refusedValues();
    }
    for (NotApplied notApplied : getEvents(NotApplied.class)) {
      completeOperation(notApplied.operationId(), Outcome.NOT_APPLIED, notApplied.time());
    }
    List<Quiesced> quiesced = getEvents(Quiesced.class);
    quiescenceTime = quiesced.isEmpty() ? RecordedOperation.NEVER : quiesced.get(0).time();
  }

  private RecordedOperation completeOperation(long operationId, Outcome outcome, long time) {
    RecordedOperation operation = operationsById.get(operationId);
    if (operation == null) {
      throw new IllegalArgumentException("operation " + operationId + " has no invocation");
    }
    if (operation.outcome != Outcome.UNKNOWN) {
      throw new ViolationException("exactly-once", operation + " also completed as " + outcome);
    }
    operation.outcome = outcome;
    operation.endTime = time;
    return operation;
  }

  @Nullable RecordedOperation findOperation(long operationId) {
    return operationsById.get(operationId);
  }

  /** Returns a new mutable list of the events of {@code type}. */
  <E extends HistoryEvent> List<E> getEvents(Class<E> type) {
    List<E> selected = new ArrayList<>();
    for (HistoryEvent event : events) {
      if (type.isInstance(event)) {
        selected.add(type.cast(event));
      }
    }
    return selected;
  }
}
