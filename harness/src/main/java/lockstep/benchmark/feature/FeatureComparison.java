package lockstep.benchmark.feature;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compares two sets of results by row. A row that occurs several times in a set, as in the
 * concatenated output of several runs, has the median of each figure.
 *
 * @param tolerance the fraction of its throughput that a row may lose
 */
public record FeatureComparison(
    List<FeatureResult> baseline, List<FeatureResult> candidate, double tolerance) {
  private static final String ROW_FORMAT = "%-38s %10s %10s %7s %7s %7s %7s %7s  %s";

  /** Returns the labels of the rows that are slower than the tolerance allows, or are missing. */
  public List<String> findRegressions() {
    return listLabels().stream().filter(label -> !describeRegression(label).isEmpty()).toList();
  }

  private String describeRegression(String label) {
    if (findMedian(candidate, label, FeatureResult::throughput) == null) {
      return "MISSING";
    }
    Double ratio = computeRatio(label, FeatureResult::throughput);
    return ratio != null && ratio < 1 - tolerance ? "SLOWER" : "";
  }

  /** Returns a table in which each ratio is the candidate's figure divided by the baseline's. */
  public String formatTable() {
    StringBuilder table = new StringBuilder();
    appendRow(
        table, "ROW", "BASELINE/S", "CANDID./S", "OPS/S", "P50", "P99", "CLIENT", "SERVER", "");
    for (String label : listLabels()) {
      appendRow(
          table,
          label,
          formatNumber("%,.0f", findMedian(baseline, label, FeatureResult::throughput)),
          formatNumber("%,.0f", findMedian(candidate, label, FeatureResult::throughput)),
          formatRatio(label, FeatureResult::throughput),
          formatRatio(label, FeatureResult::p50Ms),
          formatRatio(label, FeatureResult::p99Ms),
          formatRatio(label, FeatureResult::clientCpuUsPerOperation),
          formatRatio(label, FeatureResult::serverCpuUsPerOperation),
          describeRegression(label));
    }
    return table.toString();
  }

  private static void appendRow(StringBuilder table, Object... cells) {
    table.append(ROW_FORMAT.formatted(cells).stripTrailing()).append('\n');
  }

  private Set<String> listLabels() {
    Set<String> labels = new LinkedHashSet<>();
    baseline.forEach(result -> labels.add(result.getLabel()));
    candidate.forEach(result -> labels.add(result.getLabel()));
    return labels;
  }

  private String formatRatio(String label, Function<FeatureResult, @Nullable Double> getFigure) {
    return formatNumber("%.2fx", computeRatio(label, getFigure));
  }

  private @Nullable Double computeRatio(
      String label, Function<FeatureResult, @Nullable Double> getFigure) {
    Double before = findMedian(baseline, label, getFigure);
    Double after = findMedian(candidate, label, getFigure);
    return before == null || after == null || before == 0 ? null : after / before;
  }

  private static @Nullable Double findMedian(
      List<FeatureResult> results,
      String label,
      Function<FeatureResult, @Nullable Double> getFigure) {
    List<Double> figures =
        results.stream()
            .filter(result -> result.getLabel().equals(label))
            .map(getFigure)
            .filter(Objects::nonNull)
            .sorted(Comparator.naturalOrder())
            .toList();
    return figures.isEmpty()
        ? null
        : (figures.get((figures.size() - 1) / 2) + figures.get(figures.size() / 2)) / 2;
  }

  private static String formatNumber(String format, @Nullable Double number) {
    return number == null ? "-" : String.format(Locale.ROOT, format, number);
  }
}
