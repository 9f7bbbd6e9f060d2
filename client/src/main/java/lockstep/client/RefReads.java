package lockstep.client;

import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Counts one thread's reads of refs. Encoding a transaction realizes the lazy sequences and delays
 * that it captures. Clojure would realize them inside the transaction, so a read that they make
 * here would silently lack its isolation.
 */
final class RefReads {
  private static final ThreadLocal<RefReads> CURRENT = ThreadLocal.withInitial(RefReads::new);

  private long readCount;
  private @Nullable ObjectName lastName;

  private RefReads() {}

  static RefReads getCurrent() {
    return CURRENT.get();
  }

  void recordRead(ReferenceHandle<?> target) {
    readCount++;
    lastName = target.getObjectName();
  }

  long getReadCount() {
    return readCount;
  }

  /** Throws after the reads, because a delay would cache an exception that interrupted it. */
  void requireNoReadSince(long earlierReadCount) {
    if (readCount != earlierReadCount) {
      throw new LockstepException(
          ErrorType.FUNCTION_REJECTED,
          "a transaction was refused: it captures an unrealized lazy sequence or delay, which read"
              + " ref "
              + lastName
              + " outside the transaction; create it inside ls/dosync, or realize it before with"
              + " doall or force");
    }
  }
}
