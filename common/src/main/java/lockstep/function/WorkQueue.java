package lockstep.function;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueLimitException;

/** The pending steps of a breadth-first capture, each with the path that led to it. */
final class WorkQueue {
  private static final int MAX_PATH_LENGTH = 600;

  private record Task(String path, Supplier<String> location, Runnable action) {}

  private final Queue<Task> tasks = new ArrayDeque<>();
  private String path = "";
  private Supplier<String> location = () -> "";

  /** Sets the code that refers to the steps which are added next. */
  void setLocation(Supplier<String> referringLocation) {
    location = referringLocation;
  }

  String getLocatedPath() {
    return SourceLocations.appendLocation(path, location.get());
  }

  /** Returns the path of the running step, such as {@code #'app/f -> #'app/g}. */
  String getPath() {
    return path;
  }

  /** Returns {@code parent} followed by {@code step}, without its start if it is too long. */
  static String extendPath(String parent, String step) {
    String extended = parent.isEmpty() ? step : parent + " -> " + step;
    int excess = extended.length() - MAX_PATH_LENGTH;
    return excess > 0 ? "..." + extended.substring(excess) : extended;
  }

  void add(String taskPath, Runnable action) {
    tasks.add(new Task(taskPath, location, action));
  }

  void discardTasks() {
    tasks.clear();
  }

  /** Returns whether no step threw. */
  boolean runAllDespiteFailures() {
    boolean hasFailed = false;
    while (!tasks.isEmpty()) {
      try {
        runAll();
      } catch (RuntimeException e) {
        hasFailed = true;
      }
    }
    return !hasFailed;
  }

  void runAll() {
    for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
      path = task.path();
      location = task.location();
      try {
        task.action().run();
      } catch (UnencodableValueException e) {
        throw e.prependPath(path).setSuffix(SourceLocations.appendLocation("", location.get()));
      } catch (ValueLimitException e) {
        throw new ValueLimitException(extendPath(path, String.valueOf(e.getMessage())));
      }
    }
  }
}
