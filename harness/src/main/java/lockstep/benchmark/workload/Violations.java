package lockstep.benchmark.workload;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;

/** Counts the violations that an audit finds, and keeps the first few. Thread-safe. */
public final class Violations {
  /** The description of a clean audit. */
  public static final String NONE = "ok";

  private static final int MAX_EXAMPLE_COUNT = 3;

  private final List<String> examples = new ArrayList<>();
  private long count;

  @FormatMethod
  public synchronized void add(String format, Object... arguments) {
    if (count++ < MAX_EXAMPLE_COUNT) {
      examples.add(String.format(format, arguments));
    }
  }

  public synchronized String describe() {
    String remainder =
        count > examples.size() ? "; and " + (count - examples.size()) + " more" : "";
    return count == 0 ? NONE : String.join("; ", examples) + remainder;
  }
}
