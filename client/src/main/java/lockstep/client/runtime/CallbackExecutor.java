package lockstep.client.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;

/**
 * The daemon threads that run a client's callbacks. They start on demand, and a callback that waits
 * for another operation is compensated by a further thread.
 */
final class CallbackExecutor implements Executor {
  private static final int PARALLELISM = 4;

  private final ForkJoinPool pool;

  CallbackExecutor() {
    ClassLoader applicationLoader = Thread.currentThread().getContextClassLoader();
    pool =
        new ForkJoinPool(
            PARALLELISM,
            owner -> {
              ForkJoinWorkerThread thread =
                  ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(owner);
              thread.setName("lockstep-callback");
              thread.setContextClassLoader(applicationLoader);
              return thread;
            },
            null,
            /* asyncMode= */ true);
  }

  /** Queues {@code task}, or after {@link #shutDown} runs it on the calling thread. */
  @Override
  public void execute(Runnable task) {
    try {
      pool.execute(task);
    } catch (RejectedExecutionException e) {
      task.run();
    }
  }

  /** Lets the threads end once the queued callbacks have run. */
  void shutDown() {
    pool.shutdown();
  }
}
