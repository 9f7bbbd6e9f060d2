package lockstep.monitoring;

import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.NodeHealth;
import lockstep.cluster.ClusterDescriptor;
import lockstep.metrics.LatencyHistogram;
import lockstep.protocol.ShardRoute;
import lockstep.shard.ShardStatistics;
import org.jspecify.annotations.Nullable;

/** The conclusions that metrics, probes and the status page draw from one node's status. */
record NodeView(
    NodeStatus status,
    ClusterDescriptor descriptor,
    NodeHealth health,
    LatencyHistogram.Counts walLatencies) {
  /** Returns null unless the node belongs to a cluster. */
  static @Nullable NodeView create(NodeStatus status, LatencyHistogram.Counts walLatencies) {
    ClusterDescriptor descriptor = status.descriptor();
    NodeHealth health = status.health();
    return descriptor == null || health == null
        ? null
        : new NodeView(status, descriptor, health, walLatencies);
  }

  /** Returns the leader of the route's shard, or null if that has none or it is down. */
  @Nullable Integer findLiveLeader(ShardRoute route) {
    Integer leader = route.leader();
    return leader != null && health.liveNodeIds().contains(leader) ? leader : null;
  }

  long countShardsWithoutLeader() {
    return status.routes().stream().filter(route -> findLiveLeader(route) == null).count();
  }

  List<ReplicaStatus> findLedShards() {
    return status.replicas().stream()
        .filter(replica -> replica.role() == ReplicaRole.LEADER)
        .toList();
  }

  /** Counts among the shards that this node leads. */
  long countUnderReplicatedShards() {
    return findLedShards().stream()
        .filter(replica -> health.countWorkingVoters(replica) < descriptor.countRequiredReplicas())
        .count();
  }

  /** Counts among the shards that this node leads. */
  long countStalledShards() {
    return status.replicas().stream().filter(health::isShardStalled).count();
  }

  /**
   * Sums over the shards that this node leads, so that a sum over all nodes counts each shard once.
   */
  long sumOverLedShards(ToLongFunction<ShardStatistics> count) {
    return findLedShards().stream()
        .map(ReplicaStatus::statistics)
        .filter(Objects::nonNull)
        .mapToLong(count)
        .sum();
  }

  /**
   * Returns why the node is not ready, or null. Some shards without a majority are no reason. Lost
   * replicas that fit on no server are one on the former servers of their shards, on each server
   * that they need or that has none of them, and on each that {@code force} recorded as lost. Once
   * one peer has reached the node, the others have 8 failure timeouts to do so.
   */
  @Nullable String findReadinessProblem() {
    if (health.isDegraded()) {
      return "the server is stopping, or its disk has stalled";
    } else if (countShardsWithoutLeader() == descriptor.shardCount()) {
      return "no shard has a reachable leader";
    } else if (!health.oneWayNodeIds().isEmpty()) {
      return "nodes "
          + health.oneWayNodeIds()
          + " do not reach this server at its address, or have removed it";
    } else if (health.rebuildingShardCount() > 0) {
      return health.rebuildingShardCount()
          + " replicas are being rebuilt, or wait for a server with room";
    }
    List<ReplicaStatus> voters =
        status.replicas().stream()
            .filter(replica -> replica.role() != ReplicaRole.LEARNER)
            .toList();
    long loadingCount = voters.stream().filter(replica -> replica.statistics() == null).count();
    if (loadingCount > 0) {
      return loadingCount + " replicas are loading their state";
    }
    long laggingCount =
        voters.stream()
            .filter(replica -> !replica.isReplicating())
            .filter(replica -> findLiveLeader(status.routes().get(replica.shard())) != null)
            .count();
    return laggingCount == 0
        ? null
        : laggingCount + " replicas have not caught up with their leaders";
  }
}
