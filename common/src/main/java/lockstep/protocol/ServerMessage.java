package lockstep.protocol;

import java.util.List;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What a server sends to a client after its {@link HandshakeReply}. The messages of one shard's
 * leader arrive in the order in which its state machine produced them, and describe only committed
 * state. When its term ends, the rest are dropped and a {@link RouteChanged} follows.
 */
public sealed interface ServerMessage {
  /** Returns the size of the value that a reply, a delivery or a watch event carries. */
  default int countValueBytes() {
    if (this instanceof Reply reply) {
      return reply.result().countPayloadBytes();
    } else if (this instanceof ReadReply reply) {
      return reply.object() == null ? 0 : reply.object().countBytes();
    } else if (this instanceof ScanReply reply) {
      return reply.page().countBytes();
    } else if (this instanceof Delivered delivered) {
      return delivered.delivery().value().length;
    }
    return this instanceof WatchEvent event && event.value() != null ? event.value().length : 0;
  }

  /** Answers {@link ClientMessage.Heartbeat}. Also sent while the client's frames are not read. */
  @Tag(0)
  record HeartbeatReply() implements ServerMessage {}

  /**
   * Sent first on every connection, and again when it changes.
   *
   * @param isAvailable false if this node is leaving or reaches no majority of the nodes
   * @param liveNodeIds the nodes that this node reaches, and itself
   * @param acceptsDirectTraffic whether the cluster has so few clients that each should connect to
   *     every leader that it uses
   * @param unreachableShards the shards that this node has not reached for longer than an election
   */
  @Tag(14)
  record GatewayStatus(
      boolean isAvailable,
      List<Integer> liveNodeIds,
      boolean acceptsDirectTraffic,
      List<Integer> unreachableShards)
      implements ServerMessage {
    public GatewayStatus(
        boolean isAvailable, List<Integer> liveNodeIds, boolean acceptsDirectTraffic) {
      this(isAvailable, liveNodeIds, acceptsDirectTraffic, List.of());
    }
  }

  /**
   * The cluster has reached {@code version}, which is at least 5. Sent before {@link ClusterView},
   * and again when it changes, to a client whose handshake offered it.
   */
  @Tag(212)
  record ClusterVersion(int version) implements ServerMessage {}

  /** Sent second on every connection, and again when the set of nodes changes. */
  @Tag(1)
  record ClusterView(List<NodeAddress> nodes, List<ShardRoute> routes) implements ServerMessage {}

  /**
   * This node now forwards the shard's messages to {@code route}'s leader, or to nobody. If the
   * term or the leader is new, earlier messages of the shard may have been lost in either
   * direction.
   */
  @Tag(2)
  record RouteChanged(ShardRoute route) implements ServerMessage {}

  /** A message for {@code shard} was dropped, because it reached no leader that could accept it. */
  @Tag(3)
  record NotLeader(int shard) implements ServerMessage {}

  /** The session is bound. Echoes {@link ClientMessage.Attach#attachId}. */
  @Tag(4)
  record Attached(int shard, long attachId, long sessionId, long takerEpoch)
      implements ServerMessage {}

  /**
   * The leader dropped a session message, and drops later ones on this connection until the next
   * {@link ClientMessage.Attach}.
   *
   * @param attachId the binding that ended, or 0 if the leader knew none on this connection
   * @param missingBundle a bundle to send with {@link ClientMessage.InstallBundle} after attaching
   */
  @Tag(5)
  record Detached(int shard, long attachId, @Nullable BundleId missingBundle)
      implements ServerMessage {}

  /** The session has ended, and the outcome of its unanswered requests is unknown. */
  @Tag(6)
  record SessionExpired(int shard, long sessionId) implements ServerMessage {}

  /**
   * The result of a request. Replies need not arrive in sequence order.
   *
   * @param receipt names a committed log entry that covers the result
   */
  @Tag(7)
  record Reply(int shard, long sessionId, long sequence, CommitReceipt receipt, Result result)
      implements ServerMessage {}

  /**
   * A transaction with code {@code bundleId} was forwarded to the shard of {@code key}, which had
   * {@code keyIndex} in its prediction. It is sent for a sample of them, and waits for no commit.
   */
  @Tag(60)
  record OriginHint(@Nullable BundleId bundleId, ObjectName key, int keyIndex)
      implements ServerMessage {}

  /** A transaction or a read has reached another shard than its pool. It waits for no commit. */
  @Tag(190)
  record PoolHints(List<PoolHint> hints) implements ServerMessage {}

  /** Answers a read that has reached neither the home nor the pool of its key. */
  @Tag(191)
  record ReadMoved(int shard, long readId) implements ServerMessage {}

  /** Answers {@link ClientMessage.Read}; {@code object} is null if the name is absent. */
  @Tag(8)
  record ReadReply(int shard, long readId, CommitReceipt receipt, @Nullable StoredObject object)
      implements ServerMessage {}

  /** Answers {@link ClientMessage.Scan}. A page that is not the last can be empty. */
  @Tag(70)
  record ScanReply(int shard, long readId, CommitReceipt receipt, ScanPage page)
      implements ServerMessage {}

  /** Answers {@link ClientMessage.OpenSnapshot}. Every shard has its part of the cut. */
  @Tag(240)
  record SnapshotOpened(int shard, long readId, CommitReceipt receipt, long cutId)
      implements ServerMessage {}

  /** Answers the read of a key that {@code pool} has in the cut. That shard's scans list it. */
  @Tag(241)
  record SnapshotKeyMoved(int shard, long readId, int pool) implements ServerMessage {}

  /** Answers a read or a scan of a cut that the shard no longer has. */
  @Tag(242)
  record SnapshotLost(int shard, long readId) implements ServerMessage {}

  /** Covers the deliveries and watch events that follow, unless an earlier reply did. */
  @Tag(120)
  record Committed(int shard, CommitReceipt receipt) implements ServerMessage {}

  /**
   * Uses one unit of the demand of {@code windowId}. {@code deliveryNumber} increases per session,
   * from 1.
   */
  @Tag(9)
  record Delivered(
      int shard, long sessionId, long deliveryNumber, int windowId, DeliveredValue delivery)
      implements ServerMessage {}

  /**
   * The session has demand on a channel that was deleted, or that is closed and empty while no
   * other session holds a value without itself waiting on a take. The demand stays until cancelled;
   * on a deleted channel it is never served. A deletion is also reported if it removed a {@link
   * Delivered} value, whose event may have been lost. The client answers with {@link
   * Operation.CancelDemand}.
   *
   * @param nextSequence the session's first request that the shard had not admitted when this held
   */
  @Tag(10)
  record ChannelDrained(int shard, long sessionId, ObjectName channel, long nextSequence)
      implements ServerMessage {}

  /** The session's deliveries, demand and reservations from before {@code takerEpoch} are void. */
  @Tag(11)
  record TakerExpired(int shard, long sessionId, long takerEpoch) implements ServerMessage {}

  /**
   * A commit wrote a watched object. Versions increase. A watch that is too far behind skips to the
   * current version.
   *
   * @param value the encoded value, or null if the object was deleted, which ends the watch
   * @param isCatchUp whether it replaces the events that the shard has dropped
   */
  @Tag(12)
  record WatchEvent(
      int shard,
      long sessionId,
      ObjectName name,
      long version,
      byte @Nullable [] value,
      boolean isCatchUp)
      implements ServerMessage {}

  /**
   * Answers a {@link ClientMessage.Read} that would wait behind too many others, or whose receipt
   * is invalid.
   */
  @Tag(20)
  record ReadRefused(int shard, long readId, String reason) implements ServerMessage {}

  /** Answers a fail-fast read of a key that is granted to {@code unreachableShard}. */
  @Tag(22)
  record ReadBlocked(int shard, long readId, int unreachableShard) implements ServerMessage {}

  /**
   * Answers a {@link ClientMessage.Attach} that would open one session too many, or whose receipt
   * is invalid.
   */
  @Tag(21)
  record AttachRefused(int shard, String reason) implements ServerMessage {}

  /** Answers a {@link ClientMessage.Query} for which the client lacks a permission. */
  @Tag(230)
  record ReadDenied(int shard, long readId, Result.Failed denial) implements ServerMessage {}

  /** The session gets no further events of {@code name}, which it may no longer read. */
  @Tag(231)
  record WatchDenied(int shard, long sessionId, ObjectName name, Result.Failed denial)
      implements ServerMessage {}
}
