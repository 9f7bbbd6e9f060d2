package lockstep.client.channel;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.client.runtime.UncaughtErrors;

/** Runs tasks one at a time, in order, on another executor. A burst costs one thread wake-up. */
final class OrderedExecutor implements Executor {
  private final Executor executor;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger pendingCount = new AtomicInteger();

  OrderedExecutor(Executor executor) {
    this.executor = executor;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (pendingCount.getAndIncrement() == 0) {
      executor.execute(this::runTasks);
    }
  }

  private void runTasks() {
    do {
      try {
        tasks.remove().run();
      } catch (Throwable e) {
        UncaughtErrors.reportError(e);
      }
    } while (pendingCount.decrementAndGet() > 0);
  }
}
