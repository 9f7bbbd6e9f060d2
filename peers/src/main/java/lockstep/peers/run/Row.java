package lockstep.peers.run;

import java.util.List;
import java.util.Locale;

/** One comparison: a workload, and the figure on which the systems are compared. */
public enum Row {
  HOT_COUNTER(Metric.THROUGHPUT, 1024, "hot-counter"),
  ZIPF(Metric.THROUGHPUT, 1024, "zipf"),
  LATENCY(Metric.MEDIAN_LATENCY, 1, "hot-counter"),
  CHANNEL(Metric.THROUGHPUT, 1024, "channel"),
  TOPIC(Metric.THROUGHPUT, 8192, "topic"),
  FAILOVER(Metric.LONGEST_GAP, 64, "hot-counter", "--kill-server-at", "" + Row.FAULT_TIME_S),
  FREEZE(Metric.LONGEST_GAP, 64, "hot-counter", "--freeze-server-at", "" + Row.FAULT_TIME_S),
  DISPATCH(Metric.THROUGHPUT, 4096, "dispatch"),
  HUB(Metric.THROUGHPUT, 1024, "transfer", "--pattern", "hub");

  /** Seconds into the measured interval of a row that {@link #hasFault}. */
  public static final int FAULT_TIME_S = 1;

  /** A figure in the JSON of a run. */
  public enum Metric {
    THROUGHPUT("throughput", "ops/s", "%.0f"),
    MEDIAN_LATENCY("p50_ms", "p50 ms", "%.2f"),
    LONGEST_GAP("longest_gap_ms", "gap ms", "%.0f");

    private final String jsonField;
    private final String unit;
    private final String format;

    Metric(String jsonField, String unit, String format) {
      this.jsonField = jsonField;
      this.unit = unit;
      this.format = format;
    }

    public String getJsonField() {
      return jsonField;
    }

    public String getUnit() {
      return unit;
    }

    public String formatValue(double value) {
      return String.format(Locale.ROOT, format, value);
    }

    /** Returns a ratio that is above 1 if Lockstep is better. */
    public double computeRatio(double lockstepValue, double peerValue) {
      return this == THROUGHPUT ? lockstepValue / peerValue : peerValue / lockstepValue;
    }
  }

  private final Metric metric;
  private final int inFlightCount;

  @SuppressWarnings("ImmutableEnumChecker") // From List.of.
  private final List<String> benchArguments;

  Row(Metric metric, int inFlightCount, String... benchArguments) {
    this.metric = metric;
    this.inFlightCount = inFlightCount;
    this.benchArguments = List.of(benchArguments);
  }

  public Metric getMetric() {
    return metric;
  }

  public boolean hasFault() {
    return metric == Metric.LONGEST_GAP;
  }

  public int getInFlightCount() {
    return inFlightCount;
  }

  /** Returns the arguments of {@code lockstep bench} that select the workload. */
  public List<String> getBenchArguments() {
    return benchArguments;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
