package lockstep.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often a busy event loop polls, like interrupt coalescing on a network card. A loop
 * that wakes for every message spends most of its time in system calls and wake-ups, and makes its
 * peers do the same. A lightly loaded loop, or one whose batches are large anyway, never waits.
 * journal/wake-ups.md has the measurements.
 */
final class PollPacer {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

  /** Polls that may follow each other without a pause, after a time with fewer. */
  private static final int BURST_POLL_COUNT = 4;

  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** 20,000 messages per second, several times what one caller at a time can cause. */
  private static final int BUSY_MESSAGES_PER_WINDOW = 400;

  private long windowStartNanos = System.nanoTime();
  private long nextPollNanos = windowStartNanos;
  private int messageCount;
  private boolean isBusy;

  void countMessage() {
    messageCount++;
  }

  void awaitNextPoll() {
    long nowNanos = System.nanoTime();
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= RATE_WINDOW_NANOS) {
      isBusy = messageCount * RATE_WINDOW_NANOS >= BUSY_MESSAGES_PER_WINDOW * windowNanos;
      windowStartNanos = nowNanos;
      messageCount = 0;
    }
    if (!isBusy) {
      nextPollNanos = nowNanos;
      return;
    }
    long delayNanos = Math.max(nextPollNanos - nowNanos, -BURST_POLL_COUNT * POLL_INTERVAL_NANOS);
    nextPollNanos = nowNanos + delayNanos + POLL_INTERVAL_NANOS;
    if (delayNanos > 0) {
      LockSupport.parkNanos(delayNanos);
    }
  }
}
