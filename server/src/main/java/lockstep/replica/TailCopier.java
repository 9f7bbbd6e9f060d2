package lockstep.replica;

import lockstep.raft.LogEntry;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftReplica;

/**
 * Appends the entries after a replica's snapshot to the write-ahead log again. No snapshot can
 * cover an uncommitted entry, so its record would pin the log for as long as it does not commit.
 */
final class TailCopier {
  private static final long[] NO_POSITIONS = {};

  private final ShardHost host;
  private final RaftReplica raft;
  private final ReplicaContext context;

  private long firstIndex;
  private long copiedBytes;

  /** The positions of the copies from {@code firstIndex} on, until all of them are durable. */
  private long[] pendingPositions = NO_POSITIONS;

  TailCopier(ShardHost host, RaftReplica raft, ReplicaContext context) {
    this.host = host;
    this.raft = raft;
    this.context = context;
  }

  /**
   * Returns the size of the last copy, or 0 if it starts at or before {@code commitIndex}: the next
   * checkpoint then writes a snapshot, and copies nothing.
   */
  long getCopiedBytes(long commitIndex) {
    return firstIndex > commitIndex ? copiedBytes : 0;
  }

  /** Copies the entries after {@code snapshotIndex}, which must be cached. */
  void startCopy(long snapshotIndex) {
    if (pendingPositions.length > 0) {
      return;
    }
    RaftLog log = raft.getLog();
    firstIndex = snapshotIndex + 1;
    copiedBytes = 0;
    pendingPositions = new long[(int) (log.getLastIndex() - snapshotIndex)];
    for (int offset = 0; offset < pendingPositions.length; offset++) {
      long index = firstIndex + offset;
      LogEntry entry = log.getCachedEntry(index);
      copiedBytes += entry.getSizeBytes();
      pendingPositions[offset] =
          context.save(
              host,
              new WalRecord.EntryCopy(
                  host.getShard(), index, index == firstIndex, index == log.getLastIndex(), entry));
    }
  }

  /**
   * Moves the log to the copies if all are below {@code syncedPosition}; returns whether it did.
   */
  boolean tryFinishCopy(long syncedPosition) {
    if (pendingPositions.length == 0
        || pendingPositions[pendingPositions.length - 1] >= syncedPosition) {
      return false;
    }
    raft.getLog().advancePositions(firstIndex, pendingPositions);
    pendingPositions = NO_POSITIONS;
    return true;
  }
}
