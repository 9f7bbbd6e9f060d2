package lockstep.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Netty's loop with Lockstep's cycle: poll the sockets, run the tasks that are queued by then, and
 * run the end-of-cycle tasks. Neither sockets nor tasks can starve the other.
 */
final class CycleExecutor extends SingleThreadIoEventLoop {
  /** Time for which a cycle also runs the tasks that arrive after its poll. */
  private static final long LATE_TASK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** Netty's own limit on the tasks of a cycle, which {@link #pollTask} replaces. */
  private static final long MAX_TASK_MILLIS = 1000;

  final TrafficMeter traffic = new TrafficMeter();
  final PollPacer pacer = new PollPacer();
  final IdleSpinner spinner = new IdleSpinner();
  private int dueTaskCount;
  private long lateTaskDeadlineNanos;

  CycleExecutor(ThreadFactory threadFactory) {
    super(
        null,
        threadFactory,
        NioIoHandler.newFactory(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        MAX_TASK_MILLIS);
  }

  @Override
  protected int runIo() {
    long nowNanos = System.nanoTime();
    TrafficMeter.Pattern pattern = traffic.getPattern(nowNanos);
    boolean isSpinning = spinner.shouldSpin(nowNanos, pattern);
    if (pattern == TrafficMeter.Pattern.FRAGMENTED && !hasTasks()) {
      pacer.awaitNextPoll(nowNanos, isSpinning);
    }
    if (isSpinning && !hasTasks()) {
      IdleSpinner.spinOnce();
      // A poll does not block while a task is queued.
      addTask(() -> {});
    }
    int eventCount = super.runIo();

    dueTaskCount = pendingTasks();
    lateTaskDeadlineNanos = System.nanoTime() + LATE_TASK_NANOS;
    return eventCount;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    return dueTaskCount-- > 0 || System.nanoTime() - lateTaskDeadlineNanos < 0
        ? super.pollTask()
        : null;
  }
}
