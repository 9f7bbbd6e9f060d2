package lockstep.time;

import java.time.Duration;

/** A retry delay that doubles from a minimum to a maximum. Not thread-safe. */
public final class Backoff {
  private final long minNanos;
  private final long maxNanos;
  private long delayNanos;

  public Backoff(Duration minDelay, Duration maxDelay) {
    minNanos = minDelay.toNanos();
    maxNanos = maxDelay.toNanos();
    if (minNanos <= 0 || minNanos > maxNanos) {
      throw new IllegalArgumentException(
          "expected 0 < minDelay (%s) <= maxDelay (%s)".formatted(minDelay, maxDelay));
    }
    delayNanos = minNanos;
  }

  /** Returns {@code minNanos} doubled {@code doublingCount} times, and at most {@code maxNanos}. */
  public static long computeDelayNanos(long minNanos, long maxNanos, int doublingCount) {
    return (long) Math.min(Math.scalb((double) minNanos, doublingCount), (double) maxNanos);
  }

  public long getDelayNanos() {
    return delayNanos;
  }

  public boolean isAtMaximum() {
    return delayNanos == maxNanos;
  }

  public void increaseDelay() {
    delayNanos = computeDelayNanos(delayNanos, maxNanos, 1);
  }

  public void reset() {
    delayNanos = minNanos;
  }
}
