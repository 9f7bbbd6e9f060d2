package lockstep.benchmark.measurement;

import java.util.List;

/**
 * The figures of a run, without its warm-up.
 *
 * @param windows one summary per 10 s
 * @param series one summary per 200 ms
 * @param longestGapMs the longest time in which no operation completed
 */
public record Measurements(
    IntervalSummary total,
    List<IntervalSummary> windows,
    List<IntervalSummary> series,
    int longestGapMs) {}
