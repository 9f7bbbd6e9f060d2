package lockstep.node;

import java.util.concurrent.TimeUnit;
import lockstep.metrics.LatencyHistogram;

/** Follows the median commit latency of one loop slowly enough to ignore a pause. */
final class CommitLatencyEstimator {
  private static final long MIN_LATENCY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final LatencyHistogram commitLatencies;
  private LatencyHistogram.Counts previousCounts = LatencyHistogram.Counts.ZERO;
  private long latencyNanos = MIN_LATENCY_NANOS;

  CommitLatencyEstimator(LatencyHistogram commitLatencies) {
    this.commitLatencies = commitLatencies;
  }

  long getLatencyNanos() {
    return latencyNanos;
  }

  /** Moves the estimate by up to a quarter toward the median since the last tick. */
  void handleTick() {
    LatencyHistogram.Counts counts = commitLatencies.getCounts();
    Double medianSeconds = counts.subtract(previousCounts).estimateSeconds(0.5);
    previousCounts = counts;
    if (medianSeconds != null) {
      long medianNanos = Math.max(MIN_LATENCY_NANOS, (long) (medianSeconds * 1e9));
      latencyNanos += (Math.min(medianNanos, 2 * latencyNanos) - latencyNanos) / 4;
    }
  }
}
