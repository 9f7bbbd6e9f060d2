package lockstep.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often a busy event loop polls, like interrupt coalescing on a network card. A loop
 * that wakes for every message spends most of its time in system calls and wake-ups, and makes its
 * peers do the same. journal/wake-ups.md has the measurements.
 */
final class PollPacer {
  /** Polls that may follow each other without a pause, after a time with fewer. */
  private static final int BURST_POLL_COUNT = 4;

  private long intervalNanos = TimeUnit.MICROSECONDS.toNanos(300);
  private long nextPollNanos = System.nanoTime();

  void setInterval(long nanos) {
    intervalNanos = nanos;
  }

  void awaitNextPoll(long nowNanos, boolean isSpinning) {
    long delayNanos = Math.max(nextPollNanos - nowNanos, -BURST_POLL_COUNT * intervalNanos);
    nextPollNanos = nowNanos + delayNanos + intervalNanos;
    if (isSpinning) {
      while (System.nanoTime() - nowNanos < delayNanos) {
        IdleSpinner.spinOnce();
      }
    } else if (delayNanos > 0) {
      LockSupport.parkNanos(delayNanos);
    }
  }
}
