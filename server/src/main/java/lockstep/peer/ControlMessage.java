package lockstep.peer;

import java.util.List;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.NodeLoad;
import lockstep.cluster.PlacementChange;
import lockstep.cluster.Route;
import lockstep.cluster.Shortage;
import lockstep.evaluation.StalledCalls;
import lockstep.peer.PeerHello.Boot;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A message between the control loops of two nodes. */
public sealed interface ControlMessage {
  Codec<ControlMessage> CODEC = Codec.of(ControlMessage.class);

  /** The lane of control connections. */
  int LANE = 0;

  /**
   * The heartbeat of a pair of nodes; answered with a {@link Pong} on the same connection.
   *
   * @param lastPongNanos the {@link Pong#nanos} of the receiver's last answer, which bounds the age
   *     of this message; null unless the sender counts the receiver as alive
   * @param nanos the sender's clock
   * @param livePeerIds the peers that answer the sender
   * @param exchangingPeerIds the peers whose messages may depend on a later position than that of
   *     {@code progress}
   */
  @Tag(0)
  record Ping(
      Progress progress,
      @Nullable Long lastPongNanos,
      long nanos,
      List<Integer> livePeerIds,
      List<Integer> exchangingPeerIds)
      implements ControlMessage {}

  /**
   * What the sender's witnesses must know. It is not answered.
   *
   * @param isVerified whether the log below {@code syncedPosition} is known to lack nothing that an
   *     earlier boot promised
   */
  @Tag(20)
  record Progress(long syncedPosition, boolean isVerified) implements ControlMessage {}

  /** The sender closes its connection for {@link Progress}, but keeps running. */
  @Tag(21)
  record ReportsEnded() implements ControlMessage {}

  /**
   * Shows that messages flow in both directions.
   *
   * @param nanos the clock of the answering node
   * @param pingNanos the {@link Ping#nanos} that it answers
   * @param callerPort the port from which the answering node sees the connection come
   * @param isCallerAlive whether the answering node reaches the caller at its address
   * @param isDegraded whether the answering node should lead no shard
   * @param observations what the answering node has seen of the caller's earlier boots
   * @param attestation null if a rollback of the caller's disk could be consistent with {@code
   *     observations}
   */
  @Tag(1)
  record Pong(
      long incarnation,
      long nanos,
      long pingNanos,
      int callerPort,
      boolean isCallerAlive,
      boolean isDegraded,
      @Nullable Shortage shortage,
      List<Observation> observations,
      @Nullable Attestation attestation)
      implements ControlMessage {}

  /** Routes that changed, or all of them on a new connection. */
  @Tag(2)
  record Routes(List<Route> routes) implements ControlMessage {}

  /** The set of nodes changed. */
  @Tag(3)
  record DescriptorChanged(ClusterDescriptor descriptor) implements ControlMessage {}

  /** What the sender has measured of itself. */
  @Tag(4)
  record Load(NodeLoad load) implements ControlMessage {}

  /** The planner asks the leader of a shard for {@code change}. */
  @Tag(5)
  record ChangePlacement(PlacementChange change) implements ControlMessage {}

  /**
   * A node could not abort {@code call}, so the receiver must not run it for {@code refusalNanos}.
   */
  @Tag(30)
  record CallStalled(StalledCalls.CallDigest call, long refusalNanos) implements ControlMessage {}

  /** A call that the sender can still abort blocks one of its loops, whose shards are silent. */
  @Tag(180)
  record LongCallRunning() implements ControlMessage {}

  /** A node reported in {@code boot} that its log was durable below {@code syncedPosition}. */
  record Observation(Boot boot, long syncedPosition) {}

  /**
   * A witness's statement that its observations cover everything that a node has promised.
   *
   * @param unobservedNodeIds the exceptions: the node's last reports may have been lost, and it may
   *     have continued with these peers
   */
  record Attestation(List<Integer> unobservedNodeIds) {}
}
