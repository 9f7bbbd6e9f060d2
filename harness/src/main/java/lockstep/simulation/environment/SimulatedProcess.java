package lockstep.simulation.environment;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a program on a host: its threads and its monotonic clock. */
public final class SimulatedProcess {
  private static final long MAX_CLOCK_OFFSET = 1L << 60;

  final Scheduler scheduler;
  private final String name;
  private final long maxWakeUpDelay;
  private final List<Runnable> actionsAfterResume = new ArrayList<>();
  private final List<Runnable> killListeners = new ArrayList<>();
  private boolean isAlive = true;
  private int pauseCount;
  private double cpuShare = 1;

  private long clockAtLastChange;
  private long timeOfLastChange;
  private double clockRate = 1;
  private long wallClockOffsetMillis;

  /** Creates a process whose threads start queued work within {@code maxWakeUpDelay}. */
  public SimulatedProcess(Scheduler scheduler, String name, long maxWakeUpDelay) {
    this.scheduler = scheduler;
    this.name = name;
    this.maxWakeUpDelay = maxWakeUpDelay;
    clockAtLastChange = scheduler.getRandom().nextLong(-MAX_CLOCK_OFFSET, MAX_CLOCK_OFFSET);
  }

  /** Creates an event loop. */
  public SimulatedLoop createLoop() {
    return new SimulatedLoop(this, this::drawWakeUpDelay);
  }

  /** Creates a single thread that waits for {@code delay} before it starts its queued tasks. */
  public Executor createThread(LongSupplier delay) {
    return new SimulatedLoop(this, delay);
  }

  /** Creates a thread pool: each task starts after its own {@code delay}, so in any order. */
  public Executor createThreadPool(LongSupplier delay) {
    return task -> schedule(delay.getAsLong(), task);
  }

  private long drawWakeUpDelay() {
    return scheduler.getRandom().nextLong(MICROSECOND, maxWakeUpDelay);
  }

  /** Runs {@code task} after {@code delayNanos}, or after a pause, unless the process has died. */
  void schedule(long delayNanos, Runnable task) {
    if (isAlive) {
      scheduler.schedule(delayNanos, () -> runTask(task));
    }
  }

  private void runTask(Runnable task) {
    if (!isAlive) {
      return;
    }
    if (pauseCount > 0) {
      actionsAfterResume.add(task);
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      // The rest of a killed process's task does not exist in reality, whatever it throws.
      if (isAlive) {
        scheduler.fail(new SimulationFailure("a task of " + name + " threw " + e, e));
      }
    }
  }

  void runOnLoop(SimulatedLoop loop, Runnable task) {
    SimulatedLoop previous = scheduler.runningLoop;
    scheduler.runningLoop = loop;
    try {
      task.run();
    } finally {
      scheduler.runningLoop = previous;
    }
  }

  /** Returns whether the caller runs on one of this process's event loops. */
  public boolean isRunningTask() {
    return findRunningLoop() != null;
  }

  private @Nullable SimulatedLoop findRunningLoop() {
    SimulatedLoop loop = scheduler.runningLoop;
    return loop != null && loop.process.equals(this) ? loop : null;
  }

  /** Charges CPU time to the event loop that is running. Computation otherwise takes no time. */
  public void useCpu(long nanos) {
    SimulatedLoop runningLoop = findRunningLoop();
    if (runningLoop != null) {
      runningLoop.addWork(nanos, (long) (nanos / cpuShare));
    }
  }

  /** Gives each thread that has work only {@code share} of a CPU, as when other programs run. */
  public void setCpuShare(double share) {
    cpuShare = share;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return pauseCount > 0;
  }

  /** Stops all threads for good. Has no effect on a dead process. */
  public void kill() {
    if (isAlive) {
      isAlive = false;
      killListeners.forEach(Runnable::run);
    }
  }

  void addKillListener(Runnable listener) {
    killListeners.add(listener);
  }

  /** Stops all threads until as many calls of {@link #resume}. The clock keeps running. */
  public void pause() {
    pauseCount++;
  }

  public void resume() {
    if (--pauseCount == 0) {
      actionsAfterResume.forEach(task -> schedule(drawWakeUpDelay(), task));
      actionsAfterResume.clear();
    }
  }

  long readWallClock() {
    return scheduler.getWallClockMillis() + wallClockOffsetMillis;
  }

  public void setWallClockOffset(long offsetMillis) {
    wallClockOffsetMillis = offsetMillis;
  }

  long readClock() {
    return clockAtLastChange + (long) ((scheduler.getTime() - timeOfLastChange) * clockRate);
  }

  /** Returns a duration of virtual time in which this clock advances at least {@code nanos}. */
  long convertToVirtualTime(long nanos) {
    return (long) (Math.max(nanos, 0) / clockRate) + 2;
  }

  /** Moves the clock forward by {@code jumpNanos}, and lets it run at {@code rate} from now on. */
  public void changeClock(long jumpNanos, double rate) {
    clockAtLastChange = readClock() + jumpNanos;
    timeOfLastChange = scheduler.getTime();
    clockRate = rate;
  }

  @Override
  public String toString() {
    return name;
  }
}
