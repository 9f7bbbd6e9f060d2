package lockstep.benchmark.measurement;

/**
 * The figures of the interval from {@code startS} to {@code endS}. Latencies are accurate to 1%.
 *
 * @param throughput operations completed per second
 * @param lateCount operations with a latency above {@link LatencyRecorder#LATE_MICROS}
 */
public record IntervalSummary(
    double startS,
    double endS,
    long operationCount,
    double throughput,
    double p50Ms,
    double p90Ms,
    double p99Ms,
    double p999Ms,
    double maxMs,
    long lateCount) {}
