package lockstep.memory;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs tasks on another executor, one at a time and in order, without blocking its threads. */
public final class SerialExecutor implements Executor {
  private final Executor delegate;

  /** The running task, followed by the waiting ones. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  public SerialExecutor(Executor delegate) {
    this.delegate = delegate;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (tasks) {
      tasks.add(task);
      if (tasks.size() > 1) {
        return;
      }
    }
    startTask(task);
  }

  private void startTask(Runnable task) {
    delegate.execute(
        () -> {
          task.run();
          Runnable next;
          synchronized (tasks) {
            tasks.remove();
            next = tasks.peek();
          }
          if (next != null) {
            startTask(next);
          }
        });
  }
}
