package lockstep.replica;

/**
 * What a shard costs the node.
 *
 * @param pinnedPosition the lowest write-ahead log position that it needs
 * @param followerPosition the lowest position that its live followers need
 * @param heapBytes estimated memory of its state and its cached entries
 * @param logBytes size of its entries since its last snapshot
 * @param inputCount messages that it has handled as leader since the node started
 * @param isSettled whether it has no replica, or one that serves as a voter
 */
public record ShardUsage(
    long pinnedPosition,
    long followerPosition,
    long stateBytes,
    long heapBytes,
    long logBytes,
    long inputCount,
    boolean isCheckpointing,
    boolean isSettled) {}
