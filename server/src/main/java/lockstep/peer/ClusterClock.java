package lockstep.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time since 1970 for topics, which one wrong wall clock does not change. It is this node's
 * wall clock, unless the median of the live nodes' clocks contradicts that.
 *
 * <p>With fewer than two peers, the <i>anchor</i> counts as a further clock: the last undisputed
 * time, advanced by the monotonic clock. If two clocks tie, new values get the later time and
 * expiry uses the earlier one, so that no value is hidden or deleted early.
 *
 * <p>The control loop updates it, and any thread reads it.
 */
public final class ClusterClock {
  private static final long TOLERANCE_MILLIS = 1000;

  /** After this time, a node without a peer accepts that its wall clock was set. */
  private static final long MAX_ANCHOR_AGE_NANOS = Duration.ofHours(1).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);

  /**
   * Another clock showed {@code millis} at most {@code delayMillis} before this node's clocks
   * showed {@code wallMillis} and {@code nanos}.
   */
  public record Sample(long millis, long delayMillis, long wallMillis, long nanos) {
    private long getElapsedMillis(long nowNanos) {
      return NANOSECONDS.toMillis(Math.max(0, nowNanos - nanos));
    }

    /** Holds even if one of this node's two clocks has jumped. */
    long getLowerBound(long nowWallMillis, long nowNanos) {
      return millis + Math.max(0, Math.min(nowWallMillis - wallMillis, getElapsedMillis(nowNanos)));
    }

    /** Holds even if this node's monotonic clock runs at half its rate. */
    long getUpperBound(long nowNanos) {
      return millis + 2 * (delayMillis + getElapsedMillis(nowNanos)) + TOLERANCE_MILLIS;
    }

    /** Errs late, because a seek skips a value whose time is too early. */
    long estimateTime(long nowNanos) {
      return millis + delayMillis + getElapsedMillis(nowNanos);
    }

    boolean agreesWith(long nowWallMillis, long nowNanos) {
      return Math.abs(nowWallMillis - estimateTime(nowNanos)) <= delayMillis + TOLERANCE_MILLIS;
    }
  }

  /**
   * The wall clock is the median unless it is below {@code lower} or above {@code upper}. Then
   * {@code substitute} has the time. Above {@code upper}, that sample is the median, and the time
   * is at least its lower bound: its own estimate is late by the delay of its message.
   */
  private record Bounds(
      @Nullable Sample lower,
      @Nullable Sample upper,
      @Nullable Sample substitute,
      long expiryMillis) {}

  private volatile Bounds bounds = new Bounds(null, null, null, 0);
  private @Nullable Sample anchor;

  /** Whether a peer has agreed with {@link #anchor}. */
  private boolean isAnchorConfirmed;

  private boolean isWallClockWrong;

  /** Returns the time for new values, given this node's wall clock and monotonic clock. */
  public long getTimeMillis(long wallMillis, long nowNanos) {
    Bounds current = bounds;
    if (current.lower != null && wallMillis < current.lower.getLowerBound(wallMillis, nowNanos)) {
      return requireNonNull(current.substitute).estimateTime(nowNanos);
    } else if (current.upper != null && wallMillis > current.upper.getUpperBound(nowNanos)) {
      return Math.max(
          requireNonNull(current.substitute).estimateTime(nowNanos),
          current.upper.getLowerBound(wallMillis, nowNanos));
    }
    return wallMillis;
  }

  /** Returns a time that most clocks have reached, by which retention ends. */
  public long getExpiryMillis() {
    return bounds.expiryMillis;
  }

  /**
   * Takes in the last sample of each live peer that has sent one.
   *
   * @param isOnlyNode whether the cluster has no other node
   */
  public void update(
      Collection<Sample> peerSamples, boolean isOnlyNode, long wallMillis, long nowNanos) {
    List<Sample> samples = new ArrayList<>(peerSamples);
    if (samples.size() < 2) {
      updateAnchor(samples.isEmpty() ? null : samples.get(0), wallMillis, nowNanos);
      if (anchor != null && (samples.isEmpty() || isAnchorConfirmed)) {
        samples.add(new Sample(anchor.estimateTime(nowNanos), 0, wallMillis, nowNanos));
      }
    }
    ToLongFunction<Sample> getLowerBound = sample -> sample.getLowerBound(wallMillis, nowNanos);
    long[] reachedMillis =
        LongStream.concat(samples.stream().mapToLong(getLowerBound), LongStream.of(wallMillis))
            .sorted()
            .toArray();
    long expiryMillis = reachedMillis[(reachedMillis.length - 1) / 2];
    if (peerSamples.isEmpty() && !isOnlyNode) {
      // Peers of version 4 send no samples, and give values the times of their own wall clocks.
      samples.clear();
    }
    int medianIndex = (samples.size() + 1) / 2;
    bounds =
        new Bounds(
            selectSample(samples, medianIndex - 1, getLowerBound),
            selectSample(samples, medianIndex, sample -> sample.getUpperBound(nowNanos)),
            selectSample(samples, medianIndex - 1, sample -> sample.estimateTime(nowNanos)),
            expiryMillis);
    long timeMillis = getTimeMillis(wallMillis, nowNanos);
    if (peerSamples.size() >= 2) {
      anchor = new Sample(timeMillis, 0, wallMillis, nowNanos);
      isAnchorConfirmed = true;
    }
    logError(wallMillis - timeMillis);
  }

  private void updateAnchor(@Nullable Sample peerSample, long wallMillis, long nowNanos) {
    Sample witness = peerSample != null ? peerSample : anchor;
    if (witness == null
        || witness.agreesWith(wallMillis, nowNanos)
        || (peerSample == null && nowNanos - witness.nanos() > MAX_ANCHOR_AGE_NANOS)) {
      anchor = new Sample(wallMillis, 0, wallMillis, nowNanos);
      isAnchorConfirmed = peerSample != null;
    }
  }

  private static @Nullable Sample selectSample(
      List<Sample> samples, int index, ToLongFunction<Sample> getMillis) {
    samples.sort(Comparator.comparingLong(getMillis));
    return index >= 0 && index < samples.size() ? samples.get(index) : null;
  }

  private void logError(long errorMillis) {
    boolean isWrong = Math.abs(errorMillis) > (isWallClockWrong ? 0 : TOLERANCE_MILLIS);
    if (isWrong && !isWallClockWrong) {
      LOGGER.warn(
          "the wall clock of this node differs by {} ms from the cluster's time, which topics use instead",
          errorMillis);
    }
    isWallClockWrong = isWrong;
  }
}
