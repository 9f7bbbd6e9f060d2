package lockstep.fault.run;

import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;

/** The progress, the figures and the failures of one run of a scenario. Thread-safe. */
public final class Report {
  private final String scenarioName;
  private final boolean checksSpeed;
  private final PrintWriter log;
  private final long startTime = System.nanoTime();
  private final List<String> figures = new CopyOnWriteArrayList<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  public Report(String scenarioName, boolean checksSpeed, PrintWriter log) {
    this.scenarioName = scenarioName;
    this.checksSpeed = checksSpeed;
    this.log = log;
  }

  public PrintWriter getLog() {
    return log;
  }

  @FormatMethod
  public void logProgress(String format, Object... arguments) {
    log.printf(
        Locale.ROOT,
        "%s %.1f s: %s%n",
        scenarioName,
        (System.nanoTime() - startTime) / 1e9,
        String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  public void addFigure(String format, Object... arguments) {
    figures.add(String.format(Locale.ROOT, format, arguments));
  }

  /** Fails the scenario with the formatted message unless {@code condition} holds. */
  @FormatMethod
  public void checkCondition(boolean condition, String format, Object... arguments) {
    if (!condition) {
      addFailure(String.format(Locale.ROOT, format, arguments));
    }
  }

  /**
   * Like {@link #checkCondition}, for a limit on time or rate. These count at the full size only.
   */
  @FormatMethod
  public void checkSpeed(boolean condition, String format, Object... arguments) {
    if (checksSpeed && !condition) {
      addFailure("too slow: " + String.format(Locale.ROOT, format, arguments));
    }
  }

  public void addFailure(String description) {
    failures.add(description.strip().replaceAll("\\s*\n\\s*", " | "));
  }

  public boolean hasFailed() {
    return !failures.isEmpty();
  }

  /** Returns one line. */
  public String formatResult() {
    String verdict = hasFailed() ? "FAILED: " + String.join("; ", failures) : "ok";
    return scenarioName + ": " + verdict + " (" + String.join("; ", figures) + ")";
  }
}
