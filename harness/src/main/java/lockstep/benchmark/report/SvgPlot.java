package lockstep.benchmark.report;

import com.google.errorprone.annotations.FormatMethod;
import java.text.NumberFormat;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import lockstep.benchmark.measurement.IntervalSummary;

/** A line plot over the time of a run, with its events marked. */
final class SvgPlot {
  private static final int WIDTH = 960;
  private static final int HEIGHT = 330;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 30;
  private static final int BOTTOM = HEIGHT - 30;

  enum Scale {
    LINEAR,
    LOGARITHMIC
  }

  record Line(String label, String color, ToDoubleFunction<IntervalSummary> getValue) {}

  private final List<IntervalSummary> series;
  private final List<Line> lines;
  private final Scale scale;
  private final double durationS;
  private final StringBuilder svg = new StringBuilder();

  /** The vertical axis in scaled units: values, or their decimal logarithms. */
  private final double axisStart;

  private final double axisStep;
  private final int axisStepCount;

  SvgPlot(List<IntervalSummary> series, List<Line> lines, Scale scale) {
    this.series = series;
    this.lines = lines;
    this.scale = scale;
    durationS = series.get(series.size() - 1).endS();
    DoubleSummaryStatistics values =
        lines.stream()
            .flatMapToDouble(line -> series.stream().mapToDouble(line.getValue()))
            .filter(value -> value > 0)
            .summaryStatistics();
    double max = Math.max(1, values.getMax());
    boolean isLinear = scale == Scale.LINEAR;
    axisStart = isLinear ? 0 : Math.floor(Math.log10(Math.min(1, values.getMin())));
    axisStep = isLinear ? selectStep(max) : 1;
    axisStepCount = (int) ((applyScale(max) - axisStart) / axisStep) + 1;
  }

  static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  /** Returns 1, 2 or 5 times a power of 10 that divides {@code range} into at most 10 steps. */
  private static double selectStep(double range) {
    double power = Math.pow(10, Math.floor(Math.log10(range)));
    return power * (range <= 2 * power ? 0.2 : range <= 5 * power ? 0.5 : 1);
  }

  String render(List<BenchmarkResult.Event> events) {
    append("<svg viewBox='0 0 %d %d' font-size='12' role='img'>", WIDTH, HEIGHT);
    renderAxes();
    for (int index = 0; index < lines.size(); index++) {
      renderLine(lines.get(index), index);
    }
    for (int index = 0; index < events.size(); index++) {
      renderEvent(events.get(index), index);
    }
    return svg.append("</svg>").toString();
  }

  private void renderAxes() {
    NumberFormat format = NumberFormat.getInstance(Locale.ROOT);
    for (int step = 0; step <= axisStepCount; step++) {
      double scaled = axisStart + step * axisStep;
      double y = toY(scaled);
      String label = format.format(scale == Scale.LINEAR ? scaled : Math.pow(10, scaled));
      append("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
      append("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 8, y + 4, label);
    }
    double stepS = selectStep(durationS);
    for (int step = 0; step * stepS <= durationS; step++) {
      append(
          "<text x='%.1f' y='%d' text-anchor='middle'>%s s</text>",
          toX(step * stepS), BOTTOM + 18, format.format(step * stepS));
    }
  }

  private void renderLine(Line line, int index) {
    append(
        "<text x='%d' y='%d' fill='%s'>%s</text>",
        LEFT + 50 * index, TOP - 12, line.color(), line.label());
    append("<polyline fill='none' stroke='%s' points='", line.color());
    for (IntervalSummary interval : series) {
      double value = line.getValue().applyAsDouble(interval);
      // An interval in which nothing was scheduled has no latency.
      if (scale == Scale.LINEAR || value > 0) {
        append(
            "%.1f,%.1f ", toX((interval.startS() + interval.endS()) / 2), toY(applyScale(value)));
      }
    }
    svg.append("'/>");
  }

  private void renderEvent(BenchmarkResult.Event event, int index) {
    double x = toX(event.timeS());
    boolean isOnLeft = x < WIDTH * 0.7;
    append("<path d='M%.1f %dV%d' stroke='#555' stroke-dasharray='4'/>", x, TOP, BOTTOM);
    append(
        "<text x='%.1f' y='%d' text-anchor='%s'>%s</text>",
        isOnLeft ? x + 6 : x - 6,
        TOP + 14 * (1 + index % 4),
        isOnLeft ? "start" : "end",
        escapeText(event.description()));
  }

  private double applyScale(double value) {
    return scale == Scale.LINEAR ? value : Math.log10(value);
  }

  private double toX(double timeS) {
    return LEFT + (RIGHT - LEFT) * timeS / durationS;
  }

  private double toY(double scaled) {
    return BOTTOM - (BOTTOM - TOP) * (scaled - axisStart) / (axisStep * axisStepCount);
  }

  @FormatMethod
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}
