package lockstep.replica.context;

import java.util.List;
import lockstep.cluster.Lineage;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftMessage;
import lockstep.shard.topic.Feed;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A message from another node, or another event loop, to the host of {@link #shard}. */
public sealed interface ReplicaMessage {
  Codec<ReplicaMessage> CODEC = Codec.of(ReplicaMessage.class);

  int shard();

  /**
   * Dropped unless the node hosts replica {@code targetReplicaId}.
   *
   * @param historyId the sender's {@code ForkDetector.getHistoryId}
   */
  @Tag(0)
  record Raft(
      int shard, long sourceReplicaId, long targetReplicaId, long historyId, RaftMessage message)
      implements ReplicaMessage {}

  /** Asks for the published snapshot from {@code offset} on; 0 starts a transfer. */
  @Tag(2)
  record SnapshotRequest(int shard, long transferId, long offset) implements ReplicaMessage {}

  /** Answers a {@link SnapshotRequest}. Empty {@code data} ends the transfer. */
  @Tag(3)
  record SnapshotChunk(int shard, long transferId, long offset, byte[] data)
      implements ReplicaMessage {}

  /** Asks any replica for blocks of the segments of topics. */
  @Tag(210)
  record BlockRequest(int shard, long requestId, List<Feed.Range> ranges)
      implements ReplicaMessage {}

  /** A prefix of the ranges of a {@link BlockRequest}. It is empty if the sender lacks that. */
  @Tag(211)
  record BlockReply(int shard, long requestId, List<byte[]> blocks) implements ReplicaMessage {}

  /** Asks for a {@link LogReport}, also of a node that has no replica. */
  @Tag(20)
  record LogQuery(int shard) implements ReplicaMessage {}

  /**
   * What a node holds of the shard, for the {@code RecoveryGate} of another.
   *
   * @param minReplicaId the id of its replica, or else the lowest id that it has not deleted
   * @param summary null if it has no replica
   * @param quarantinedCommit the last committed entry in its quarantined files, if any
   */
  @Tag(21)
  record LogReport(
      int shard,
      long incarnation,
      long minReplicaId,
      @Nullable ReplicaSummary summary,
      @Nullable EntryId quarantinedCommit)
      implements ReplicaMessage {}

  /**
   * Asks the leader whether it has every entry of the sender's log that may have committed.
   *
   * @param lastCommit the last entry that the sender counts as committed
   */
  @Tag(22)
  record EntryQuery(int shard, EntryId lastCommit, EntryId lastEntry, Lineage lineage)
      implements ReplicaMessage {}

  /**
   * The answer of the leader of {@code term} to an {@link EntryQuery}.
   *
   * @param isSuperseded whether a majority has followed that leader, and its lineage supersedes the
   *     asker's
   */
  @Tag(23)
  record EntryReport(int shard, long term, boolean isReplaceable, boolean isSuperseded)
      implements ReplicaMessage {}

  /** Asks the leader to replace the sender's member {@code replicaId} by a learner. */
  @Tag(40)
  record ReplicaGone(int shard, long replicaId) implements ReplicaMessage {}

  /** The sender's replica has stopped, because its lineage conflicts with the receiver's route. */
  @Tag(41)
  record RivalReplica(int shard, Lineage lineage) implements ReplicaMessage {}

  /**
   * The sender's replica, which the receiver's forced history replaces, has had links in {@code
   * linkEpoch}. Other shards may have counted its commands there. It needs version 5.
   */
  @Tag(42)
  record EpochReused(int shard, int linkEpoch) implements ReplicaMessage {}

  /** A client has proved that the shard committed {@code entry}, which its leader lacked. */
  @Tag(150)
  record CommitLost(int shard, EntryId entry) implements ReplicaMessage {}

  /** A replica's term and the end of its log. {@code isVerified}: it has forgotten nothing. */
  record ReplicaSummary(
      long term, LogPrefix log, long historyId, boolean isVerified, boolean isLeader) {}
}
