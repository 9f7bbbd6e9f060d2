package lockstep.function;

import java.util.ArrayDeque;
import java.util.Queue;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueLimitException;

/** The pending steps of a breadth-first capture, each with the path that led to it. */
final class WorkQueue {
  private static final int MAX_PATH_LENGTH = 600;

  private record Task(String path, Runnable action) {}

  private final Queue<Task> tasks = new ArrayDeque<>();
  private String path = "";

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
    tasks.add(new Task(taskPath, action));
  }

  void runAll() {
    for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
      path = task.path();
      try {
        task.action().run();
      } catch (UnencodableValueException e) {
        throw e.prependPath(path);
      } catch (ValueLimitException e) {
        throw new ValueLimitException(extendPath(path, String.valueOf(e.getMessage())));
      }
    }
  }
}
