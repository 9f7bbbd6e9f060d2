package lockstep.metrics;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts durations in buckets whose bounds double. One thread records; any thread reads. */
public final class LatencyHistogram {
  /** The last bucket has no upper bound. */
  public static final int BUCKET_COUNT = 19;

  private static final long FIRST_BOUND_NANOS = 62_500;

  /** The counts, followed by the sum of the durations. */
  private final AtomicLongArray cells = new AtomicLongArray(BUCKET_COUNT + 1);

  /** The state of a histogram, or the sum or difference of two. */
  public record Counts(List<Long> buckets, long sumNanos) {
    public static final Counts ZERO = new Counts(Collections.nCopies(BUCKET_COUNT, 0L), 0);

    public Counts add(Counts other) {
      return combine(other, 1);
    }

    public Counts subtract(Counts other) {
      return combine(other, -1);
    }

    private Counts combine(Counts other, int sign) {
      return new Counts(
          IntStream.range(0, BUCKET_COUNT)
              .mapToObj(bucket -> buckets.get(bucket) + sign * other.buckets.get(bucket))
              .toList(),
          sumNanos + sign * other.sumNanos);
    }

    /** Returns the quantile, interpolated within its bucket, or null if nothing was recorded. */
    public @Nullable Double estimateSeconds(double quantile) {
      double rank = quantile * buckets.stream().mapToLong(Long::longValue).sum();
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        long count = buckets.get(bucket);
        if (count > 0 && rank <= (double) count) {
          double lower = bucket == 0 ? 0 : getUpperBoundSeconds(bucket - 1);
          return bucket == BUCKET_COUNT - 1
              ? lower
              : lower + (getUpperBoundSeconds(bucket) - lower) * rank / count;
        }
        rank -= (double) count;
      }
      return null;
    }
  }

  public static double getUpperBoundSeconds(int bucket) {
    return bucket == BUCKET_COUNT - 1
        ? Double.POSITIVE_INFINITY
        : (FIRST_BOUND_NANOS << bucket) / 1e9;
  }

  public void record(long nanos) {
    long multiple = Math.max(0, nanos - 1) / FIRST_BOUND_NANOS;
    int bucket = Math.min(BUCKET_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(multiple));
    cells.setRelease(bucket, cells.getPlain(bucket) + 1);
    cells.setRelease(BUCKET_COUNT, cells.getPlain(BUCKET_COUNT) + nanos);
  }

  public Counts getCounts() {
    return new Counts(
        IntStream.range(0, BUCKET_COUNT).mapToObj(cells::get).toList(), cells.get(BUCKET_COUNT));
  }
}
