package lockstep.client.consumer;

import java.time.Duration;
import java.util.function.Predicate;
import lockstep.client.runtime.ShardUnreachableException;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.ShortageException;
import org.jspecify.annotations.Nullable;

/**
 * The delay of the values that a consumer gives back because of an outage: a shard is unreachable
 * or overloaded, or a channel, a server, a quota or the client has no room. It is half of the
 * outage so far, so that the rate of retries stays level while such values accumulate. A channel's
 * leader that sees an outage itself waits for its end instead. Thread-safe.
 */
public final class OutageBackoff {
  static final Duration MIN_DELAY = Duration.ofMillis(500);

  private static final long MIN_DELAY_NANOS = MIN_DELAY.toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  /** An outage has ended after no refusal for the last delay and this much more. */
  private static final long END_MARGIN_NANOS = Duration.ofSeconds(5).toNanos();

  /** A chain of causes can be cyclic. */
  private static final int MAX_CAUSE_DEPTH = 16;

  private long startNanos;
  private long lastRefusalNanos;

  /** 0 before the first refusal. */
  private long delayNanos;

  /** Returns whether {@code error} says nothing about the value, so that it uses no attempt. */
  static boolean isCausedByOutage(Throwable error) {
    return hasCause(
        error,
        cause ->
            cause instanceof ShortageException
                || cause.getType() == ErrorType.UNAVAILABLE
                || cause.getType() == ErrorType.OUTCOME_UNKNOWN);
  }

  static boolean isOutcomeUnknown(Throwable error) {
    return hasCause(error, cause -> cause.getType() == ErrorType.OUTCOME_UNKNOWN);
  }

  /** Returns whether an attempt of {@code durationNanos} waited for the outage of {@code error}. */
  static boolean isTimeout(Throwable error, long durationNanos) {
    return durationNanos >= MIN_DELAY_NANOS
        && !hasCause(
            error,
            cause ->
                cause instanceof ShardUnreachableException || cause instanceof ShortageException);
  }

  private static boolean hasCause(@Nullable Throwable error, Predicate<LockstepException> filter) {
    for (int depth = 0; error != null && depth < MAX_CAUSE_DEPTH; depth++) {
      if (error instanceof LockstepException cause && filter.test(cause)) {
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
