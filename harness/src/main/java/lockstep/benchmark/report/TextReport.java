package lockstep.benchmark.report;

import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.PhaseSummary;
import lockstep.benchmark.measurement.RecoveryTimes;

/** Formats a result for a terminal. */
public final class TextReport {
  private TextReport() {}

  public static String format(BenchmarkResult result) {
    StringBuilder text = new StringBuilder();
    if (!result.isAuditClean()) {
      text.append("AUDIT FAILED, so these figures are invalid: " + result.audit() + "\n\n");
    }
    text.append(result.describeCluster()).append("\n\n");
    text.append("window          ops/s    p50 ms    p99 ms  p99.9 ms    max ms  over 1 s\n");
    for (IntervalSummary window : result.measurements().windows()) {
      String label = String.format(Locale.ROOT, "%.0f-%.0f s", window.startS(), window.endS());
      text.append(formatRow(label, window));
    }
    IntervalSummary total = result.measurements().total();
    text.append(formatRow("all", total)).append('\n');
    text.append(formatPhases(result.phases())).append(result.threads().formatTable());
    text.append(result.usage().formatTable(total.operationCount())).append('\n');
    for (BenchmarkResult.Event event : result.events()) {
      text.append(
          formatLine(String.format(Locale.ROOT, "at %.1f s", event.timeS()), event.description()));
      text.append(formatLine("", describeRecovery(result.createRecoveryTimes(), event.timeS())));
    }
    text.append(
        formatLine("throughput", String.format(Locale.ROOT, "%,.0f/s", total.throughput())));
    text.append(formatLine("later than 1 s", formatNumber(total.lateCount())));
    text.append(
        formatLine("longest gap", formatNumber(result.measurements().longestGapMs()) + " ms"));
    result
        .figures()
        .forEach(
            (name, value) -> text.append(formatLine(name.replace('_', ' '), formatNumber(value))));
    String verdict =
        result.isAuditClean() ? "ok: nothing lost or doubled" : "FAILED: " + result.audit();
    return text.append(formatLine("audit", verdict)).toString();
  }

  private static String formatPhases(List<PhaseSummary> phases) {
    if (phases.isEmpty()) {
      return "";
    }
    StringBuilder table =
        new StringBuilder(
            "phase          mean ms    p50 ms    p90 ms    p99 ms    max ms  mean ms in slowest 1%\n");
    for (PhaseSummary phase : phases) {
      table.append(
          String.format(
              Locale.ROOT,
              "%-12s %9.2f %9.2f %9.2f %9.2f %9.2f %22s\n",
              phase.phase(),
              phase.meanMs(),
              phase.p50Ms(),
              phase.p90Ms(),
              phase.p99Ms(),
              phase.maxMs(),
              phase.tailMeanMs() == null
                  ? "-"
                  : String.format(Locale.ROOT, "%.2f", phase.tailMeanMs())));
    }
    return table.append('\n').toString();
  }

  private static String describeRecovery(RecoveryTimes recovery, double eventS) {
    OptionalDouble recoveryS = recovery.findRecoveryS(eventS);
    return (recoveryS.isPresent()
            ? "calm after " + formatNumber(recoveryS.getAsDouble()) + " s"
            : "not calm by the end of the run")
        + " (calm is a p99 of at most "
        + formatNumber(recovery.getCalmP99Ms())
        + " ms)";
  }

  private static String formatRow(String label, IntervalSummary summary) {
    return String.format(
        Locale.ROOT,
        "%-11s %,9.0f %9.2f %9.2f %9.2f %9.2f %,9d\n",
        label,
        summary.throughput(),
        summary.p50Ms(),
        summary.p99Ms(),
        summary.p999Ms(),
        summary.maxMs(),
        summary.lateCount());
  }

  private static String formatLine(String label, String value) {
    return String.format(Locale.ROOT, "%-31s %s\n", label, value);
  }

  private static String formatNumber(Number value) {
    return String.format(
        Locale.ROOT, value instanceof Double ? "%,.1f" : "%,.0f", value.doubleValue());
  }
}
