package lockstep.peers;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.peers.run.Row;

/** The figures of every run, and Lockstep's ratio to each peer in every round. */
final class Summary {
  static final String LOCKSTEP = "lockstep";

  /** The row's figure, and the CPU time per operation. */
  record Run(double figure, double serverCpuMicros, double clientCpuMicros) {
    String formatCpu() {
      return String.format(Locale.ROOT, "%.1f+%.1f", serverCpuMicros, clientCpuMicros);
    }
  }

  /** By row, system and round. A run that failed, or failed its audit, is empty. */
  private final Map<Row, Map<String, List<Optional<Run>>>> runsByRow = new LinkedHashMap<>();

  void addRun(Row row, String system, Optional<Run> run) {
    runsByRow
        .computeIfAbsent(row, unused -> new LinkedHashMap<>())
        .computeIfAbsent(system, unused -> new ArrayList<>())
        .add(run);
  }

  String format() {
    StringBuilder text =
        new StringBuilder(
            "Every round; a ratio above 1 means that Lockstep is better. CPU is servers+clients.\n");
    runsByRow.forEach(
        (row, systems) -> {
          Row.Metric metric = row.getMetric();
          List<Optional<Run>> ownRuns = systems.getOrDefault(LOCKSTEP, List.of());
          text.append(row + ", " + metric.getUnit() + "\n");
          systems.forEach(
              (system, runs) -> {
                text.append(" " + system + " ")
                    .append(formatRuns(runs, run -> metric.formatValue(run.figure()), "FAILED"));
                if (!system.equals(LOCKSTEP) && !ownRuns.isEmpty()) {
                  text.append(" | ratio " + formatRatios(metric, ownRuns, runs));
                }
                if (metric == Row.Metric.THROUGHPUT) {
                  text.append(" | CPU us/op " + formatRuns(runs, Run::formatCpu, "-"));
                }
                text.append('\n');
              });
        });
    return text.toString();
  }

  private static String formatRatios(
      Row.Metric metric, List<Optional<Run>> ownRuns, List<Optional<Run>> peerRuns) {
    List<Optional<Double>> ratios =
        IntStream.range(0, peerRuns.size())
            .mapToObj(round -> computeRatio(metric, ownRuns.get(round), peerRuns.get(round)))
            .toList();
    return formatRuns(ratios, ratio -> String.format(Locale.ROOT, "%.2f", ratio), "-");
  }

  private static Optional<Double> computeRatio(
      Row.Metric metric, Optional<Run> own, Optional<Run> peer) {
    return own.isPresent() && peer.isPresent()
        ? Optional.of(metric.computeRatio(own.get().figure(), peer.get().figure()))
        : Optional.empty();
  }

  private static <T> String formatRuns(
      List<Optional<T>> runs, Function<T, String> formatValue, String absentText) {
    return runs.stream()
        .map(run -> run.map(formatValue).orElse(absentText))
        .collect(Collectors.joining(" "));
  }
}
