package lockstep.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.KeyHistory.UnconfirmedWrite;
import lockstep.checker.RecordedOperation.Outcome;

/**
 * Checks that each version of a key is accounted for by an operation of its own, and that an
 * operation with one observed effect made all its writes.
 */
final class ExactlyOnceChecker {
  private static final String GUARANTEE = "exactly-once";

  private ExactlyOnceChecker() {}

  static void checkKey(KeyHistory key) {
    Map<RecordedOperation, Long> numbersByWriter = new HashMap<>();
    key.writers.forEach(
        (number, writer) -> {
          Long earlierNumber = numbersByWriter.put(writer, number);
          if (earlierNumber != null) {
            throw new ViolationException(
                GUARANTEE,
                "%s wrote versions %d and %d of key %d"
                    .formatted(writer, earlierNumber, number, key.key));
          }
          if (!canHaveWritten(writer, key.key)) {
            throw new ViolationException(
                GUARANTEE, writer + " made an unexpected write of key " + key.key);
          }
        });

    long possibleWriterCount = 0;
    List<RecordedOperation> certainWriters = new ArrayList<>();
    for (UnconfirmedWrite write : key.unconfirmedWrites) {
      if (!numbersByWriter.containsKey(write.operation())) {
        possibleWriterCount++;
        if (write.isCertain() && write.operation().isApplied()) {
          certainWriters.add(write.operation());
        }
      }
    }
    long unattributedCount = key.getLastNumber() - key.writers.size();
    if (unattributedCount > possibleWriterCount) {
      throw new ViolationException(
          GUARANTEE,
          "key %d has %d versions with no known writer, but only %d writes with an unknown outcome"
              .formatted(key.key, unattributedCount, possibleWriterCount));
    }
    if (key.isFinal && unattributedCount < certainWriters.size()) {
      throw new ViolationException(
          "atomicity",
          "key %d has %d versions with no known writer, but must have been written by each of %s"
              .formatted(key.key, unattributedCount, certainWriters));
    }
  }

  private static boolean canHaveWritten(RecordedOperation operation, long key) {
    if (operation.outcome == Outcome.COMMITTED) {
      for (Access access : operation.accesses) {
        if (access.isWrite() && access.version().key() == key) {
          return true;
        }
      }
      return false;
    }
    return operation.invocation.effects().stream()
        .anyMatch(effect -> effect instanceof Effect.Write write && write.key() == key);
  }
}
