package lockstep.replica.checkpoint;

import lockstep.replica.context.OutputBatch;
import lockstep.replica.wal.RecoveredShard;
import lockstep.replica.wal.WalRecord;
import org.jspecify.annotations.Nullable;

/** A shard's latest vote or tombstone, which outlives its replicas, and the shard's WAL pin. */
public final class IdentityStore {
  private final OutputBatch batch;
  private WalRecord.@Nullable Identity identity;
  private long position;
  private long pinnedPosition;

  public IdentityStore(OutputBatch batch) {
    this.batch = batch;
  }

  public void restore(RecoveredShard recovered) {
    identity = recovered.identity();
    position = recovered.identityPosition();
  }

  /** Returns the id of the current or the last replica, or 0 if there has been none. */
  public long getReplicaId() {
    return identity == null ? 0 : identity.replicaId();
  }

  public long save(WalRecord.Identity record) {
    identity = record;
    position = batch.addRecord(record);
    return position;
  }

  /** Repeats the record, if there is one, so that the pin can pass its previous copy. */
  public void saveAgain() {
    if (identity != null) {
      save(identity);
    }
  }

  public boolean isSynced(long syncedPosition) {
    return identity == null || position < syncedPosition;
  }

  /**
   * Returns the lowest position that the shard needs. It moves only to durable records, so nothing
   * is deleted before its successor is safe.
   *
   * @param entryPosition that of the first entry that the snapshot lacks, or Long.MAX_VALUE
   */
  public long advancePin(long entryPosition, long syncedPosition) {
    if (identity == null) {
      pinnedPosition = syncedPosition;
    } else if (position < syncedPosition
        && (entryPosition < syncedPosition || entryPosition == Long.MAX_VALUE)) {
      pinnedPosition = Math.min(position, entryPosition);
    }
    return pinnedPosition;
  }
}
