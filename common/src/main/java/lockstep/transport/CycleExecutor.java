package lockstep.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Netty's loop with Lockstep's cycle: poll the sockets, run the tasks that are queued by then, and
 * run the end-of-cycle tasks. Neither sockets nor tasks can starve the other.
 */
class CycleExecutor extends SingleThreadIoEventLoop {
  /** Time for which a cycle also runs the tasks that arrive after its poll. */
  private static final long LATE_TASK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** Netty's own limit on the tasks of a cycle, which {@link #pollTask} replaces. */
  private static final long MAX_TASK_MILLIS = 1000;

  final RequestPacer requestPacer = new RequestPacer();

  private long idleStartNanos;
  private boolean hasWorked;
  private int dueTaskCount;
  private long pollEndNanos;

  CycleExecutor(ThreadFactory threadFactory) {
    super(
        null,
        threadFactory,
        NioIoHandler.newFactory(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        MAX_TASK_MILLIS);
  }

  /** Reports, on the loop, that it is not idle. */
  void countWork() {
    hasWorked = true;
  }

  @Override
  protected int runIo() {
    long sleepNanos = requestPacer.finishCycle(System.nanoTime() - pollEndNanos);
    if (sleepNanos > 0) {
      LockSupport.parkNanos(sleepNanos);
    }
    if (hasWorked) {
      hasWorked = false;
      idleStartNanos = System.nanoTime();
    }
    if (!hasTasks() && Spinning.trySpin(idleStartNanos)) {
      // A poll does not block while a task is queued.
      addTask(CycleExecutor::doNothing);
    }
    int eventCount = super.runIo();
    dueTaskCount = pendingTasks();
    pollEndNanos = System.nanoTime();
    return eventCount;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    return dueTaskCount-- > 0 || System.nanoTime() - pollEndNanos < LATE_TASK_NANOS
        ? super.pollTask()
        : null;
  }

  private static void doNothing() {}
}
