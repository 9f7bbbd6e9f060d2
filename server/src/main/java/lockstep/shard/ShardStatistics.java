package lockstep.shard;

import lockstep.shard.object.SizeCounter;
import lockstep.shard.topic.TopicUsage;

/**
 * Counts that describe a shard's state.
 *
 * @param stateBytes approximately the size of a snapshot
 * @param parkedWriteCount puts and reservations that wait for room in a channel
 * @param pendingTransactionCount attempts and parked transactions, as coordinator or participant
 * @param adoptedKeyCount the keys of other shards that this one owns as a pool
 * @param moveCount how often a key has left this shard, its home
 * @param cutCount the instants of which clients have open snapshots
 */
public record ShardStatistics(
    long objectCount,
    long stateBytes,
    int sessionCount,
    long retainedResultCount,
    int channelCount,
    long bufferedValueCount,
    long heldDeliveryCount,
    long parkedWriteCount,
    int pendingTransactionCount,
    long outboxMessageCount,
    int bundleCount,
    int adoptedKeyCount,
    long moveCount,
    int cutCount,
    TopicUsage topics) {
  public static final int OBJECT_OVERHEAD_BYTES = SizeCounter.OBJECT_OVERHEAD_BYTES;
  public static final int VALUE_OVERHEAD_BYTES = 64;

  /** Returns {@link #stateBytes} plus the approximate size of the JVM objects that hold them. */
  public long estimateHeapBytes() {
    return stateBytes
        + OBJECT_OVERHEAD_BYTES * objectCount
        + VALUE_OVERHEAD_BYTES * (bufferedValueCount + retainedResultCount)
        + 256 * (heldDeliveryCount + outboxMessageCount)
        + 1024L * (sessionCount + channelCount + pendingTransactionCount);
  }
}
