package lockstep.client.channel;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import lockstep.client.runtime.UncaughtErrors;

/**
 * A cached thread pool that starts its threads on a thread of its own. Starting them on the event
 * loop would delay the replies that the running handlers wait for, so that each further delivery
 * would need a new thread too. journal/tail-latency.md has the measurements.
 */
final class HandlerPool implements Executor {
  /** The idle threads of an earlier burst make each wake-up in the process dearer. */
  private static final int IDLE_TIMEOUT_SECONDS = 10;

  private final ThreadPoolExecutor handlers;

  /** Passes on, in order, the tasks that found no idle thread. */
  private final ThreadPoolExecutor starter;

  HandlerPool(ThreadFactory starterFactory, ThreadFactory handlerFactory) {
    handlers =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            handlerFactory);
    starter =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            starterFactory);
  }

  @Override
  public void execute(Runnable task) {
    if (!starter.getQueue().isEmpty() || !handlers.getQueue().offer(task)) {
      starter.execute(() -> startThread(task));
    }
  }

  /** If no thread can be started, the task runs on the starter's, so that its value is settled. */
  private void startThread(Runnable task) {
    try {
      handlers.execute(task);
    } catch (RuntimeException | OutOfMemoryError e) {
      UncaughtErrors.reportError(e);
      task.run();
    }
  }

  /**
   * Ends each thread once it is idle. Later tasks still run: a handler may outlive its consumer.
   */
  void shutDown() {
    handlers.setKeepAliveTime(1, TimeUnit.NANOSECONDS);
    starter.setKeepAliveTime(1, TimeUnit.NANOSECONDS);
  }
}
