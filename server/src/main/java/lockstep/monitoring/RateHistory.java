package lockstep.monitoring;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ToLongFunction;
import lockstep.admin.AdminReply.Counters;
import lockstep.metrics.ActivityCounters;
import lockstep.metrics.LatencyHistogram;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's rates and latencies over the last ten minutes. An interval has a sample only if the
 * same runs of the same nodes reported at both its ends. Used by one thread.
 */
final class RateHistory {
  static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final Duration RETENTION = Duration.ofMinutes(10);

  /** A longer interval, as after a pause of this server, would hide an outage in its average. */
  private static final Duration MAX_INTERVAL = INTERVAL.multipliedBy(3);

  /**
   * Rates are per second and latencies in seconds; a latency is null if nothing was measured.
   *
   * @param syncP99 of this server's WAL only
   */
  record Sample(
      long startMillis,
      long endMillis,
      double requests,
      double reads,
      double deliveries,
      double refusals,
      @Nullable Double commitMedian,
      @Nullable Double commitP99,
      @Nullable Double syncP99) {}

  /** The counters of all live nodes in the order of their ids, or none if any are unknown. */
  record Reading(long epochMillis, List<Counters> nodes, LatencyHistogram.Counts walLatencies) {
    private List<Long> listBootIds() {
      return nodes.stream().map(Counters::bootId).toList();
    }
  }

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private Reading previous = new Reading(0, List.of(), LatencyHistogram.Counts.ZERO);

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  void addReading(Reading reading) {
    if (!reading.nodes.isEmpty()
        && reading.listBootIds().equals(previous.listBootIds())
        && reading.epochMillis > previous.epochMillis
        && reading.epochMillis - previous.epochMillis <= MAX_INTERVAL.toMillis()) {
      samples.add(createSample(reading));
    }
    previous = reading;
    // A sample is in the future after the clock was set back.
    samples.removeIf(
        sample ->
            sample.endMillis > reading.epochMillis
                || sample.endMillis < reading.epochMillis - RETENTION.toMillis());
  }

  private Sample createSample(Reading reading) {
    LatencyHistogram.Counts commits =
        sumCommitLatencies(reading).subtract(sumCommitLatencies(previous));
    return new Sample(
        previous.epochMillis,
        reading.epochMillis,
        sumRates(reading, ActivityCounters.Totals::requestCount),
        sumRates(reading, ActivityCounters.Totals::readCount),
        sumRates(reading, ActivityCounters.Totals::deliveryCount),
        sumRates(reading, ActivityCounters.Totals::refusalCount),
        commits.estimateSeconds(0.5),
        commits.estimateSeconds(0.99),
        reading.walLatencies.subtract(previous.walLatencies).estimateSeconds(0.99));
  }

  /** Uses each node's own clock, so that a late reply does not distort its rate. */
  private double sumRates(Reading reading, ToLongFunction<ActivityCounters.Totals> counter) {
    double rate = 0;
    for (int index = 0; index < reading.nodes.size(); index++) {
      Counters start = previous.nodes.get(index);
      Counters end = reading.nodes.get(index);
      long count = counter.applyAsLong(end.totals()) - counter.applyAsLong(start.totals());
      rate += count * 1e9 / Math.max(1, end.nanos() - start.nanos());
    }
    return rate;
  }

  private static LatencyHistogram.Counts sumCommitLatencies(Reading reading) {
    return reading.nodes.stream()
        .map(node -> node.totals().commitLatencies())
        .reduce(LatencyHistogram.Counts.ZERO, LatencyHistogram.Counts::add);
  }
}
