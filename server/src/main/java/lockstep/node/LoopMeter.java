package lockstep.node;

import java.time.Duration;
import java.util.List;
import lockstep.replica.ShardHost;
import lockstep.transport.EventLoop;

/**
 * Measures what one event loop spends on each shard, and how long it waits for a CPU. Confined to
 * that loop, except for {@link #getReading}.
 */
final class LoopMeter {
  /** Passed to {@link #startWork} for work that belongs to no single shard. */
  static final int SHARED = -1;

  private static final int IDLE = -2;
  private static final long SMOOTHING_NANOS = Duration.ofSeconds(2).toNanos();

  /** A single pause is not slowness: five of these ticks must be delayed. */
  private static final int DELAY_SAMPLE_COUNT = 9;

  /**
   * The recent state of the loop.
   *
   * @param delayNanos the time per tick in which it had work but did not run
   * @param followerUtilization the fraction of its time for shards that the node does not lead
   */
  record Reading(long delayNanos, double followerUtilization, long commitLatencyNanos) {}

  private final EventLoop loop;
  private final long tickNanos;
  private final long[] tickNanosByShard;
  private final long[] totalNanosByShard;
  private final MovingMedian delays = new MovingMedian(DELAY_SAMPLE_COUNT);

  private volatile Reading reading = new Reading(0, 0, 0);
  private int currentShard = IDLE;
  private long clockNanos;
  private long busyNanos;
  private long lastTickNanos;
  private long lastCpuNanos;

  LoopMeter(EventLoop loop, int shardCount, long tickNanos) {
    this.loop = loop;
    this.tickNanos = tickNanos;
    tickNanosByShard = new long[shardCount];
    totalNanosByShard = new long[shardCount];
    lastTickNanos = loop.nanoTime();
  }

  Reading getReading() {
    return reading;
  }

  /** Returns the time spent on {@code shard} up to the last tick, with its part of shared work. */
  long getBusyNanos(int shard) {
    return totalNanosByShard[shard];
  }

  /** Charges the time from the last {@link #recordClock} until the next to {@code shard}. */
  void startWork(int shard) {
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

  void handleTick(List<ShardHost> hosts, long commitLatencyNanos) {
    long elapsedNanos = Math.max(1, clockNanos - lastTickNanos);
    long cpuNanos = loop.getCpuNanos();
    // The loop's own work is subtracted, because that would delay any other node as much.
    long waitNanos = Math.max(elapsedNanos - tickNanos, busyNanos) - (cpuNanos - lastCpuNanos);
    delays.add(Math.max(0, waitNanos));
    double followerUtilization = (double) distributeBusyTime(hosts) / elapsedNanos;
    double previous = reading.followerUtilization();
    double weight = (double) elapsedNanos / (elapsedNanos + SMOOTHING_NANOS);
    reading =
        new Reading(
            delays.getMedian(),
            previous + weight * (followerUtilization - previous),
            commitLatencyNanos);
    lastTickNanos = clockNanos;
    lastCpuNanos = cpuNanos;
    busyNanos = 0;
  }

  /** Adds this tick to the shards' totals, and returns the part of those that have no leader. */
  private long distributeBusyTime(List<ShardHost> hosts) {
    long attributedNanos = 1;
    for (ShardHost host : hosts) {
      attributedNanos += tickNanosByShard[host.getShard()];
    }
    long followerNanos = 0;
    for (ShardHost host : hosts) {
      int shard = host.getShard();
      long nanos = (long) ((double) tickNanosByShard[shard] * busyNanos / attributedNanos);
      tickNanosByShard[shard] = 0;
      totalNanosByShard[shard] += nanos;
      followerNanos += host.getLeadership() == null ? nanos : 0;
    }
    return followerNanos;
  }
}
