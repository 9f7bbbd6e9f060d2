package lockstep.benchmark.delay;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs actions on one event loop after a constant delay, in order. Confined to that loop. */
final class DelayLine {
  private record DelayedAction(long dueNanos, Runnable action) {}

  private final EventLoop loop;
  private final ScheduledExecutorService timer;
  private final long delayNanos;
  private final Queue<DelayedAction> actions = new ArrayDeque<>();
  private boolean isTimerSet;

  /** {@code timer} wakes the loop, whose own timers are rounded up to whole milliseconds. */
  DelayLine(EventLoop loop, ScheduledExecutorService timer, long delayNanos) {
    this.loop = loop;
    this.timer = timer;
    this.delayNanos = delayNanos;
  }

  void addAction(Runnable action) {
    actions.add(new DelayedAction(System.nanoTime() + delayNanos, action));
    if (!isTimerSet) {
      setTimer(delayNanos);
    }
  }

  private void setTimer(long nanos) {
    isTimerSet = true;
    var unused =
        timer.schedule(() -> loop.execute(this::runDueActions), nanos, TimeUnit.NANOSECONDS);
  }

  private void runDueActions() {
    long nowNanos = System.nanoTime();
    while (!actions.isEmpty() && actions.element().dueNanos() - nowNanos <= 0) {
      actions.remove().action().run();
    }
    isTimerSet = false;
    if (!actions.isEmpty()) {
      setTimer(actions.element().dueNanos() - System.nanoTime());
    }
  }
}
