package lockstep.replica.context;

import java.time.Duration;
import java.util.function.IntPredicate;
import lockstep.metrics.LatencyHistogram;
import lockstep.metrics.MovingMedian;
import lockstep.transport.EventLoop;

/**
 * Measures what one event loop spends on each shard, how long it waits for a CPU, and how long its
 * commits take. Confined to that loop, except for {@link #getReading} and {@link #hasBacklog}.
 */
public final class LoopMeter {
  /** Passed to {@link #startWork} for work that belongs to no single shard. */
  public static final int SHARED = -1;

  private static final int IDLE = -2;
  private static final long MIN_COMMIT_NANOS = 500_000;
  private static final long SMOOTHING_NANOS = Duration.ofSeconds(2).toNanos();

  /** A single pause is not slowness: five of these ticks must be delayed. */
  private static final int DELAY_SAMPLE_COUNT = 9;

  private static final int BACKLOG_TICK_COUNT = 3;

  /**
   * The recent state of the loop.
   *
   * @param delayNanos the time per tick in which it had work but did not run
   * @param followerUtilization the fraction of its time for shards that the node does not lead
   */
  public record Reading(long delayNanos, double followerUtilization, long commitLatencyNanos) {}

  private final EventLoop loop;
  private final long tickNanos;
  private final long[] tickNanosByShard;
  private final long[] totalNanosByShard;
  private final MovingMedian delays = new MovingMedian(DELAY_SAMPLE_COUNT);

  private volatile long lastDrainedNanos;
  private volatile Reading reading = new Reading(0, 0, MIN_COMMIT_NANOS);
  private LatencyHistogram.Counts previousCommitCounts = LatencyHistogram.Counts.ZERO;
  private int currentShard = IDLE;
  private long clockNanos;
  private long busyNanos;
  private long lastTickNanos;
  private long nextTickNanos;
  private long lastCpuWaitNanos;

  LoopMeter(EventLoop loop, int shardCount, long tickNanos) {
    this.loop = loop;
    this.tickNanos = tickNanos;
    tickNanosByShard = new long[shardCount];
    totalNanosByShard = new long[shardCount];
    lastTickNanos = loop.nanoTime();
    lastDrainedNanos = lastTickNanos;
    nextTickNanos = lastTickNanos + tickNanos;
  }

  public Reading getReading() {
    return reading;
  }

  /** Notes that no input waits. */
  public void recordDrained() {
    lastDrainedNanos = clockNanos;
  }

  /** Returns whether input has waited throughout the last ticks. An idle loop drains at each. */
  public boolean hasBacklog(long nowNanos) {
    return nowNanos - lastDrainedNanos > BACKLOG_TICK_COUNT * tickNanos;
  }

  /** Returns whether the loop has a backlog, or waits for a CPU for half of its time. */
  public boolean isOverloaded() {
    return hasBacklog(clockNanos) || 2 * reading.delayNanos() > tickNanos;
  }

  /** Returns the time spent on {@code shard} up to the last tick, with its part of shared work. */
  public long getBusyNanos(int shard) {
    return totalNanosByShard[shard];
  }

  /** Charges the time from the last {@link #recordClock} until the next to {@code shard}. */
  public void startWork(int shard) {
    currentShard = shard;
  }

  void recordClock(long nowNanos) {
    if (currentShard != IDLE) {
      busyNanos += nowNanos - clockNanos;
      if (currentShard != SHARED) {
        tickNanosByShard[currentShard] += nowNanos - clockNanos;
      }
      currentShard = IDLE;
    }
    clockNanos = nowNanos;
  }

  public void handleTick(IntPredicate isLed, LatencyHistogram commitLatencies) {
    long elapsedNanos = Math.max(1, clockNanos - lastTickNanos);
    long cpuWaitNanos = loop.getCpuWaitNanos();
    // The loop's own work is subtracted, because that would delay any other node as much.
    delays.add(
        Math.max(0, clockNanos - nextTickNanos - busyNanos) + cpuWaitNanos - lastCpuWaitNanos);
    double followerUtilization = (double) distributeBusyTime(isLed) / elapsedNanos;
    double previous = reading.followerUtilization();
    double weight = (double) elapsedNanos / (elapsedNanos + SMOOTHING_NANOS);
    reading =
        new Reading(
            delays.getMedian(),
            previous + weight * (followerUtilization - previous),
            estimateCommitNanos(commitLatencies.getCounts()));
    lastTickNanos = clockNanos;
    lastCpuWaitNanos = cpuWaitNanos;
    busyNanos = 0;
  }

  /** Returns the delay of the next tick. The loops of a node tick together, in one wake-up. */
  public long scheduleTick() {
    long nowNanos = loop.nanoTime();
    long latestNanos = nowNanos + tickNanos * 3 / 2;
    nextTickNanos = latestNanos - Math.floorMod(latestNanos, tickNanos);
    return nextTickNanos - nowNanos;
  }

  /** Moves by up to a quarter toward the median since the last tick, which ignores a pause. */
  private long estimateCommitNanos(LatencyHistogram.Counts counts) {
    long previousNanos = reading.commitLatencyNanos();
    Double medianSeconds = counts.subtract(previousCommitCounts).estimateSeconds(0.5);
    previousCommitCounts = counts;
    if (medianSeconds == null) {
      return previousNanos;
    }
    long medianNanos = Math.max(MIN_COMMIT_NANOS, (long) (medianSeconds * 1e9));
    return previousNanos + (Math.min(medianNanos, 2 * previousNanos) - previousNanos) / 4;
  }

  /** Adds this tick to the shards' totals, and returns the part of those that have no leader. */
  private long distributeBusyTime(IntPredicate isLed) {
    long attributedNanos = 1;
    for (long nanos : tickNanosByShard) {
      attributedNanos += nanos;
    }
    long followerNanos = 0;
    for (int shard = 0; shard < tickNanosByShard.length; shard++) {
      long nanos = (long) ((double) tickNanosByShard[shard] * busyNanos / attributedNanos);
      tickNanosByShard[shard] = 0;
      totalNanosByShard[shard] += nanos;
      followerNanos += nanos > 0 && !isLed.test(shard) ? nanos : 0;
    }
    return followerNanos;
  }
}
