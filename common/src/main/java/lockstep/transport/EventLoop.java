package lockstep.transport;

import java.util.concurrent.Executor;

/** One thread of control and its clock. In a {@link LoopPool} it moves between threads. */
public interface EventLoop extends Executor {
  /** Returns monotonic time. Only differences between readings on one process have meaning. */
  long nanoTime();

  /** Returns the time since 1970, which can jump. */
  default long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  /** Returns the total time in which the loop had work but no CPU. Called on the loop. */
  default long getCpuWaitNanos() {
    return 0;
  }

  /**
   * Queues {@code task} behind the tasks already queued. Thread-safe. A task that a frame handler
   * queues runs after the other frames that were read in the same poll, which is how batches form.
   */
  @Override
  void execute(Runnable task);

  /**
   * Queues {@code task}, on the loop's thread, to run when the loop has finished its current work.
   * It does not wait behind a backlog of other tasks.
   */
  default void executeAtEndOfCycle(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} on this loop once {@code delayNanos} have passed. Thread-safe. */
  void schedule(long delayNanos, Runnable task);

  /**
   * Asks the busy threads of this process to poll for a moment instead of sleeping, because a
   * single caller waits for them.
   */
  default void requestSpinning() {}

  /**
   * Reports, on the loop, a request whose result is expected soon. While there are many, the loop
   * may sleep between cycles for a small part of their round trip.
   */
  default void countRequest() {}

  /** Reports, on the loop, the end of a request of {@link #countRequest}. */
  default void countResult(long roundTripNanos) {}
}
