package lockstep.replica.wal;

import lockstep.raft.EntryId;
import lockstep.raft.LogEntry;
import lockstep.raft.LogPrefix;
import lockstep.wire.Codec;
import lockstep.wire.Tag;

/** A record of the node's write-ahead log. */
public sealed interface WalRecord {
  Codec<WalRecord> CODEC = Codec.of(WalRecord.class);

  int shard();

  /**
   * Replaces the entries from {@code index} on.
   *
   * @param commitIndex the replica's commit index when it wrote this record
   */
  @Tag(0)
  record Entry(int shard, long index, long commitIndex, LogEntry entry) implements WalRecord {}

  /** Empties the log, which continues after a snapshot of {@code prefix}. */
  @Tag(1)
  record Reset(int shard, LogPrefix prefix) implements WalRecord {}

  /** The latest such record of a shard is always retained; a checkpoint repeats it. */
  sealed interface Identity extends WalRecord {
    long replicaId();
  }

  /** The node hosts replica {@code replicaId}, which has voted for {@code votedFor} (0: nobody). */
  @Tag(2)
  record Vote(int shard, long replicaId, long term, long votedFor) implements Identity {}

  /** The node deleted replica {@code replicaId}, and never creates one with this or a lower id. */
  @Tag(3)
  record Tombstone(int shard, long replicaId) implements Identity {}

  /**
   * The replica has committed {@code entry}. It follows every {@link Vote}, so one is always
   * retained, and shows that the snapshot is missing if the log does not reach {@code entry}.
   */
  @Tag(150)
  record Commit(int shard, EntryId entry) implements WalRecord {}

  /**
   * One of a sequence that repeats all entries after the snapshot. The sequence replaces the log at
   * the record with {@code isLast}, so one that a crash interrupts has no effect.
   */
  @Tag(151)
  record EntryCopy(int shard, long index, boolean isFirst, boolean isLast, LogEntry entry)
      implements WalRecord {}
}
