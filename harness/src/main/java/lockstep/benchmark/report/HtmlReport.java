package lockstep.benchmark.report;

import java.util.List;
import java.util.stream.Collectors;
import lockstep.benchmark.measurement.IntervalSummary;

/** Formats a result as one HTML page that needs no script and no other file. */
public final class HtmlReport {
  private static final String PAGE =
      """
      <!DOCTYPE html>
      <html lang="en">
      <head>
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>%7$sLockstep benchmark: %1$s</title>
      <style>
      body { font: 15px/1.5 system-ui, sans-serif; max-width: 960px; margin: 2em auto; padding: 0 1em }
      pre { overflow-x: auto }
      .failed { background: #b00020; color: white; padding: 1em }
      svg { width: 100%% }
      </style>
      </head>
      <body>
      <h1>%7$sLockstep benchmark: %1$s</h1>
      <p class="%8$s">Audit: <strong>%2$s</strong></p>
      <p>%9$s</p>
      <h2>Latency in ms, by scheduled time</h2>
      %3$s
      <h2>Operations completed per second</h2>
      %4$s
      <h2>Figures</h2>
      <pre>%5$s</pre>
      <h2>Settings</h2>
      <pre>%6$s</pre>
      </body>
      </html>
      """;

  private HtmlReport() {}

  public static String format(BenchmarkResult result) {
    List<IntervalSummary> series = result.measurements().series();
    List<SvgPlot.Line> latencies =
        List.of(
            new SvgPlot.Line("max", "#d55e00", IntervalSummary::maxMs),
            new SvgPlot.Line("p99", "#009e73", IntervalSummary::p99Ms),
            new SvgPlot.Line("p50", "#0072b2", IntervalSummary::p50Ms));
    List<SvgPlot.Line> throughput =
        List.of(new SvgPlot.Line("throughput", "#0072b2", IntervalSummary::throughput));
    String settings =
        result.settings().entrySet().stream()
            .map(setting -> setting.getKey() + " = " + setting.getValue())
            .collect(Collectors.joining("\n"));
    return PAGE.formatted(
        SvgPlot.escapeText(result.workload()),
        SvgPlot.escapeText(result.audit()),
        new SvgPlot(series, latencies, SvgPlot.Scale.LOGARITHMIC).render(result.events()),
        new SvgPlot(series, throughput, SvgPlot.Scale.LINEAR).render(result.events()),
        SvgPlot.escapeText(TextReport.format(result)),
        SvgPlot.escapeText(settings),
        result.isAuditClean() ? "" : "AUDIT FAILED. ",
        result.isAuditClean() ? "clean" : "failed",
        SvgPlot.escapeText(result.describeCluster()));
  }
}
