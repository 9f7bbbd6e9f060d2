package lockstep.client.consumer;

import java.time.Duration;
import lockstep.client.runtime.ShardUnreachableException;
import lockstep.handle.ShortageException;
import org.jspecify.annotations.Nullable;

/**
 * The delay of the values that a consumer gives back because of an outage: a shard is unreachable,
 * or has no room for a write. It is half of the outage so far, so that the rate of retries stays
 * level while such values accumulate. A channel's leader that sees an outage itself waits for its
 * end instead. Thread-safe.
 */
public final class OutageBackoff {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  /** An outage has ended after no refusal for the last delay and this much more. */
  private static final long END_MARGIN_NANOS = Duration.ofSeconds(5).toNanos();

  /** A chain of causes can be cyclic. */
  private static final int MAX_CAUSE_DEPTH = 16;

  private long startNanos;
  private long lastRefusalNanos;

  /** 0 before the first refusal. */
  private long delayNanos;

  static boolean isCausedByOutage(@Nullable Throwable error) {
    for (int depth = 0; error != null && depth < MAX_CAUSE_DEPTH; depth++) {
      if (error instanceof ShardUnreachableException || error instanceof ShortageException) {
        return true;
      }
      error = error.getCause();
    }
    return false;
  }

  /** Returns whether the refusal at {@code nowNanos} is the first of an outage. */
  public synchronized boolean recordRefusal(long nowNanos) {
    boolean isFirst =
        delayNanos == 0 || nowNanos - lastRefusalNanos > delayNanos + END_MARGIN_NANOS;
    if (isFirst) {
      startNanos = nowNanos;
    }
    lastRefusalNanos = nowNanos;
    delayNanos = Math.max(MIN_DELAY_NANOS, Math.min((nowNanos - startNanos) / 2, MAX_DELAY_NANOS));
    return isFirst;
  }

  public synchronized long getDelayMillis() {
    return Duration.ofNanos(delayNanos).toMillis();
  }
}
