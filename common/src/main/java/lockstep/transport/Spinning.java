package lockstep.transport;

import java.util.concurrent.TimeUnit;

/**
 * Lets the threads on the path of a single caller poll instead of sleeping, since waking a thread
 * takes longer than the work of a request. journal/data-path.md has the measurements. Thread-safe.
 */
final class Spinning {
  /** How long a request lasts, and how long after its last work a thread obeys it. */
  private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A caller's path has three threads in a server, and others need a core too. */
  private static final boolean HAS_ENOUGH_CORES = Runtime.getRuntime().availableProcessors() >= 4;

  private static volatile long deadlineNanos = System.nanoTime();

  private Spinning() {}

  static void request() {
    long newDeadlineNanos = System.nanoTime() + DURATION_NANOS;
    if (HAS_ENOUGH_CORES && newDeadlineNanos - deadlineNanos > DURATION_NANOS / 4) {
      deadlineNanos = newDeadlineNanos;
    }
  }

  /** Yields and returns true if a thread that has been idle since {@code idleNanos} should poll. */
  @SuppressWarnings("ThreadPriorityCheck") // Spinning must not delay other threads.
  static boolean trySpin(long idleNanos) {
    long nowNanos = System.nanoTime();
    if (nowNanos - deadlineNanos >= 0 || nowNanos - idleNanos >= DURATION_NANOS) {
      return false;
    }
    Thread.yield();
    return true;
  }
}
