package lockstep.simulation.cluster;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import lockstep.environment.NodeOptions;
import lockstep.shard.ShardOptions;
import lockstep.shard.topic.TopicLayout;
import lockstep.simulation.environment.Scheduler;
import lockstep.time.Timeouts;

/**
 * The size, the settings and the hardware of one seed's cluster. The storage limits are small, so
 * that snapshots, WAL deletion and snapshot transfer happen within a few seconds.
 *
 * @param maxNetworkLatency nanoseconds, like the other delays
 */
public record ClusterProfile(
    int nodeCount,
    int replicaCount,
    int shardCount,
    int maxLoopCount,
    int walSegmentBytes,
    long minWalBytes,
    int logCacheBytes,
    int maxDirectClients,
    Duration replacementDelay,
    ShardOptions shardOptions,
    long maxNetworkLatency,
    long socketBufferBytes,
    long maxSyncLatency,
    long maxWakeUpDelay) {
  /**
   * Failure timeouts that progress may wait for: a detection, an election and the settling time.
   */
  private static final int MAX_AWAITED_TIMEOUT_COUNT = 30;

  /** Draws a profile from the seed of {@code scheduler}. */
  public static ClusterProfile drawProfile(Scheduler scheduler) {
    return drawProfile(scheduler, scheduler.getRandom().nextInt(1, 6));
  }

  /** As {@link #drawProfile(Scheduler)}, for a cluster that must have {@code shardCount} shards. */
  public static ClusterProfile drawProfile(Scheduler scheduler, int shardCount) {
    SplittableRandom random = scheduler.getRandom();
    int replicaCount = random.nextInt(4) == 0 ? 5 : 3;
    int walSegmentBytes = (32 << 10) << random.nextInt(4);
    Timeouts defaults = Timeouts.DEFAULTS;
    Duration takerTimeout =
        random.nextBoolean()
            ? defaults.takerTimeout()
            : Duration.ofMillis(random.nextInt(1200, 2000));
    boolean variesAllTimeouts = random.nextInt(3) == 0;
    Duration failureTimeout =
        variesAllTimeouts
            ? Duration.ofMillis(scheduler.drawLogUniform(100, 6000))
            : defaults.failureTimeout();
    Duration reconnectTimeout =
        variesAllTimeouts && random.nextBoolean()
            ? Duration.ofMillis(scheduler.drawLogUniform(50, takerTimeout.toMillis()))
            : defaults.reconnectTimeout();
    List<Integer> batchSizes = List.of(ShardOptions.DEFAULTS.maxBatchSize(), 1, 2, 3);
    return new ClusterProfile(
        replicaCount + Math.max(0, random.nextInt(-2, replicaCount == 3 ? 3 : 2)),
        replicaCount,
        shardCount,
        random.nextInt(1, 4),
        walSegmentBytes,
        (long) walSegmentBytes << random.nextInt(4),
        (int) scheduler.drawLogUniform(64, 64 << 10),
        // With a small limit, clients change between forwarding and direct connections.
        scheduler.drawElement(List.of(0, 0, 0, 3, NodeOptions.DEFAULT_MAX_DIRECT_CLIENTS)),
        random.nextBoolean()
            ? NodeOptions.DEFAULT_REPLACEMENT_DELAY
            : Duration.ofMillis(scheduler.drawLogUniform(100, 2000)),
        new ShardOptions(
            new Timeouts(
                takerTimeout.plusMillis(scheduler.drawLogUniform(100, 6000)),
                takerTimeout,
                reconnectTimeout,
                failureTimeout),
            batchSizes.get(Math.floorMod(scheduler.getSeed(), batchSizes.size())),
            drawTopicLayout(scheduler.getSeed()),
            /* retainedReturnBytes= */ 512 << Math.floorMod(scheduler.getSeed(), 3)),
        scheduler.drawLogUniform(50 * MICROSECOND, 4 * MILLISECOND),
        scheduler.drawLogUniform(4 << 10, 256 << 10),
        scheduler.drawLogUniform(50 * MICROSECOND, 8 * MILLISECOND),
        scheduler.drawLogUniform(5 * MICROSECOND, 500 * MICROSECOND));
  }

  /** Stretches {@code nanos}, which suits the default failure timeout, if this one is longer. */
  public long scaleDuration(long nanos) {
    double ratio =
        (double) shardOptions.timeouts().failureTimeout().toNanos()
            / Timeouts.DEFAULTS.failureTimeout().toNanos();
    return (long) (nanos * Math.max(1, ratio));
  }

  /** Extends the limit {@code nanos} for progress by the waits of a longer failure timeout. */
  public long extendTimeout(long nanos) {
    long excessNanos =
        shardOptions
            .timeouts()
            .failureTimeout()
            .minus(Timeouts.DEFAULTS.failureTimeout())
            .toNanos();
    return nanos + MAX_AWAITED_TIMEOUT_COUNT * Math.max(0, excessNanos);
  }

  /** Returns whether takers have the production timeout, which no server fault may use up. */
  public boolean hasDefaultTakerTimeout() {
    return shardOptions.timeouts().takerTimeout().equals(Timeouts.DEFAULTS.takerTimeout());
  }

  /** Returns sizes at which a few values fill a block, a segment and a window. */
  private static TopicLayout drawTopicLayout(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int blockBytes = 64 << random.nextInt(5);
    return new TopicLayout(
        /* alignmentBytes= */ 512,
        blockBytes,
        blockBytes << random.nextInt(4),
        1024 << random.nextInt(6));
  }
}
