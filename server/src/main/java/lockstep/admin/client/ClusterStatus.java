package lockstep.admin.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.NodeHealth;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.NodeCapacity;
import lockstep.cluster.NodeCapacity.ReplicaSize;
import lockstep.cluster.NodeCondition;
import lockstep.cluster.ReplicaPlanner;
import lockstep.cluster.Route;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;
import lockstep.protocol.ShardRoute;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.shard.ShardStatistics;
import lockstep.shard.inspection.TopicSummary;
import lockstep.shard.link.Epochs;
import lockstep.transport.Address;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, merged from the answers of its nodes.
 *
 * @param nodeStatuses the answers by node id; a node that is down has none
 * @param refusals by node id, why a node that answered in some way gave no status
 * @param shards indexed by shard id
 */
public record ClusterStatus(
    ClusterDescriptor descriptor,
    Map<Integer, NodeStatus> nodeStatuses,
    Map<Integer, String> refusals,
    List<Shard> shards) {

  /**
   * The state of one shard.
   *
   * @param leader the node that answered that it leads, or null
   * @param isHealthy the shard has a leader and all its replicas, each a caught-up voter
   * @param statistics the leader's, or null
   */
  public record Shard(
      int id,
      @Nullable Integer leader,
      long term,
      List<Integer> replicas,
      boolean isHealthy,
      @Nullable ShardStatistics statistics) {}

  /** Takes the first answer of each current node. Those of servers without a cluster come last. */
  static ClusterStatus merge(
      ClusterDescriptor descriptor,
      List<NodeStatus> answers,
      Map<Address, ServerFailure> failures) {
    Map<Integer, NodeStatus> nodeStatuses = new TreeMap<>();
    List<Map<Integer, ReplicaStatus>> replicasByShard = new ArrayList<>();
    for (int shard = 0; shard < descriptor.shardCount(); shard++) {
      replicasByShard.add(new TreeMap<>());
    }
    for (NodeStatus answer :
        answers.stream().sorted(Comparator.comparing(next -> next.descriptor() == null)).toList()) {
      ClusterDescriptor answered = answer.descriptor();
      if ((answered == null || answered.clusterId() == descriptor.clusterId())
          && descriptor.getCurrentNodes().stream()
              .anyMatch(node -> node.nodeId() == answer.nodeId())
          && nodeStatuses.putIfAbsent(answer.nodeId(), answer) == null) {
        for (ReplicaStatus replica : answer.replicas()) {
          replicasByShard.get(replica.shard()).put(answer.nodeId(), replica);
        }
      }
    }
    List<Shard> shards = new ArrayList<>();
    for (int shard = 0; shard < descriptor.shardCount(); shard++) {
      shards.add(mergeShard(shard, descriptor, replicasByShard.get(shard), nodeStatuses));
    }
    Map<Integer, String> refusals = new TreeMap<>();
    for (ClusterDescriptor.NodeDescriptor node : descriptor.getCurrentNodes()) {
      ServerFailure failure = failures.get(node.address());
      if (failure != null && failure.hasAnswered() && !nodeStatuses.containsKey(node.nodeId())) {
        refusals.put(node.nodeId(), failure.reason());
      }
    }
    return new ClusterStatus(descriptor, nodeStatuses, refusals, shards);
  }

  private static Shard mergeShard(
      int shard,
      ClusterDescriptor descriptor,
      Map<Integer, ReplicaStatus> replicas,
      Map<Integer, NodeStatus> nodeStatuses) {
    // The terms of a diverged replica can be of another history, and then depose no leader.
    long term =
        replicas.values().stream()
            .max(
                Comparator.comparing(
                        (ReplicaStatus replica) -> replica.role() != ReplicaRole.DIVERGED)
                    .thenComparingLong(ReplicaStatus::term))
            .map(ReplicaStatus::term)
            .orElse(0L);
    for (Map.Entry<Integer, ReplicaStatus> entry : replicas.entrySet()) {
      ReplicaStatus replica = entry.getValue();
      if (replica.role() == ReplicaRole.LEADER && replica.term() == term) {
        List<MemberStatus> members = replica.members();
        boolean isHealthy =
            members.size() >= descriptor.countRequiredReplicas()
                && members.stream()
                    .allMatch(member -> isCaughtUpVoter(member, replicas.get(member.nodeId())));
        List<Integer> nodeIds = members.stream().map(MemberStatus::nodeId).sorted().toList();
        return new Shard(shard, entry.getKey(), term, nodeIds, isHealthy, replica.statistics());
      }
    }
    return new Shard(
        shard,
        null,
        term,
        findReplicaNodeIds(shard, descriptor, replicas, nodeStatuses).stream().sorted().toList(),
        false,
        null);
  }

  /** A route that no leader has announced shows only the first placement of its epoch. */
  private static List<Integer> findReplicaNodeIds(
      int shard,
      ClusterDescriptor descriptor,
      Map<Integer, ReplicaStatus> replicas,
      Map<Integer, NodeStatus> nodeStatuses) {
    Optional<ShardRoute> route =
        nodeStatuses.values().stream()
            .flatMap(status -> status.routes().stream())
            .filter(known -> known.shard() == shard)
            .max(Comparator.comparingLong(ShardRoute::term));
    List<Integer> downNodeIds =
        descriptor.getCurrentNodes().stream()
            .map(ClusterDescriptor.NodeDescriptor::nodeId)
            .filter(nodeId -> !nodeStatuses.containsKey(nodeId))
            .toList();
    if (route.isPresent() && !Epochs.isBase(route.get().term())) {
      return route.get().replicas();
    } else if (!replicas.isEmpty()) {
      return Collections.max(replicas.values(), Comparator.comparingLong(ReplicaStatus::lastIndex))
          .members()
          .stream()
          .map(MemberStatus::nodeId)
          .toList();
    }
    return downNodeIds.isEmpty() ? route.map(ShardRoute::replicas).orElse(List.of()) : downNodeIds;
  }

  /** Requires both views, because a leader takes a moment to notice that a member has failed. */
  private static boolean isCaughtUpVoter(MemberStatus member, @Nullable ReplicaStatus ownView) {
    return member.isVoter()
        && member.isCaughtUp()
        && ownView != null
        && ownView.statistics() != null
        && (ownView.role() == ReplicaRole.LEADER || ownView.role() == ReplicaRole.FOLLOWER);
  }

  /**
   * Returns whether every replica is a caught-up voter whose disk works and is known to be current,
   * no key is stuck, and no block of a topic is known to be damaged.
   */
  public boolean isHealthy() {
    return shards.stream().allMatch(Shard::isHealthy)
        && nodeStatuses.values().stream()
            .map(NodeStatus::health)
            .filter(Objects::nonNull)
            .allMatch(
                health ->
                    health.isVerified()
                        && !health.isDegraded()
                        && health.stuckKeys().isEmpty()
                        && health.topics().damagedBlocks().isEmpty());
  }

  /**
   * Returns whether every node that is not draining has started as a member of the cluster. {@link
   * #isHealthy} depends only on those that have replicas.
   */
  public boolean hasAllActiveNodes() {
    return descriptor.getCurrentNodes().stream()
        .filter(node -> node.state() == ClusterDescriptor.NodeState.ACTIVE)
        .map(node -> nodeStatuses.get(node.nodeId()))
        .allMatch(answer -> answer != null && answer.health() != null);
  }

  /** Returns whether no node is so short of disk or heap that its shards refuse writes. */
  public boolean acceptsWrites() {
    return nodeStatuses.keySet().stream().allMatch(nodeId -> findResourcePressure(nodeId) == null);
  }

  /** Returns whether no replica is moving or about to move. Requires {@link #isHealthy}. */
  public boolean isBalanced() {
    List<NodeCondition> nodes =
        descriptor.getCurrentNodes().stream().map(this::getCondition).toList();
    List<Route> routes = shards.stream().map(this::createRoute).toList();
    return shards.stream()
            .allMatch(shard -> shard.replicas().size() == descriptor.countRequiredReplicas())
        && ReplicaPlanner.planChanges(
                descriptor.countRequiredReplicas(),
                nodes,
                routes,
                Collections.nCopies(shards.size(), 0.0),
                nodeStatuses.values().stream()
                    .collect(Collectors.toMap(NodeStatus::nodeId, ClusterStatus::getCapacity)),
                nodeStatuses.values().stream()
                    .collect(Collectors.toMap(NodeStatus::nodeId, ClusterStatus::getTopicBudget)))
            .isEmpty();
  }

  private static long getTopicBudget(NodeStatus status) {
    NodeHealth health = status.health();
    return health == null ? 0 : health.topics().budgetBytes();
  }

  private static NodeCapacity getCapacity(NodeStatus status) {
    NodeHealth health = status.health();
    if (health == null) {
      return NodeCapacity.UNKNOWN;
    }
    List<ReplicaSize> sizes = new ArrayList<>();
    for (ReplicaStatus replica : status.replicas()) {
      ShardStatistics statistics = replica.statistics();
      if (statistics != null) {
        sizes.add(
            new ReplicaSize(
                replica.shard(),
                statistics.estimateHeapBytes(),
                statistics.stateBytes(),
                statistics.topics().fileBytes()));
      }
    }
    return new NodeCapacity(
        health.maxStateBytes(), /* stateCeilingBytes= */ 0, health.replicaDiskBytes(), sizes);
  }

  private NodeCondition getCondition(ClusterDescriptor.NodeDescriptor node) {
    NodeCondition.Health health =
        node.state() != ClusterDescriptor.NodeState.ACTIVE
            ? NodeCondition.Health.LEAVING
            : isNodeUp(node.nodeId()) ? NodeCondition.Health.HEALTHY : NodeCondition.Health.DOWN;
    return new NodeCondition(
        node.nodeId(), node.zone(), health, findResourcePressure(node.nodeId()) != null);
  }

  /** The planner reads only the members' order, their nodes, and whether they vote. */
  private Route createRoute(Shard shard) {
    List<Member> members =
        Objects.requireNonNull(nodeStatuses.get(shard.leader())).replicas().stream()
            .filter(replica -> replica.shard() == shard.id())
            .flatMap(replica -> replica.members().stream())
            .map(member -> new Member(member.nodeId(), member.nodeId(), 0, member.isVoter()))
            .toList();
    return new Route(shard.id(), shard.term(), 0, shard.leader(), new Membership(members, 0));
  }

  public long countShardsWithLeader() {
    return shards.stream().filter(shard -> shard.leader() != null).count();
  }

  public boolean hasAllLeaders() {
    return countShardsWithLeader() == shards.size();
  }

  /** Returns whether {@code nodeId} has reported its status. See also {@link #refusals}. */
  public boolean isNodeUp(int nodeId) {
    return nodeStatuses.containsKey(nodeId);
  }

  /** Returns whether node {@code nodeId} says that its disk has stalled, or that it is stopping. */
  boolean isNodeDegraded(int nodeId) {
    NodeStatus answer = nodeStatuses.get(nodeId);
    return answer != null && answer.health() != null && answer.health().isDegraded();
  }

  /** Returns whether any node has seen the disk of {@code nodeId} complete no sync for long. */
  boolean isNodeStalled(int nodeId) {
    return nodeStatuses.values().stream()
        .map(NodeStatus::health)
        .filter(Objects::nonNull)
        .anyMatch(health -> health.stalledNodeIds().contains(nodeId));
  }

  /** Counts the shards in which {@code nodeId} is a stalled voter, and that cannot commit. */
  long countStalledShards(int nodeId) {
    long count = 0;
    for (NodeStatus answer : nodeStatuses.values()) {
      NodeHealth health = answer.health();
      if (health != null) {
        count +=
            answer.replicas().stream()
                .filter(
                    replica ->
                        Objects.equals(shards.get(replica.shard()).leader(), answer.nodeId()))
                .filter(health::isShardStalled)
                .flatMap(replica -> replica.members().stream())
                .filter(member -> member.nodeId() == nodeId && health.isStalledVoter(member))
                .count();
      }
    }
    return count;
  }

  /** Returns the other nodes that answered, and to which {@code nodeId} is alive. */
  public List<Integer> findPeersThatReach(int nodeId) {
    return nodeStatuses.values().stream()
        .filter(
            answer ->
                answer.nodeId() != nodeId
                    && answer.health() != null
                    && answer.health().liveNodeIds().contains(nodeId))
        .map(NodeStatus::nodeId)
        .toList();
  }

  /** Returns the absent nodes for which the restarted replicas of {@code shard} wait, in order. */
  public List<Integer> findAwaitedNodeIds(Shard shard) {
    if (shard.leader() != null) {
      return List.of();
    }
    return nodeStatuses.values().stream()
        .flatMap(status -> status.replicas().stream())
        .filter(replica -> replica.shard() == shard.id())
        .flatMap(replica -> replica.awaitedNodeIds().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether {@code shard} has stopped because its replicas lack committed entries. */
  public boolean isOutdated(Shard shard) {
    return isOutdatedInEpoch(shard, 0);
  }

  /**
   * As {@link #isOutdated}, but counts only replicas whose term has reached {@code minLinkEpoch}.
   */
  public boolean isOutdatedInEpoch(Shard shard, int minLinkEpoch) {
    return shard.leader() == null
        && nodeStatuses.values().stream()
            .flatMap(status -> status.replicas().stream())
            .anyMatch(
                replica ->
                    replica.shard() == shard.id()
                        && replica.role() == ReplicaRole.OUTDATED
                        && Epochs.getLinkEpoch(replica.term()) >= minLinkEpoch);
  }

  /** Returns the shards of which {@code nodeId} has committed entries that their leaders lack. */
  public List<Integer> findDivergedShards(int nodeId) {
    NodeStatus answer = nodeStatuses.get(nodeId);
    return answer == null
        ? List.of()
        : answer.replicas().stream()
            .filter(replica -> replica.role() == ReplicaRole.DIVERGED)
            .map(ReplicaStatus::shard)
            .toList();
  }

  /** Returns the keys that wait for an unreachable shard, in order. */
  public List<ObjectName> findStuckKeys() {
    return nodeStatuses.values().stream()
        .map(NodeStatus::health)
        .filter(Objects::nonNull)
        .flatMap(health -> health.stuckKeys().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns what node {@code nodeId} says that it lacks, or null. */
  public @Nullable ResourcePressure findResourcePressure(int nodeId) {
    NodeStatus answer = nodeStatuses.get(nodeId);
    NodeHealth health = answer == null ? null : answer.health();
    return health == null ? null : health.findResourcePressure(nodeId);
  }

  /** Returns the shard that owns the atom, ref or channel {@code objectName}. */
  public Shard locateObject(String objectName) {
    return shards.get(new ShardMap(shards.size()).getOwner(ObjectName.of(objectName)));
  }

  /** Returns one line for logs and progress reports. */
  public String formatSummary() {
    return "%d of %d nodes up, %d of %d shards with a leader, %d with all replicas caught up"
        .formatted(
            descriptor.getCurrentNodes().stream().filter(node -> isNodeUp(node.nodeId())).count()
                + refusals.size(),
            descriptor.getCurrentNodes().size(),
            countShardsWithLeader(),
            shards.size(),
            shards.stream().filter(Shard::isHealthy).count());
  }

  /** Returns the topics, as far as the leaders of their partitions have answered. */
  public List<TopicSummary> listTopics() {
    return TopicSummary.merge(
        nodeStatuses().values().stream()
            .flatMap(answer -> Stream.ofNullable(answer.health()))
            .flatMap(health -> health.topics().ledTopics().stream())
            .toList());
  }
}
