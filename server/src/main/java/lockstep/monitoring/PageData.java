package lockstep.monitoring;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.NodeHealth;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Shortage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardRoute;
import lockstep.shard.ShardStatistics;
import org.jspecify.annotations.Nullable;

/** What the status page shows. Component names are the keys of {@code /status.json}. */
record PageData(
    int nodeId,
    String clusterId,
    @Nullable String problem,
    int clientCount,
    long stateHeapBytes,
    long maxStateBytes,
    long spareDiskBytes,
    List<Node> nodes,
    List<Shard> shards,
    List<String> stuckKeys,
    List<RateHistory.Sample> history) {
  record Node(
      int id,
      String address,
      String zone,
      boolean isUp,
      boolean isDraining,
      @Nullable String shortage,
      long replicaCount,
      long leaderCount) {}

  /** {@code role} and {@code statistics} are null unless this node has a replica. */
  record Shard(
      int id,
      @Nullable Integer leader,
      List<Integer> replicas,
      long term,
      @Nullable ReplicaRole role,
      @Nullable ShardStatistics statistics) {}

  static PageData create(NodeView view, List<RateHistory.Sample> history) {
    NodeHealth health = view.health();
    Map<Integer, ReplicaStatus> replicas = new HashMap<>();
    view.status().replicas().forEach(replica -> replicas.put(replica.shard(), replica));
    List<Shard> shards =
        view.status().routes().stream()
            .map(route -> createShard(view, route, replicas.get(route.shard())))
            .toList();
    return new PageData(
        view.status().nodeId(),
        HexFormat.of().toHexDigits(view.descriptor().clusterId()),
        view.findReadinessProblem(),
        health.clientCount(),
        health.stateHeapBytes(),
        health.maxStateBytes(),
        health.spareDiskBytes(),
        view.descriptor().getCurrentNodes().stream()
            .map(node -> createNode(health, node, shards))
            .toList(),
        shards,
        health.stuckKeys().stream().map(ObjectName::toString).toList(),
        history);
  }

  private static Shard createShard(
      NodeView view, ShardRoute route, @Nullable ReplicaStatus replica) {
    return new Shard(
        route.shard(),
        view.findLiveLeader(route),
        route.replicas().stream().sorted().toList(),
        route.term(),
        replica == null ? null : replica.role(),
        replica == null ? null : replica.statistics());
  }

  private static Node createNode(
      NodeHealth health, ClusterDescriptor.NodeDescriptor node, List<Shard> shards) {
    Integer nodeId = node.nodeId();
    Shortage shortage = health.findShortage(nodeId);
    return new Node(
        nodeId,
        node.address().toString(),
        node.zone(),
        health.liveNodeIds().contains(nodeId),
        node.state() == ClusterDescriptor.NodeState.DRAINING,
        shortage == null ? null : shortage.describeResource(),
        shards.stream().filter(shard -> shard.replicas().contains(nodeId)).count(),
        shards.stream().filter(shard -> Objects.equals(shard.leader(), nodeId)).count());
  }
}
