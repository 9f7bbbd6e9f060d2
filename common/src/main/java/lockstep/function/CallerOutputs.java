package lockstep.function;

import clojure.lang.Keyword;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tapped values and log entries of a call, which its caller emits after the commit. Each is a
 * list of a logger name (nil for a tap), a level, an exception and a value.
 */
public final class CallerOutputs {
  /** The most outputs of one call, which is also the capacity of Clojure's queue of taps. */
  public static final int MAX_OUTPUT_COUNT = 1024;

  private CallerOutputs() {}

  public static List<?> createTap(@Nullable Object value) {
    return Arrays.asList(null, null, null, value);
  }

  static List<?> createLogEntry(
      String loggerName, Object level, @Nullable Object exception, @Nullable Object message) {
    return Arrays.asList(loggerName, level, exception, message);
  }

  public static List<?> createOverflowWarning(long droppedCount) {
    return createLogEntry(
        "lockstep",
        Keyword.intern("warn"),
        null,
        "Dropped "
            + droppedCount
            + " taps and log entries of a call, beyond the limit of "
            + MAX_OUTPUT_COUNT);
  }

  /** Never throws an exception, which would make a committed call look failed. */
  public static void emitOutput(List<?> output) {
    try {
      if (output.get(0) == null) {
        BuiltIns.getCoreVar("tap>").invoke(output.get(3));
      } else {
        Throwable exception = output.get(2) instanceof Throwable thrown ? thrown : null;
        ToolsLogging.writeEntry(output.get(0), output.get(1), exception, output.get(3));
      }
    } catch (Exception e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
