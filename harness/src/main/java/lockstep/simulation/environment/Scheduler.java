package lockstep.simulation.environment;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The virtual time, the event queue and the randomness of one simulation. Not thread-safe. */
public final class Scheduler {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private final EventQueue events = new EventQueue();
  private final long seed;
  private final SplittableRandom random;
  private final @Nullable Consumer<String> traceOutput;
  private long time;
  private long lastTimestamp;
  private long fingerprint;
  private boolean isNested;

  /** The loop whose task is running, not one that is blocked further down the stack. */
  @Nullable SimulatedLoop runningLoop;

  private @Nullable Throwable failure;

  /** Creates a scheduler that passes trace lines to {@code traceOutput}, if that is not null. */
  public Scheduler(long seed, @Nullable Consumer<String> traceOutput) {
    this.seed = seed;
    this.random = new SplittableRandom(seed).split();
    this.traceOutput = traceOutput;
  }

  /** Returns nanoseconds since the start of the simulation. */
  public long getTime() {
    return time;
  }

  /** Returns the time, raised where necessary so that each call returns more than the last. */
  public long takeTimestamp() {
    lastTimestamp = Math.max(time, lastTimestamp + 1);
    return lastTimestamp;
  }

  public long getSeed() {
    return seed;
  }

  public long getEventCount() {
    return events.getAddedCount();
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns true with {@code probability}. */
  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a number from {@code min} to {@code max}, each order of magnitude equally often. */
  public long drawLogUniform(long min, long max) {
    int shift = random.nextInt(Long.SIZE - Long.numberOfLeadingZeros(max / min));
    long low = min << shift;
    return random.nextLong(low, Math.min(2 * low, max) + 1);
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public void schedule(long delayNanos, Runnable action) {
    events.addAction(time + delayNanos, action);
  }

  /**
   * Runs events until {@code condition} holds or {@code timeoutNanos} have passed.
   *
   * @return whether the condition holds
   * @throws SimulationFailure if an event threw or called {@link #fail}
   */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadline = time + timeoutNanos;
    boolean isSatisfied = condition.getAsBoolean();
    while (!isSatisfied && runNextEvent(deadline)) {
      isSatisfied = condition.getAsBoolean();
    }
    if (failure != null) {
      throw new SimulationFailure("at " + formatTime() + " s: " + failure, failure);
    }
    return isSatisfied;
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /**
   * Lets the other threads run while the current task blocks for {@code durationNanos}. The events
   * run on top of the caller's stack, so a task that blocks among them continues at once.
   */
  void blockCurrentTask(long durationNanos) {
    if (!isNested) {
      isNested = true;
      SimulatedLoop blockedLoop = runningLoop;
      runningLoop = null;
      long deadline = time + durationNanos;
      while (runNextEvent(deadline)) {}
      runningLoop = blockedLoop;
      isNested = false;
    }
  }

  private boolean runNextEvent(long deadline) {
    if (failure != null) {
      return false;
    }
    if (events.isEmpty() || events.getFirstTime() > deadline) {
      time = Math.max(time, deadline);
      return false;
    }
    time = events.getFirstTime();
    Runnable action = events.removeFirstAction();
    addToFingerprint(time);
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
    return true;
  }

  /** Ends the simulation after the current event. Only the first failure is kept. */
  public void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  public void addToFingerprint(long value) {
    fingerprint = Long.rotateLeft(fingerprint ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  /** Returns a hash of the time of every event and the content of every frame so far. */
  public long getFingerprint() {
    return fingerprint;
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  /** Writes one trace line, made of the time and {@code parts}, if tracing is on. */
  public void trace(@Nullable Object... parts) {
    if (traceOutput != null) {
      StringBuilder line = new StringBuilder(formatTime());
      for (Object part : parts) {
        line.append(' ').append(part);
      }
      traceOutput.accept(line.toString());
    }
  }

  private String formatTime() {
    return "%d.%06d".formatted(time / SECOND, time % SECOND / MICROSECOND);
  }

  /** Returns the time since 1970, on which all processes agree. */
  public long getWallClockMillis() {
    return (getTime() + 1_000_000_000 * SECOND) / MILLISECOND;
  }
}
