package lockstep.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Version;
import lockstep.checker.HistoryEvent.WatchNotified;
import lockstep.checker.RecordedOperation.Outcome;

/** Everything that a history shows of one key. */
final class KeyHistory {
  /** A committed operation that read version {@code number} and did not write the key. */
  record Read(long number, RecordedOperation operation) {}

  /** An operation with an unknown or observed outcome that asked for a write of the key. */
  record UnconfirmedWrite(RecordedOperation operation, boolean isCertain) {}

  final long key;

  /** By version number. A version is absent if neither its writer nor a reader reported it. */
  final NavigableMap<Long, RecordedOperation> writers = new TreeMap<>();

  final List<Read> reads = new ArrayList<>();
  final List<WatchNotified> notifications = new ArrayList<>();
  final List<UnconfirmedWrite> unconfirmedWrites = new ArrayList<>();

  /** Whether the key was read after {@link HistoryEvent.Quiesced}. */
  boolean isFinal;

  private KeyHistory(long key) {
    this.key = key;
  }

  /** Groups {@code history} by key, and marks the operations whose writes were observed. */
  static Collection<KeyHistory> groupByKey(History history) {
    Map<Long, KeyHistory> keys = new LinkedHashMap<>();
    for (RecordedOperation operation : history.operations) {
      for (Access access : operation.accesses) {
        Version version = access.version();
        KeyHistory key = keys.computeIfAbsent(version.key(), KeyHistory::new);
        key.addObservation(history, version);
        key.isFinal |= operation.getStartTime() > history.quiescenceTime;
        if (access.isWrite()) {
          key.addWriter(version.number() + 1, operation);
        } else {
          key.reads.add(new Read(version.number(), operation));
        }
      }
      if (operation.outcome == Outcome.UNKNOWN || operation.outcome == Outcome.OBSERVED) {
        for (Effect effect : operation.invocation.effects()) {
          if (effect instanceof Effect.Write write) {
            keys.computeIfAbsent(write.key(), KeyHistory::new)
                .unconfirmedWrites
                .add(new UnconfirmedWrite(operation, write.isCertain()));
          }
        }
      }
    }
    for (WatchNotified notification : history.getEvents(WatchNotified.class)) {
      KeyHistory key = keys.computeIfAbsent(notification.version().key(), KeyHistory::new);
      key.addObservation(history, notification.version());
      key.notifications.add(notification);
    }
    return keys.values();
  }

  long getLastNumber() {
    return writers.isEmpty() ? 0 : writers.lastKey();
  }

  private void addObservation(History history, Version version) {
    if (version.number() == 0 && version.writerId() == 0) {
      return;
    }
    RecordedOperation writer = history.findOperation(version.writerId());
    if (writer == null || version.number() <= 0) {
      throw new ViolationException("exactly-once", "no operation can have written " + version);
    }
    writer.markObserved(version);
    addWriter(version.number(), writer);
  }

  private void addWriter(long number, RecordedOperation writer) {
    RecordedOperation previous = writers.put(number, writer);
    if (previous != null && previous != writer) {
      throw new ViolationException(
          "linearizability",
          "version %d of key %d was written by both %s and %s"
              .formatted(number, key, previous, writer));
    }
  }
}
