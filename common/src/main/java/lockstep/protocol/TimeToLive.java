package lockstep.protocol;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** For how long an object is kept before its shard deletes it. Zero {@code millis} is no limit. */
public record TimeToLive(long millis) {
  private static final Duration MAX_DURATION = Duration.ofDays(3650);

  public static final TimeToLive UNLIMITED = new TimeToLive(0);

  public TimeToLive {
    if (millis < 0 || millis > MAX_DURATION.toMillis()) {
      throw createRangeError(Duration.ofMillis(millis));
    }
  }

  /** Rounds {@code duration} up to milliseconds. Null is no limit. */
  public static TimeToLive of(@Nullable Duration duration) {
    if (duration == null) {
      return UNLIMITED;
    } else if (duration.isNegative() || duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
      throw createRangeError(duration);
    }
    return new TimeToLive(duration.plusNanos(999_999).toMillis());
  }

  public boolean isLimited() {
    return millis > 0;
  }

  private static IllegalArgumentException createRangeError(Duration duration) {
    return new IllegalArgumentException(
        "a TTL must be from 1 ms to " + MAX_DURATION.toDays() + " days, not " + duration);
  }
}
