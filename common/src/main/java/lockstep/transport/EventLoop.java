package lockstep.transport;

import java.util.concurrent.Executor;

/** One thread of control and its clock. The simulator and Netty each implement it. */
public interface EventLoop extends Executor {
  /** Returns monotonic time. Only differences between readings on one process have meaning. */
  long nanoTime();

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

  /** Tells the loop, on its thread, that it has sent a frame. It adapts how it polls. */
  default void countFrame(Connection connection, int messageCount) {}

  /** Tells the loop, on its thread, that it serves several operations at once. */
  default void reportConcurrency() {}

  /** Sets, on the loop's thread, for how long it may collect inputs when it is busy. */
  default void setPollInterval(long nanos) {}
}
