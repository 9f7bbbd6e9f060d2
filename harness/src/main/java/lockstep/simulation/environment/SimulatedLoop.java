package lockstep.simulation.environment;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import lockstep.transport.EventLoop;

/**
 * A thread that works in turns, like a Netty loop: the pending socket events, then a random number
 * of tasks. Other threads and processes run between two turns. The CPU time that a turn is charged
 * advances the loop's clock and delays its next turn.
 */
public final class SimulatedLoop implements EventLoop {
  private static final int MAX_TASKS_PER_TURN = 16;

  final SimulatedProcess process;
  private final LongSupplier wakeUpDelay;
  private final ArrayDeque<Runnable> socketEvents = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable turnTask = this::runTurn;
  private boolean isTurnPending;
  private long lastTurnTime;
  private long cycleNanos;
  private long cpuWaitNanos;

  /** The virtual time at which the work that has been charged ends. */
  private long busyUntilTime;

  SimulatedLoop(SimulatedProcess process, LongSupplier wakeUpDelay) {
    this.process = process;
    this.wakeUpDelay = wakeUpDelay;
  }

  @Override
  public long currentTimeMillis() {
    return process.readWallClock();
  }

  @Override
  public long nanoTime() {
    return process.readClock() + getRemainingWorkNanos();
  }

  @Override
  public long getCpuWaitNanos() {
    return cpuWaitNanos;
  }

  /** Charges {@code nanos} of CPU time, which take {@code durationNanos}, to the current turn. */
  void addWork(long nanos, long durationNanos) {
    cpuWaitNanos += durationNanos - nanos;
    busyUntilTime = process.scheduler.getTime() + getRemainingWorkNanos() + durationNanos;
  }

  private long getRemainingWorkNanos() {
    return Math.max(0, busyUntilTime - process.scheduler.getTime());
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    requestTurn();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long deadline = nanoTime() + delayNanos;
    process.schedule(
        getRemainingWorkNanos() + process.convertToVirtualTime(delayNanos),
        () -> {
          long remainingNanos = deadline - nanoTime();
          if (remainingNanos > 0) {
            schedule(remainingNanos, task);
          } else if (isTurnPending || getRemainingWorkNanos() > 0) {
            execute(task);
          } else {
            tasks.add(task);
            isTurnPending = true;
            runTurn();
          }
        });
  }

  /** Sets the least time between turns, as other loops do for a loaded server's network loop. */
  public void setCycleNanos(long nanos) {
    cycleNanos = nanos;
  }

  void addSocketEvent(Runnable event) {
    socketEvents.add(event);
    requestTurn();
  }

  private void requestTurn() {
    if (!isTurnPending) {
      isTurnPending = true;
      long pauseNanos = lastTurnTime + cycleNanos - process.scheduler.getTime();
      process.schedule(
          Math.max(pauseNanos, getRemainingWorkNanos() + wakeUpDelay.getAsLong()), turnTask);
    }
  }

  private void runTurn() {
    lastTurnTime = process.scheduler.getTime();
    // A loop that was interrupted after its poll runs its timers before it sees newer frames.
    int choice = process.scheduler.getRandom().nextInt(8 * MAX_TASKS_PER_TURN);
    if (tasks.isEmpty() || choice >= MAX_TASKS_PER_TURN) {
      runQueued(socketEvents, socketEvents.size());
    }
    runQueued(tasks, 1 + choice % MAX_TASKS_PER_TURN);
    isTurnPending = false;
    if (!tasks.isEmpty() || !socketEvents.isEmpty()) {
      requestTurn();
    }
  }

  private void runQueued(ArrayDeque<Runnable> queue, int maxCount) {
    for (int count = 0; count < maxCount && !queue.isEmpty() && process.isAlive(); count++) {
      process.runOnLoop(this, queue.remove());
    }
  }
}
