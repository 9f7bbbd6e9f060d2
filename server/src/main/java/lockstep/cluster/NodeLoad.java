package lockstep.cluster;

import java.util.List;

/**
 * What a node has measured of itself. Every node sends it to all others once per failure timeout.
 *
 * @param leadingNanos for how long in all its JVM has led a shard, and so compiled that code
 * @param peakDelayNanos how long its work has recently waited, at worst, for a CPU or for the disk
 * @param isSlow whether its delay is, or has recently been, far above that of the other nodes
 * @param coreCount how many of its loops can run at one time
 * @param shards those that the node leads
 */
public record NodeLoad(
    long leadingNanos,
    long peakDelayNanos,
    boolean isSlow,
    int coreCount,
    List<LoopLoad> loops,
    List<ShardLoad> shards,
    NodeCapacity capacity) {
  /** The time of leading after which a JVM has left the interpreter. */
  private static final long COLD_NANOS = 5_000_000_000L;

  /** Returns whether even one shard may still overload the node. */
  public boolean isCold() {
    return leadingNanos < COLD_NANOS;
  }

  /** An event loop, with the fraction of its time for shards that the node does not lead. */
  public record LoopLoad(double followerUtilization) {}

  /**
   * A leader's report on its shard.
   *
   * @param utilization the fraction of its event loop's time that the shard takes
   * @param laggingNodeIds the nodes whose replicas could not take over at once
   */
  public record ShardLoad(int shard, double utilization, List<Integer> laggingNodeIds) {}
}
