package lockstep.benchmark.feature;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one {@link Feature}. CPU time and packets are null where they are unknown, or
 * include a neighbour's load.
 */
public record FeatureResult(
    String feature,
    String api,
    int inFlight,
    double throughput,
    double p50Ms,
    double p90Ms,
    double p99Ms,
    double maxMs,
    @Nullable Double clientCpuUsPerOperation,
    @Nullable Double serverCpuUsPerOperation,
    @Nullable Double clientPacketsPerOperation,
    @Nullable Double neighbourThroughput,
    double setUpS) {
  private static final String ROW_FORMAT =
      "%-28s %-8s %6s %9s %8s %8s %8s %8s %9s %9s %7s %11s %7s";

  public static final String HEADER =
      ROW_FORMAT.formatted(
          "FEATURE",
          "API",
          "FLIGHT",
          "OPS/S",
          "P50 ms",
          "P90 ms",
          "P99 ms",
          "MAX ms",
          "CLIENT us",
          "SERVER us",
          "PACKETS",
          "NEIGHBOUR/S",
          "SETUP s");

  public String getLabel() {
    return Feature.formatLabel(feature, api);
  }

  public String formatRow() {
    return ROW_FORMAT.formatted(
        feature,
        api,
        inFlight,
        formatNumber(throughput, 0),
        formatNumber(p50Ms, 2),
        formatNumber(p90Ms, 2),
        formatNumber(p99Ms, 2),
        formatNumber(maxMs, 1),
        formatNumber(clientCpuUsPerOperation, 1),
        formatNumber(serverCpuUsPerOperation, 1),
        formatNumber(clientPacketsPerOperation, 2),
        formatNumber(neighbourThroughput, 0),
        formatNumber(setUpS, 1));
  }

  private static String formatNumber(@Nullable Double number, int decimalCount) {
    return number == null ? "-" : String.format(Locale.ROOT, "%,." + decimalCount + "f", number);
  }
}
