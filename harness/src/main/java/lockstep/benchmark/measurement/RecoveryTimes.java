package lockstep.benchmark.measurement;

import java.util.List;
import java.util.OptionalDouble;

/** Finds how long after a fault the latency of a run is calm again. */
public final class RecoveryTimes {
  private static final double MIN_CALM_P99_MS = 25;
  private static final double MAX_CALM_P99_MS = LatencyRecorder.LATE_MICROS / 1000.0;
  private static final double BASELINE_FACTOR = 2;
  private static final int CALM_INTERVAL_COUNT = 10;

  private final List<IntervalSummary> series;
  private final double calmP99Ms;

  /** The intervals of {@code series} that end by {@code firstFaultS} are the baseline. */
  public RecoveryTimes(List<IntervalSummary> series, double firstFaultS) {
    this.series = series;
    double[] baseline =
        series.stream()
            .filter(interval -> interval.endS() <= firstFaultS)
            .mapToDouble(IntervalSummary::p99Ms)
            .sorted()
            .toArray();
    double medianMs = baseline.length == 0 ? 0 : baseline[baseline.length / 2];
    calmP99Ms = Math.max(MIN_CALM_P99_MS, Math.min(MAX_CALM_P99_MS, BASELINE_FACTOR * medianMs));
  }

  /** Returns the highest p99 of a calm interval. */
  public double getCalmP99Ms() {
    return calmP99Ms;
  }

  /**
   * Returns the time from {@code faultS} until {@link #CALM_INTERVAL_COUNT} consecutive calm
   * intervals have begun and every operation scheduled before them has completed, or empty if the
   * series ends first.
   */
  public OptionalDouble findRecoveryS(double faultS) {
    int calmCount = 0;
    for (int index = 0; index < series.size(); index++) {
      IntervalSummary interval = series.get(index);
      // In a stalled closed loop nothing is scheduled, so only the count shows the stall.
      boolean isCalm = interval.p99Ms() <= calmP99Ms && interval.operationCount() > 0;
      calmCount = isCalm && interval.endS() > faultS ? calmCount + 1 : 0;
      if (calmCount == CALM_INTERVAL_COUNT) {
        double recoveredS =
            series.subList(0, index + 1 - calmCount).stream()
                .mapToDouble(earlier -> earlier.endS() + earlier.maxMs() / 1000)
                .reduce(faultS, Math::max);
        return OptionalDouble.of(Math.round((recoveredS - faultS) * 1000) / 1000.0);
      }
    }
    return OptionalDouble.empty();
  }
}
