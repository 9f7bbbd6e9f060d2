package lockstep.peer;

import java.util.List;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.NodeLoad;
import lockstep.cluster.PlacementChange;
import lockstep.cluster.Route;
import lockstep.evaluation.StalledCalls;
import lockstep.memory.EvictionOffer;
import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.peer.PeerHello.Boot;
import lockstep.shard.routing.KeyReport;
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
   * @param syncedPosition the position below which the sender's WAL is durable
   * @param livePeerIds the peers that answer the sender
   */
  @Tag(0)
  record Ping(long syncedPosition, HostClaim claim, List<Integer> livePeerIds)
      implements ControlMessage {}

  /**
   * Shows that messages flow in both directions.
   *
   * @param callerHostId the caller's host id at the answering node, or 0 if it has none
   * @param isCallerAlive whether the answering node reaches the caller at its address
   * @param isDegraded whether the answering node should lead no shard
   * @param observations what the answering node has seen of the caller's earlier boots
   */
  @Tag(1)
  record Pong(
      long incarnation,
      long callerHostId,
      boolean isCallerAlive,
      boolean isDegraded,
      @Nullable ResourcePressure pressure,
      @Nullable TopicPressure topicPressure,
      List<Observation> observations)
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

  /** Busy keys of a shard that the sender leads. */
  @Tag(190)
  record Keys(KeyReport report) implements ControlMessage {}

  /**
   * Precedes each {@link Pong} if the handshake of both nodes has offered version 5.
   *
   * @param wallMillis the sender's own wall clock
   * @param budgetBytes the sender's disk budget for topics
   * @param evictionBytes the size of its segments above which values must go, or {@link
   *     Long#MAX_VALUE} unless it is near that size and has confirmed it
   * @param offers those of the shards that the sender leads
   */
  @Tag(210)
  record TopicReport(
      long wallMillis, long budgetBytes, long evictionBytes, List<EvictionOffer> offers)
      implements ControlMessage {}

  /** A node reported in {@code boot} that its log was durable below {@code syncedPosition}. */
  record Observation(Boot boot, long syncedPosition) {}

  /** Replaces the sender's host id at the receiver by {@code hostId}, if it is the expected one. */
  record HostClaim(long expectedHostId, long hostId) {}
}
