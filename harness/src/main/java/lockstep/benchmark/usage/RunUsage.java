package lockstep.benchmark.usage;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The resources that servers and clients used in an interval of {@code durationMicros}.
 *
 * @param stealPercent of the machine with the most steal time, or null if unknown
 */
public record RunUsage(
    Usage servers, Usage clients, long durationMicros, @Nullable Double stealPercent) {
  private static final String ROW_FORMAT = "%-22s %12s %12s %12s\n";

  /** Adds the usage of another machine in the same interval. */
  public RunUsage add(RunUsage other) {
    return new RunUsage(
        servers.add(other.servers),
        clients.add(other.clients),
        durationMicros,
        Stream.of(stealPercent, other.stealPercent)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(null));
  }

  /** Returns the known figures by JSON name. */
  public Map<String, Number> computeFigures(long operationCount) {
    Map<String, Number> figures = new LinkedHashMap<>();
    addFigures(figures, "server_", servers, operationCount);
    addFigures(figures, "client_", clients, operationCount);
    addFigures(figures, "total_", computeTotal(), operationCount);
    if (stealPercent != null) {
      figures.put("steal_percent", roundToHundredth(stealPercent));
    }
    return figures;
  }

  private Usage computeTotal() {
    return servers.amounts().isEmpty() || clients.amounts().isEmpty()
        ? Usage.UNKNOWN
        : servers.add(clients);
  }

  private void addFigures(
      Map<String, Number> figures, String prefix, Usage usage, long operationCount) {
    for (Resource resource : Resource.values()) {
      Long amount = usage.amounts().get(resource);
      if (amount != null && resource == Resource.CPU_US) {
        figures.put(prefix + "busy_cores", roundToHundredth((double) amount / durationMicros));
      }
      if (amount != null && operationCount > 0) {
        figures.put(
            prefix + getFigureName(resource), roundToHundredth((double) amount / operationCount));
      }
    }
  }

  private static String getFigureName(Resource resource) {
    return resource.getJsonName() + "_per_operation";
  }

  static double roundToHundredth(double value) {
    return Math.round(value * 100) / 100.0;
  }

  /** Returns the figures as lines of text. */
  public String formatTable(long operationCount) {
    Map<String, Number> figures = computeFigures(operationCount);
    StringBuilder table =
        new StringBuilder(ROW_FORMAT.formatted("per operation", "servers", "clients", "total"));
    for (Resource resource : Resource.values()) {
      table.append(
          formatRow(resource.getJsonName().replace('_', ' '), getFigureName(resource), figures));
    }
    table.append(formatRow("busy cores", "busy_cores", figures));
    return table
        .append(ROW_FORMAT.formatted("steal, % of CPU time", "", "", formatNumber(stealPercent)))
        .toString();
  }

  private static String formatRow(String label, String figureName, Map<String, Number> figures) {
    return ROW_FORMAT.formatted(
        label,
        formatNumber(figures.get("server_" + figureName)),
        formatNumber(figures.get("client_" + figureName)),
        formatNumber(figures.get("total_" + figureName)));
  }

  private static String formatNumber(@Nullable Number number) {
    return number == null ? "-" : String.format(Locale.ROOT, "%,.2f", number.doubleValue());
  }
}
