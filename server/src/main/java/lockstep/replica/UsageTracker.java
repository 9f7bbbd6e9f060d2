package lockstep.replica;

import org.jspecify.annotations.Nullable;

/**
 * Computes how much of the write-ahead log, the heap and the event loop one shard uses on this
 * node. Confined to the shard's loop, except for {@link #getUsage}.
 */
final class UsageTracker {
  /** Passed as {@code identityPosition} if the shard has no vote or tombstone in the log. */
  static final long NO_IDENTITY = -1;

  private final StateSizeEstimate size = new StateSizeEstimate();
  private long pinnedPosition;
  private long logBytes;
  private volatile ShardUsage usage = new ShardUsage(0, 0, 0, 0, 0, 0, 0, 0, 0, null, false, false);

  ShardUsage getUsage() {
    return usage;
  }

  void countLogBytes(int bytes) {
    logBytes += bytes;
  }

  void handleCheckpoint() {
    logBytes = 0;
    size.handleCheckpoint();
  }

  /** The pin moves only to durable records, so nothing is deleted before its successor is safe. */
  void publishUsage(
      @Nullable Replica replica, long identityPosition, long syncedPosition, boolean isServing) {
    long entryPosition = replica == null ? Long.MAX_VALUE : replica.getFirstNeededPosition();
    if (identityPosition == NO_IDENTITY) {
      pinnedPosition = syncedPosition;
    } else if (identityPosition < syncedPosition
        && (entryPosition < syncedPosition || entryPosition == Long.MAX_VALUE)) {
      pinnedPosition = Math.min(identityPosition, entryPosition);
    }
    size.handleTick(replica, logBytes - (replica == null ? 0 : replica.getUnappliedBytes()));
    GroupMaintenance maintenance = replica == null ? null : replica.getMaintenance();
    usage =
        new ShardUsage(
            pinnedPosition,
            replica == null ? Long.MAX_VALUE : replica.getFollowerPosition(),
            size.getStateBytes()
                + (replica == null ? 0 : replica.getTailCopier().getSuspendedBytes()),
            size.getHeapBytes(),
            size.getHeapBytes() + (replica == null ? 0 : replica.getLogCacheBytes()),
            size.getReplayExcessBytes(),
            logBytes,
            replica == null ? 0 : replica.getTailCopier().getCopiedBytes(),
            replica == null ? 0 : replica.countLogEntries(),
            maintenance == null ? null : maintenance.getLoad(),
            identityPosition >= syncedPosition
                || (replica != null
                    && (replica.getCheckpointer().isBusy() || replica.getTailCopier().isBusy())),
            isServing);
  }
}
