package lockstep.transport;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an event loop polling while it serves one caller that waits for each result. Waking a
 * sleeping thread takes longer than the work of such a request. journal/wake-ups.md has the
 * measurements.
 */
final class IdleSpinner {
  private static final long MAX_SPIN_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  /** Short idle periods in a row after which the next one is expected to be short too. */
  private static final int MIN_SHORT_PERIOD_COUNT = 32;

  /** Bounds the cores that a process spends on spinning. */
  private static final Semaphore SPINNERS =
      new Semaphore(Runtime.getRuntime().availableProcessors() >= 4 ? 2 : 0);

  private long lastEventNanos = System.nanoTime();
  private int shortPeriodCount;
  private boolean hasEvent;
  private boolean isSpinning;
  private boolean isClosed;

  void countEvent() {
    hasEvent = true;
  }

  /** Returns whether the next poll must not block. */
  boolean shouldSpin(long nowNanos, boolean isTrafficSerial) {
    if (hasEvent) {
      hasEvent = false;
      shortPeriodCount =
          nowNanos - lastEventNanos <= MAX_SPIN_NANOS
              ? Math.min(shortPeriodCount + 1, 4 * MIN_SHORT_PERIOD_COUNT)
              : shortPeriodCount / 2;
      lastEventNanos = nowNanos;
    }
    if (isClosed
        || !isTrafficSerial
        || shortPeriodCount < MIN_SHORT_PERIOD_COUNT
        || nowNanos - lastEventNanos > MAX_SPIN_NANOS) {
      stopSpinning();
    } else if (!isSpinning) {
      isSpinning = SPINNERS.tryAcquire();
    }
    return isSpinning;
  }

  void close() {
    isClosed = true;
    stopSpinning();
  }

  private void stopSpinning() {
    if (isSpinning) {
      isSpinning = false;
      SPINNERS.release();
    }
  }
}
