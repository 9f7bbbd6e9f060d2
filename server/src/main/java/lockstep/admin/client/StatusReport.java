package lockstep.admin.client;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToLongFunction;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.NodeRelease;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ObjectName;
import lockstep.shard.ShardStatistics;
import org.jspecify.annotations.Nullable;

/**
 * What {@code status} and the status page report. Component names are the JSON keys; unknown counts
 * are null.
 */
public record StatusReport(
    boolean healthy,
    String clusterId,
    int version,
    List<Problem> problems,
    List<Node> nodes,
    List<Shard> shards,
    List<String> stuckKeys) {
  public record Node(
      int id,
      String address,
      String zone,
      boolean up,
      @Nullable String refusal,
      boolean draining,
      @Nullable String shortage,
      List<Integer> divergedShards,
      long replicaCount,
      long leaderCount,
      @Nullable Long walBytes,
      @Nullable NodeRelease release) {}

  public record Shard(
      int id,
      @Nullable Integer leader,
      List<Integer> replicas,
      boolean healthy,
      List<Integer> awaitedNodes,
      long term,
      @Nullable Long sessionCount,
      @Nullable Long retainedResultCount,
      @Nullable Long objectCount,
      @Nullable Long stateBytes,
      @Nullable Long bufferedValueCount,
      @Nullable Long heldDeliveryCount,
      @Nullable Long pendingTransactionCount,
      @Nullable Long adoptedKeyCount,
      @Nullable Long moveCount) {}

  /** {@code connectionOptions} are inserted into the commands that the problems suggest. */
  public static StatusReport create(ClusterStatus status, String connectionOptions) {
    List<Problem> problems = new ProblemFinder(status, connectionOptions).findProblems();
    return new StatusReport(
        status.isHealthy()
            && status.acceptsWrites()
            && problems.stream().noneMatch(Problem::isOutage),
        HexFormat.of().toHexDigits(status.descriptor().clusterId()),
        status.descriptor().version(),
        problems,
        status.descriptor().getCurrentNodes().stream()
            .map(node -> createNode(node, status))
            .toList(),
        status.shards().stream().map(shard -> createShard(shard, status)).toList(),
        status.findStuckKeys().stream().map(ObjectName::toString).toList());
  }

  private static Node createNode(NodeDescriptor node, ClusterStatus status) {
    NodeStatus answer = status.nodeStatuses().get(node.nodeId());
    Integer nodeId = node.nodeId();
    ResourcePressure pressure = status.findResourcePressure(nodeId);
    return new Node(
        nodeId,
        node.address().toString(),
        node.zone(),
        answer != null || status.refusals().containsKey(nodeId),
        status.refusals().get(nodeId),
        node.state() == ClusterDescriptor.NodeState.DRAINING,
        pressure == null ? null : pressure.resource().name().toLowerCase(Locale.ROOT),
        status.findDivergedShards(nodeId),
        status.shards().stream().filter(shard -> shard.replicas().contains(nodeId)).count(),
        status.shards().stream().filter(shard -> Objects.equals(shard.leader(), nodeId)).count(),
        answer == null ? null : answer.walBytes(),
        answer == null ? null : answer.release());
  }

  private static Shard createShard(ClusterStatus.Shard shard, ClusterStatus status) {
    return new Shard(
        shard.id(),
        shard.leader(),
        shard.replicas(),
        shard.isHealthy(),
        status.findAwaitedNodeIds(shard),
        shard.term(),
        getCount(shard, ShardStatistics::sessionCount),
        getCount(shard, ShardStatistics::retainedResultCount),
        getCount(shard, ShardStatistics::objectCount),
        getCount(shard, ShardStatistics::stateBytes),
        getCount(shard, ShardStatistics::bufferedValueCount),
        getCount(shard, ShardStatistics::heldDeliveryCount),
        getCount(shard, ShardStatistics::pendingTransactionCount),
        getCount(shard, ShardStatistics::adoptedKeyCount),
        getCount(shard, ShardStatistics::moveCount));
  }

  private static @Nullable Long getCount(
      ClusterStatus.Shard shard, ToLongFunction<ShardStatistics> accessor) {
    ShardStatistics statistics = shard.statistics();
    return statistics == null ? null : accessor.applyAsLong(statistics);
  }
}
