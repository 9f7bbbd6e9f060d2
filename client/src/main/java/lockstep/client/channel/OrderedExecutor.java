package lockstep.client.channel;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of each channel one at a time, in order, on another executor. A burst costs one
 * thread wake-up, and a task that blocks delays no other channel.
 */
final class OrderedExecutor {
  private final Executor executor;

  /** Has an entry while a thread runs, or is about to run, the tasks of that channel. */
  private final Map<ObjectName, Queue<Runnable>> tasksByChannel = new HashMap<>();

  OrderedExecutor(Executor executor) {
    this.executor = executor;
  }

  void execute(ObjectName channel, Runnable task) {
    if (addTask(channel, task)) {
      executor.execute(() -> runTasks(channel));
    }
  }

  /** Returns whether {@code channel} was idle. */
  private synchronized boolean addTask(ObjectName channel, Runnable task) {
    boolean wasIdle = !tasksByChannel.containsKey(channel);
    tasksByChannel.computeIfAbsent(channel, name -> new ArrayDeque<>(2)).add(task);
    return wasIdle;
  }

  private synchronized @Nullable Runnable pollTask(ObjectName channel) {
    Runnable task = Objects.requireNonNull(tasksByChannel.get(channel)).poll();
    if (task == null) {
      tasksByChannel.remove(channel);
    }
    return task;
  }

  private void runTasks(ObjectName channel) {
    for (Runnable task = pollTask(channel); task != null; task = pollTask(channel)) {
      try {
        task.run();
      } catch (Throwable e) {
        UncaughtErrors.reportError(e);
      }
    }
  }
}
