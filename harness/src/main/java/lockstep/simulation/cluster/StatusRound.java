package lockstep.simulation.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.shard.ShardStatistics;

/** The statuses of the nodes that answered one round of requests to {@code serverCount} servers. */
public record StatusRound(ClusterProfile profile, int serverCount, List<NodeStatus> nodes) {
  boolean hasAllNodes() {
    return nodes.size() == serverCount;
  }

  /** Returns whether every node is up, and every shard has a leader and all its voters. */
  public boolean isHealthy() {
    return hasAllNodes() && IntStream.range(0, profile.shardCount()).allMatch(this::isShardHealthy);
  }

  /** Returns whether every node answers, belongs to the cluster, and knows of no draining node. */
  public boolean hasNoDrain() {
    return hasAllNodes()
        && nodes.stream()
            .map(NodeStatus::descriptor)
            .allMatch(
                descriptor ->
                    descriptor != null
                        && descriptor.nodes().stream()
                            .noneMatch(node -> node.state() == NodeState.DRAINING));
  }

  /** Returns whether no restarted replica still has to show that its disk lacks nothing. */
  public boolean areReplicasVerified() {
    return nodes.stream()
        .flatMap(node -> node.replicas().stream())
        .allMatch(ReplicaStatus::isReplicating);
  }

  /** Returns whether the restart proof of every node lists its replicas. */
  public boolean areNodesVerified() {
    return nodes.stream().allMatch(node -> node.health() != null && node.health().isVerified());
  }

  private boolean isShardHealthy(int shard) {
    List<ReplicaStatus> replicas = getReplicas(shard).toList();
    ReplicaStatus leader = findLeader(shard).orElse(null);
    return leader != null
        && leader.members().size() == profile.replicaCount()
        && leader.members().stream().allMatch(member -> member.isVoter() && member.isCaughtUp())
        && replicas.size() == profile.replicaCount()
        && replicas.stream().filter(replica -> replica.role() == ReplicaRole.FOLLOWER).count()
            == profile.replicaCount() - 1
        && replicas.stream()
            .allMatch(replica -> replica.term() == leader.term() && replica.statistics() != null);
  }

  private Stream<ReplicaStatus> getReplicas(int shard) {
    return nodes.stream()
        .flatMap(node -> node.replicas().stream())
        .filter(replica -> replica.shard() == shard);
  }

  /** Returns the nodes that host a replica of {@code shard}. */
  public List<Integer> getNodeIds(int shard) {
    return nodes.stream()
        .filter(node -> node.replicas().stream().anyMatch(replica -> replica.shard() == shard))
        .map(NodeStatus::nodeId)
        .toList();
  }

  public Optional<ReplicaStatus> findLeader(int shard) {
    return getReplicas(shard)
        .filter(replica -> replica.role() == ReplicaRole.LEADER)
        .max(Comparator.comparingLong(ReplicaStatus::term));
  }

  /** Returns whether a leader of {@code shard} and a majority of its voters report its term. */
  public boolean hasLeaderWithMajority(int shard) {
    ReplicaStatus leader = findLeader(shard).orElse(null);
    if (leader == null) {
      return false;
    }
    List<Integer> voterIds =
        leader.members().stream().filter(MemberStatus::isVoter).map(MemberStatus::nodeId).toList();
    long runningCount =
        nodes.stream()
            .filter(node -> voterIds.contains(node.nodeId()))
            .flatMap(node -> node.replicas().stream())
            .filter(replica -> replica.shard() == shard && replica.term() == leader.term())
            .count();
    return 2 * runningCount > voterIds.size();
  }

  /** Returns whether the leaders of {@code earlier} still lead and have committed its entries. */
  public boolean hasCommitted(StatusRound earlier) {
    return IntStream.range(0, profile.shardCount())
        .allMatch(
            shard -> {
              ReplicaStatus before = earlier.findLeader(shard).orElse(null);
              ReplicaStatus after = findLeader(shard).orElse(null);
              return before != null
                  && after != null
                  && before.term() == after.term()
                  && after.commitIndex() >= before.lastIndex();
            });
  }

  /** Returns whether every replica has applied and committed the same entries as its leader. */
  public boolean areReplicasCurrent() {
    return IntStream.range(0, profile.shardCount())
        .allMatch(
            shard ->
                getReplicas(shard)
                        .flatMap(
                            replica ->
                                Stream.of(
                                    replica.lastIndex(),
                                    replica.commitIndex(),
                                    replica.appliedIndex()))
                        .distinct()
                        .count()
                    == 1);
  }

  /** Returns the sum of {@code statistic} over all replicas. */
  public long sumStatistic(ToLongFunction<ShardStatistics> statistic) {
    return nodes.stream()
        .flatMap(node -> node.replicas().stream())
        .flatMap(replica -> Stream.ofNullable(replica.statistics()))
        .mapToLong(statistic)
        .sum();
  }

  @Override
  public String toString() {
    return nodes.stream()
        .flatMap(
            node ->
                node.replicas().stream().map(replica -> "server-" + node.nodeId() + " " + replica))
        .collect(Collectors.joining("\n  ", nodes.size() + " nodes answered:\n  ", ""));
  }
}
