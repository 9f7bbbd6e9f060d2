package lockstep.client.consumer;

import clojure.lang.Var;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.client.runtime.WorkerPool;
import org.jspecify.annotations.Nullable;

/**
 * Runs one consumer's handlers, with no limit on threads. All consumers with the default thread
 * factory share their threads, because the idle threads of earlier bursts make each wake-up in the
 * process dearer.
 */
final class HandlerPool implements Executor {
  /** A handler usually blocks, so further tasks wait for a chain of this many wake-ups. */
  private static final int TASKS_PER_WAKE_UP = 16;

  private static final ThreadFactory DEFAULT_FACTORY = ConsumerOptions.DEFAULTS.threadFactory();
  private static final WorkerPool SHARED_WORKERS = createWorkers(DEFAULT_FACTORY);
  private static final ThreadLocal<@Nullable HandlerPool> CURRENT = new ThreadLocal<>();

  private final ClassLoader applicationLoader = Thread.currentThread().getContextClassLoader();
  private final WorkerPool workers;

  HandlerPool(ThreadFactory factory) {
    workers = factory.equals(DEFAULT_FACTORY) ? SHARED_WORKERS : createWorkers(factory);
  }

  private static WorkerPool createWorkers(ThreadFactory factory) {
    return WorkerPool.createForBlockingTasks(
        task -> createThread(factory, task), TASKS_PER_WAKE_UP);
  }

  /** Uses the default factory if {@code factory} fails, so that the held values are settled. */
  private static Thread createThread(ThreadFactory factory, Runnable task) {
    try {
      return createDaemonThread(factory, task);
    } catch (RuntimeException e) {
      // The caller may be the event loop, or hold the consumer's monitor.
      SHARED_WORKERS.execute(() -> UncaughtErrors.reportError(e));
      return createDaemonThread(DEFAULT_FACTORY, task);
    }
  }

  private static Thread createDaemonThread(ThreadFactory factory, Runnable task) {
    Thread thread = factory.newThread(task);
    thread.setDaemon(true);
    return thread;
  }

  @Override
  public void execute(Runnable task) {
    workers.execute(() -> runTask(task));
  }

  /** As {@link WorkerPool#executeNext}. */
  void executeNext(Runnable task) {
    workers.executeNext(() -> runTask(task));
  }

  boolean ownsCurrentThread() {
    return equals(CURRENT.get());
  }

  private void runTask(Runnable task) {
    Object bindingFrame = Var.getThreadBindingFrame();
    Thread.currentThread().setContextClassLoader(applicationLoader);
    CURRENT.set(this);
    try {
      task.run();
    } finally {
      CURRENT.set(null);
      Var.resetThreadBindingFrame(bindingFrame);
    }
  }
}
