package lockstep.transport;

import java.util.concurrent.Executor;

/** One thread of control and its clock. The simulator and Netty each implement it. */
public interface EventLoop extends Executor {
  /** Returns monotonic time. Only differences between readings on one process have meaning. */
  long nanoTime();

  /** Returns the time since 1970, which can jump. */
  default long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  /** Returns the CPU time of the loop's thread; by default it never waits. Called on the loop. */
  default long getCpuNanos() {
    return nanoTime();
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
   * Stops reading from sockets for {@code durationNanos}, and runs {@code onResumed} after the
   * frames that the next poll finds. Tasks still run, and timers may wait. Called on the loop.
   */
  default void pausePolling(long durationNanos, Runnable onResumed) {
    schedule(durationNanos, onResumed);
  }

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
