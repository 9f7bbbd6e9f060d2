package lockstep.peers;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.DoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lockstep.peers.run.Row;

/** The figure of every run, and Lockstep's ratio to each peer in every round. */
final class Summary {
  static final String LOCKSTEP = "lockstep";

  /** By row, system and round. A run that failed, or failed its audit, has no figure. */
  private final Map<Row, Map<String, List<OptionalDouble>>> figures = new LinkedHashMap<>();

  void addRun(Row row, String system, OptionalDouble figure) {
    figures
        .computeIfAbsent(row, unused -> new LinkedHashMap<>())
        .computeIfAbsent(system, unused -> new ArrayList<>())
        .add(figure);
  }

  String format() {
    StringBuilder text =
        new StringBuilder("Every round; a ratio above 1 means that Lockstep is better.\n");
    figures.forEach(
        (row, systems) -> {
          Row.Metric metric = row.getMetric();
          List<OptionalDouble> own = systems.getOrDefault(LOCKSTEP, List.of());
          text.append(row + ", " + metric.getUnit() + "\n");
          systems.forEach(
              (system, runs) -> {
                text.append(" " + system + " " + formatRuns(runs, metric::formatValue, "FAILED"));
                if (!system.equals(LOCKSTEP) && !own.isEmpty()) {
                  List<OptionalDouble> ratios =
                      IntStream.range(0, runs.size())
                          .mapToObj(round -> computeRatio(metric, own.get(round), runs.get(round)))
                          .toList();
                  text.append(
                      " | ratio "
                          + formatRuns(
                              ratios, ratio -> String.format(Locale.ROOT, "%.2f", ratio), "-"));
                }
                text.append('\n');
              });
        });
    return text.toString();
  }

  private static OptionalDouble computeRatio(
      Row.Metric metric, OptionalDouble own, OptionalDouble peer) {
    return own.isPresent() && peer.isPresent()
        ? OptionalDouble.of(metric.computeRatio(own.getAsDouble(), peer.getAsDouble()))
        : OptionalDouble.empty();
  }

  private static String formatRuns(
      List<OptionalDouble> runs, DoubleFunction<String> formatValue, String absentText) {
    return runs.stream()
        .map(run -> run.isPresent() ? formatValue.apply(run.getAsDouble()) : absentText)
        .collect(Collectors.joining(" "));
  }
}
