package lockstep.benchmark.usage;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where the time of the threads of some processes went in an interval. */
public record ThreadUsage(List<Row> rows) {
  public static final ThreadUsage UNKNOWN = new ThreadUsage(List.of());

  /** The name of the row that sums all threads of a process. */
  static final String ALL_THREADS = "all";

  private static final Pattern PROCESS_PREFIX = Pattern.compile("(node-\\d+|proxy)-");
  private static final Pattern POOL_INDEX = Pattern.compile("#\\d*$");
  private static final double MIN_PRINTED_PERCENT = 1;

  /**
   * The threads of one process that have one name, such as those of a pool.
   *
   * @param percents of the interval, summed over the threads, so 100 is one core or one thread
   */
  public record Row(
      String process, String thread, int threadCount, Map<ThreadActivity, Double> percents) {
    double getPercent(ThreadActivity activity) {
      return percents.getOrDefault(activity, 0.0);
    }

    double sumRunningPercent() {
      return percents.keySet().stream()
          .filter(ThreadActivity::isRunning)
          .mapToDouble(this::getPercent)
          .sum();
    }

    private boolean isPrinted() {
      return sumRunningPercent()
              + getPercent(ThreadActivity.RUNNABLE)
              + getPercent(ThreadActivity.DISK_WAIT)
          >= MIN_PRINTED_PERCENT;
    }

    private Map<String, Double> listFigures() {
      Map<String, Double> figures = new LinkedHashMap<>();
      figures.put("running", sumRunningPercent());
      for (ThreadActivity activity : ThreadActivity.values()) {
        figures.put(activity.getJsonName(), getPercent(activity));
      }
      return figures;
    }
  }

  /** Merges the processes of a server that was restarted. */
  static ThreadUsage summarizeThreads(
      Map<Long, List<ThreadRecord>> threadsByProcessId, long durationMicros) {
    Map<String, List<ThreadRecord>> threadsByProcess = new TreeMap<>();
    threadsByProcessId.forEach(
        (id, threads) ->
            threadsByProcess
                .computeIfAbsent(findProcessName(id, threads), name -> new ArrayList<>())
                .addAll(threads));
    List<Row> rows = new ArrayList<>();
    threadsByProcess.forEach(
        (process, threads) -> {
          Map<String, List<ThreadRecord>> threadsByName = new TreeMap<>();
          for (ThreadRecord thread : threads) {
            String name = POOL_INDEX.matcher(thread.getName()).replaceFirst("");
            threadsByName.computeIfAbsent(name, key -> new ArrayList<>()).add(thread);
          }
          rows.add(createRow(process, ALL_THREADS, threads, durationMicros));
          threadsByName.forEach(
              (name, group) -> rows.add(createRow(process, name, group, durationMicros)));
        });
    rows.removeIf(row -> row.sumRunningPercent() == 0);
    return new ThreadUsage(rows);
  }

  private static String findProcessName(long processId, List<ThreadRecord> threads) {
    return threads.stream()
        .map(thread -> PROCESS_PREFIX.matcher(thread.getName()))
        .filter(Matcher::lookingAt)
        .map(prefix -> prefix.group(1))
        .findAny()
        .orElse(Long.toString(processId));
  }

  private static Row createRow(
      String process, String name, List<ThreadRecord> threads, long durationMicros) {
    Map<ThreadActivity, Double> percents = new EnumMap<>(ThreadActivity.class);
    for (ThreadRecord thread : threads) {
      thread
          .computeNanosByActivity()
          .forEach(
              (activity, nanos) ->
                  percents.merge(activity, 100 * (nanos / 1000.0) / durationMicros, Double::sum));
    }
    return new Row(process, name, threads.size(), percents);
  }

  /** Returns each row's fields by JSON name. */
  public List<Map<String, Object>> listJsonRows() {
    List<Map<String, Object>> jsonRows = new ArrayList<>();
    for (Row row : rows) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("process", row.process());
      fields.put("thread", row.thread());
      fields.put("thread_count", row.threadCount());
      row.listFigures()
          .forEach(
              (name, percent) -> fields.put(name + "_percent", RunUsage.roundToHundredth(percent)));
      jsonRows.add(fields);
    }
    return jsonRows;
  }

  /** Returns the rows of the threads that were not idle, and a blank line; empty with no rows. */
  public String formatTable() {
    if (rows.isEmpty()) {
      return "";
    }
    StringBuilder table = new StringBuilder("%-24s %7s".formatted("% of the time", "threads"));
    for (String name : rows.get(0).listFigures().keySet()) {
      table.append("  ").append(name.replace('_', ' '));
    }
    for (Row row : rows.stream().filter(Row::isPrinted).toList()) {
      table.append("\n%-8s %-15s %7d".formatted(row.process(), row.thread(), row.threadCount()));
      row.listFigures()
          .forEach(
              (name, percent) ->
                  table.append(String.format(Locale.ROOT, "  %" + name.length() + ".1f", percent)));
    }
    return table.append("\n\n").toString();
  }
}
