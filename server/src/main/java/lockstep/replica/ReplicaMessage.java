package lockstep.replica;

import lockstep.raft.RaftMessage;
import lockstep.shard.LinkMessage;
import lockstep.wire.Codec;
import lockstep.wire.Tag;

/** A message from another node, or another event loop, to the host of {@link #shard}. */
public sealed interface ReplicaMessage {
  Codec<ReplicaMessage> CODEC = Codec.of(ReplicaMessage.class);

  int shard();

  /** Dropped unless the node hosts replica {@code targetReplicaId}. */
  @Tag(0)
  record Raft(int shard, long sourceReplicaId, long targetReplicaId, RaftMessage message)
      implements ReplicaMessage {}

  /** Dropped unless the node leads the shard. */
  @Tag(1)
  record Link(int shard, int sourceShard, LinkMessage message) implements ReplicaMessage {}

  /** Asks for the part of the published snapshot at {@code offset}; 0 starts a transfer. */
  @Tag(2)
  record SnapshotRequest(int shard, long transferId, long offset) implements ReplicaMessage {}

  /** Answers a {@link SnapshotRequest}. Empty {@code data} ends the transfer. */
  @Tag(3)
  record SnapshotChunk(int shard, long transferId, long offset, byte[] data)
      implements ReplicaMessage {}
}
