package lockstep.shard;

/**
 * Counts that describe a shard's state.
 *
 * @param stateBytes approximately the size of a snapshot
 * @param pendingTransactionCount attempts and parked transactions, as coordinator or participant
 */
public record ShardStatistics(
    long objectCount,
    long stateBytes,
    int sessionCount,
    long retainedResultCount,
    int channelCount,
    long bufferedValueCount,
    long heldDeliveryCount,
    int pendingTransactionCount,
    long outboxMessageCount,
    int bundleCount) {}
