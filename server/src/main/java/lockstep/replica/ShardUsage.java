package lockstep.replica;

import lockstep.cluster.NodeLoad.ShardLoad;
import lockstep.replica.topic.SegmentUsage;
import org.jspecify.annotations.Nullable;

/**
 * What a shard costs the node.
 *
 * @param pinnedPosition the lowest write-ahead log position that it needs
 * @param followerPosition the lowest position that its live followers need
 * @param stateBytes estimated size of a checkpoint: a snapshot, or the entries of an unloaded
 *     replica
 * @param stateHeapBytes estimated memory of its state
 * @param heapBytes estimated memory of its state and its cached entries
 * @param replayExcessBytes further memory that loading the state again would need for a while
 * @param logBytes size of its entries since its last snapshot
 * @param copiedBytes size of the entries that each of its checkpoints appends again
 * @param entryCount number of its entries in the write-ahead log
 * @param load null unless the node leads the shard and has measured its load
 * @param isSettled whether it has no replica, or one that serves as a voter
 */
public record ShardUsage(
    long pinnedPosition,
    long followerPosition,
    long stateBytes,
    long stateHeapBytes,
    long heapBytes,
    long replayExcessBytes,
    long logBytes,
    long copiedBytes,
    long entryCount,
    @Nullable ShardLoad load,
    boolean isCheckpointing,
    boolean isSettled,
    SegmentUsage segments) {
  static ShardUsage createWithoutReplica(
      long pinnedPosition, boolean isSyncing, boolean isSettled) {
    return new ShardUsage(
        pinnedPosition,
        Long.MAX_VALUE,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        null,
        isSyncing,
        isSettled,
        SegmentUsage.NONE);
  }
}
