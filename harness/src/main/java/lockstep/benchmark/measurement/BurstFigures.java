package lockstep.benchmark.measurement;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Measures how much of a rate a cluster still completes while a multiple of it is offered. */
public final class BurstFigures {
  private BurstFigures() {}

  /** Returns the figures by JSON name, from the intervals of {@code series} within the burst. */
  public static Map<String, Number> compute(
      List<IntervalSummary> series, Schedule.Burst burst, double baseRate) {
    Map<String, Number> figures = new LinkedHashMap<>();
    series.stream()
        .filter(
            interval ->
                RunClock.toMicros(interval.startS()) >= burst.startMicros()
                    && RunClock.toMicros(interval.endS()) <= burst.endMicros())
        .mapToDouble(IntervalSummary::throughput)
        .average()
        .ifPresent(
            throughput -> {
              figures.put("burst_throughput", Math.round(throughput));
              figures.put("burst_percent_of_rate", Math.round(1000 * throughput / baseRate) / 10.0);
            });
    return figures;
  }
}
