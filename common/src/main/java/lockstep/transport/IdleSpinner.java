package lockstep.transport;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps an event loop polling while it is busy, or serves few callers that wait for their results.
 * Waking a sleeping thread takes longer than the work of a request. journal/wake-ups.md has the
 * measurements.
 */
final class IdleSpinner {
  static final long MAX_SPIN_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  /** Short idle periods in a row after which the next one is expected to be short too. */
  private static final int MIN_SHORT_PERIOD_COUNT = 32;

  /** Bounds the cores that a process spends on spinning. */
  private static final int MAX_SPINNER_COUNT =
      Runtime.getRuntime().availableProcessors() >= 4
          ? Runtime.getRuntime().availableProcessors() / 2
          : 0;

  private static final Semaphore SPINNERS = new Semaphore(MAX_SPINNER_COUNT);

  /** When a loop that does not pace its polls was last spinning, to within half the limit. */
  private static final AtomicLong UNPACED_SPIN_NANOS = new AtomicLong(System.nanoTime());

  private long idleStartNanos = System.nanoTime();
  private int shortPeriodCount;
  private boolean hasEvent;
  private boolean wasPeriodShort;
  private boolean isSpinning;
  private boolean isClosed;

  static boolean isUnpacedLoopSpinning(long nowNanos) {
    return nowNanos - UNPACED_SPIN_NANOS.get() < MAX_SPIN_NANOS;
  }

  @SuppressWarnings("ThreadPriorityCheck") // Spinning must not delay other threads.
  static void spinOnce() {
    Thread.yield();
  }

  /** Reports the start of some work, which ends the idle period. */
  void countEvent() {
    if (!hasEvent) {
      hasEvent = true;
      wasPeriodShort = System.nanoTime() - idleStartNanos <= MAX_SPIN_NANOS;
    }
  }

  /** Returns whether the next poll must not block. */
  boolean shouldSpin(long nowNanos, TrafficMeter.Pattern pattern) {
    if (hasEvent) {
      hasEvent = false;
      shortPeriodCount =
          wasPeriodShort
              ? Math.min(shortPeriodCount + 1, 4 * MIN_SHORT_PERIOD_COUNT)
              : shortPeriodCount / 2;
      idleStartNanos = nowNanos;
    }
    if (isClosed
        || pattern == TrafficMeter.Pattern.OTHER
        || shortPeriodCount < MIN_SHORT_PERIOD_COUNT
        || nowNanos - idleStartNanos > MAX_SPIN_NANOS) {
      stopSpinning();
    } else if (!isSpinning) {
      isSpinning = SPINNERS.tryAcquire();
    }
    if (isSpinning
        && pattern != TrafficMeter.Pattern.FRAGMENTED
        && nowNanos - UNPACED_SPIN_NANOS.get() > MAX_SPIN_NANOS / 2) {
      UNPACED_SPIN_NANOS.set(nowNanos);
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
