package lockstep.admin;

import lockstep.cluster.ClusterDescriptor;
import lockstep.protocol.ObjectName;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ShardQuery;
import lockstep.storage.LostRange;
import lockstep.wire.Tag;

/**
 * What an administrator sends after its handshake: one request per frame, and the next only after
 * the {@link AdminReply}.
 */
public sealed interface AdminRequest {
  /** Returns whether another node may send this, in the role of a monitor. */
  default boolean isMonitoring() {
    return this instanceof GetStatus || this instanceof GetCounters || this instanceof GetRankings;
  }

  /** Answered with {@link AdminReply.NodeStatus}. */
  @Tag(0)
  record GetStatus() implements AdminRequest {}

  /**
   * Creates the cluster on a node that has none; the node passes it on to the others. Repeating it
   * is harmless. Answered with {@link AdminReply.Done} or {@link AdminReply.Refused}.
   */
  @Tag(1)
  record CreateCluster(ClusterDescriptor descriptor) implements AdminRequest {}

  /**
   * Adds a node or changes one, unless the cluster has a more recent description of it; the node
   * that gets this passes it on. Answered with {@link AdminReply.Done}.
   */
  @Tag(3)
  record UpdateNode(ClusterDescriptor.NodeDescriptor node) implements AdminRequest {}

  /**
   * Makes the node refuse any later start with a release that lacks {@code version}. Answered with
   * {@link AdminReply.Done} once that is durable.
   */
  @Tag(40)
  record PromiseVersion(int version) implements AdminRequest {}

  /**
   * Raises the cluster's version, which every node must have promised; the node that gets this
   * passes it on. Answered with {@link AdminReply.Done}.
   */
  @Tag(41)
  record RaiseVersion(int version) implements AdminRequest {}

  /** Asks the leader of {@code shard}. Answered with {@link AdminReply.Inspected}. */
  @Tag(30)
  record Inspect(int shard, ShardQuery query) implements AdminRequest {}

  /** Answered with {@link AdminReply.Counters}. */
  @Tag(31)
  record GetCounters() implements AdminRequest {}

  /** Answered with {@link AdminReply.Ranked}, whose lists have at most {@code limit} names each. */
  @Tag(32)
  record GetRankings(int limit) implements AdminRequest {}

  /** Asks the leader of {@code shard} to hand over to {@code targetNodeId}; does not wait. */
  @Tag(2)
  record TransferLeadership(int shard, int targetNodeId) implements AdminRequest {}

  /** Asks the leader of {@code shard}, which owns {@code key}, to move it; does not wait. */
  @Tag(160)
  record MoveKey(int shard, ObjectName key, int destination) implements AdminRequest {}

  /**
   * As {@link DropBlocks} for a whole segment, from a command of version 4. Answered with {@link
   * AdminReply.DroppedValues}, or with {@link AdminReply.Done} if it is not retained.
   */
  @Tag(70)
  record DropSegment(int shard, long segmentId, boolean isDryRun) implements AdminRequest {}

  /**
   * Asks the leader of {@code shard}, which must support version 5, to delete the values of lost
   * blocks. Answered as {@link DropSegment}.
   */
  @Tag(71)
  record DropBlocks(int shard, LostRange range) implements AdminRequest {}

  /** A step of a backup, a restore or a forced recovery. */
  @Tag(20)
  record Recover(RecoveryRequest step) implements AdminRequest {}

  /** Passes {@code changed} to the leader of shard 0; does not wait, and may have no effect. */
  @Tag(230)
  record ChangePolicy(AccessPolicy changed) implements AdminRequest {}
}
