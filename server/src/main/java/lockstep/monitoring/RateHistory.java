package lockstep.monitoring;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import lockstep.metrics.ActivityCounters;
import lockstep.metrics.LatencyHistogram;
import org.jspecify.annotations.Nullable;

/** A node's rates and latencies over the last ten minutes. Used by one thread. */
final class RateHistory {
  static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_SAMPLES = 300;

  /** Rates are per second and latencies in seconds; a latency is null if nothing was measured. */
  record Sample(
      long epochMillis,
      double requests,
      double reads,
      double deliveries,
      double refusals,
      @Nullable Double commitMedian,
      @Nullable Double commitP99,
      @Nullable Double syncP99) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private @Nullable NodeView previous;
  private long previousNanos;

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  /** {@code view} is null while the node restarts, which resets its counts. */
  void addSample(@Nullable NodeView view, long nowNanos, long epochMillis) {
    if (view != null
        && previous != null
        && previous.status().incarnation() == view.status().incarnation()) {
      double seconds = (nowNanos - previousNanos) / 1e9;
      ActivityCounters.Totals end = view.health().activity();
      ActivityCounters.Totals start = previous.health().activity();
      LatencyHistogram.Counts commits = end.commitLatencies().subtract(start.commitLatencies());
      samples.add(
          new Sample(
              epochMillis,
              (end.requestCount() - start.requestCount()) / seconds,
              (end.readCount() - start.readCount()) / seconds,
              (end.deliveryCount() - start.deliveryCount()) / seconds,
              (end.refusalCount() - start.refusalCount()) / seconds,
              commits.estimateSeconds(0.5),
              commits.estimateSeconds(0.99),
              view.walLatencies().subtract(previous.walLatencies()).estimateSeconds(0.99)));
      if (samples.size() > MAX_SAMPLES) {
        samples.remove();
      }
    }
    previous = view;
    previousNanos = nowNanos;
  }
}
