package lockstep.admin;

import java.util.List;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Route;
import lockstep.metrics.ActivityCounters;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardRoute;
import lockstep.shard.CopySummary;
import lockstep.shard.ShardStatistics;
import lockstep.shard.inspection.ShardReport;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** Answers an {@link AdminRequest}. */
public sealed interface AdminReply {
  /** The request was carried out. */
  @Tag(0)
  record Done() implements AdminReply {}

  /** Values of {@code partition}, which is a noun phrase, are being deleted. */
  @Tag(70)
  record DroppedValues(String partition, long valueCount) implements AdminReply {}

  /** The request changed nothing, for {@code reason}. */
  @Tag(1)
  record Refused(String reason) implements AdminReply {}

  /**
   * One node's view.
   *
   * @param incarnation identifies the node's data directory; it changes when that is discarded
   * @param descriptor null until the cluster is created
   * @param walBytes size of the retained write-ahead log
   * @param health null until the cluster is created
   */
  @Tag(2)
  record NodeStatus(
      int nodeId,
      long incarnation,
      String zone,
      NodeRelease release,
      @Nullable ClusterDescriptor descriptor,
      long walBytes,
      List<ShardRoute> routes,
      List<ReplicaStatus> replicas,
      @Nullable NodeHealth health)
      implements AdminReply {}

  /** Describes committed state. */
  @Tag(30)
  record Inspected(ShardReport report) implements AdminReply {}

  /** What the node has done in the run {@code bootId}, until {@code nanos} on its own clock. */
  @Tag(31)
  record Counters(int nodeId, long bootId, long nanos, ActivityCounters.Totals totals)
      implements AdminReply {}

  /** Covers the shards that the node leads, including their uncommitted changes. */
  @Tag(32)
  record Ranked(List<Integer> shards, ShardReport.Rankings rankings) implements AdminReply {}

  /**
   * A replica on the answering node.
   *
   * @param members its latest membership; only a leader knows which members are caught up
   * @param awaitedNodeIds the absent members that may have writes that this replica's disk has lost
   * @param isReplicating it has caught up since the node started, and leads or hears from a leader
   * @param statistics null while the state is being loaded
   */
  record ReplicaStatus(
      int shard,
      ReplicaRole role,
      long term,
      long lastIndex,
      long commitIndex,
      long appliedIndex,
      List<MemberStatus> members,
      List<Integer> awaitedNodeIds,
      boolean isReplicating,
      @Nullable ShardStatistics statistics) {}

  /** A member of a shard. {@code isCaughtUp}: it answers and its log is current. */
  record MemberStatus(int nodeId, boolean isVoter, boolean isCaughtUp) {}

  /** The next part of a captured shard. Empty {@code data} ends it. */
  @Tag(20)
  record Chunk(byte[] data) implements AdminReply {}

  /**
   * The node's copies of all shards.
   *
   * @param reachableShards those that, as far as this node knows, have or just had a leader
   */
  @Tag(21)
  record Survivors(
      List<Survivor> survivors, int highestEpoch, List<Integer> reachableShards, List<Route> routes)
      implements AdminReply {}

  /** The blocks that a copy lacks, in the order of each partition. */
  @Tag(71)
  record DamagedRanges(List<DamagedRange> ranges) implements AdminReply {}

  /** Encoded blocks of a topic, in order. */
  @Tag(72)
  record Blocks(List<byte[]> blocks) implements AdminReply {}

  /** The components of the same names of a {@link CopySummary}. */
  @Tag(73)
  record MovedKeys(List<CopySummary.MovedKey> movedKeys, List<ObjectName> pooledKeys)
      implements AdminReply {}

  @Tag(74)
  record Log(LogTerms terms) implements AdminReply {}

  /** What a replica is doing. */
  enum ReplicaRole {
    /** Waits for its peers to confirm that its disk is current; neither votes nor answers. */
    RECOVERING,
    LEARNER,
    FOLLOWER,
    CANDIDATE,
    LEADER,
    /** Has committed entries that the leader lacks; keeps them, and takes no part. */
    DIVERGED,
    /** Lacks committed entries, as do the others; a client or a quarantine has the proof. */
    OUTDATED
  }
}
