package lockstep.client;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import lockstep.protocol.ObjectName;

/**
 * Keeps the unfinished calls of one thread on one object in order when a server requests a class.
 * Thread-safe.
 *
 * <p>Calls are pipelined until one is refused for a class. Then new calls are held, and once the
 * sent ones are answered, the refused and the new ones are sent in order. A refused call fails
 * instead if a later one has taken effect.
 */
final class CallSequence {
  /** The sequences of one client that have unfinished calls. */
  static final class Table {
    private final Map<Key, CallSequence> sequences = new ConcurrentHashMap<>();
    private final Executor executor;

    /** {@code executor} encodes and sends the held calls. */
    Table(Executor executor) {
      this.executor = executor;
    }

    /** Sends {@code call} after the unfinished calls of this thread on {@code name}. */
    void submitCall(ObjectName name, ObjectCall call, boolean isBlocking) {
      Key key = new Key(Thread.currentThread().getId(), name);
      CallSequence sequence = sequences.get(key);
      if (sequence != null && sequence.trySubmit(call)) {
        return;
      }
      if (isBlocking) {
        // No call of this thread can follow it.
        call.send();
      } else {
        sequence = new CallSequence(this, key);
        sequences.put(key, sequence);
        sequence.trySubmit(call);
      }
    }
  }

  private record Key(long threadId, ObjectName name) {}

  private final Table table;
  private final Key key;
  private final TreeMap<Long, ObjectCall> heldCalls = new TreeMap<>();
  private long lastIndex;
  private long lastEffectiveIndex;

  /** The calls that are sent and unanswered, plus one while {@link #sendHeldCalls} is due. */
  private int activeCount;

  /** Whether {@link #sendHeldCalls} is due or running. */
  private boolean isResending;

  /** Whether a call was refused since {@link #activeCount} was last 0. */
  private boolean hasRefusal;

  private boolean isFinished;

  private CallSequence(Table table, Key key) {
    this.table = table;
    this.key = key;
  }

  /** Returns false if this sequence has finished. */
  private boolean trySubmit(ObjectCall call) {
    synchronized (this) {
      if (isFinished) {
        return false;
      }
      call.joinSequence(this, ++lastIndex);
      if (hasRefusal || isResending) {
        if (call.tryReserveMemory()) {
          heldCalls.put(lastIndex, call);
        }
        return true;
      }
      activeCount++;
    }
    call.send();
    return true;
  }

  /** Runs {@code action} while no call can be submitted. */
  synchronized void runExclusively(Runnable action) {
    action.run();
  }

  /** Records that the call at {@code index} needs a class, and had no effect. */
  synchronized void holdRefusedCall(long index, ObjectCall call) {
    heldCalls.put(index, call);
    hasRefusal = true;
    decrementActiveCount();
  }

  /** Records the outcome of the call at {@code index}. */
  synchronized void finishCall(long index, boolean mayHaveEffect) {
    if (mayHaveEffect) {
      lastEffectiveIndex = Math.max(lastEffectiveIndex, index);
    }
    decrementActiveCount();
  }

  private void decrementActiveCount() {
    if (--activeCount > 0) {
      return;
    }
    hasRefusal = false;
    if (heldCalls.isEmpty()) {
      isFinished = true;
      table.sequences.remove(key, this);
    } else {
      activeCount++;
      isResending = true;
      table.executor.execute(this::sendHeldCalls);
    }
  }

  private void sendHeldCalls() {
    while (true) {
      Map.Entry<Long, ObjectCall> next;
      boolean isOvertaken;
      synchronized (this) {
        next = hasRefusal ? null : heldCalls.pollFirstEntry();
        if (next == null) {
          isResending = false;
          decrementActiveCount();
          return;
        }
        activeCount++;
        isOvertaken = next.getKey() < lastEffectiveIndex;
      }
      next.getValue().resume(isOvertaken);
    }
  }
}
