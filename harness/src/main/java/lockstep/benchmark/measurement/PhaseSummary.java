package lockstep.benchmark.measurement;

import org.HdrHistogram.AbstractHistogram;
import org.jspecify.annotations.Nullable;

/**
 * The durations of one phase of the operations in the measured interval.
 *
 * @param tailMeanMs the mean in the slowest 1% of the operations, or null if it is not measured
 */
public record PhaseSummary(
    String phase,
    double meanMs,
    double p50Ms,
    double p90Ms,
    double p99Ms,
    double maxMs,
    @Nullable Double tailMeanMs) {
  /** The histograms hold microseconds. */
  public static PhaseSummary summarizePhase(
      String phase, AbstractHistogram durations, @Nullable AbstractHistogram tailDurations) {
    return new PhaseSummary(
        phase,
        computeMeanMs(durations),
        durations.getValueAtPercentile(50) / 1000.0,
        durations.getValueAtPercentile(90) / 1000.0,
        durations.getValueAtPercentile(99) / 1000.0,
        durations.getMaxValue() / 1000.0,
        tailDurations == null ? null : computeMeanMs(tailDurations));
  }

  private static double computeMeanMs(AbstractHistogram durations) {
    return Math.round(durations.getMean()) / 1000.0;
  }
}
