package lockstep.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lockstep.cluster.NodeCondition.Health;
import lockstep.cluster.PlacementChange.Kind;
import lockstep.raft.Member;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next steps toward a placement in which every shard has its replicas on nodes that
 * stay, spread evenly over the zones, and nodes have equal shares. A move adds a replica, then
 * removes one, and needs room on its target. The plan depends only on the current memberships and
 * sizes, so any node can continue it.
 */
public final class ReplicaPlanner {
  /** The senders' budgets limit the rate, so this only needs to keep them in use. */
  private static final int CONCURRENT_MOVES_PER_NODE = 2;

  private static final int NO_NODE = -1;

  /** Adding {@code target} lets {@code source} go. */
  private record Move(int target, int source, int zoneGain, int countDifference) {}

  private final int replicaCount;
  private final Map<Integer, NodeCondition> nodes = new LinkedHashMap<>();

  /** Replicas per node once the moves in progress and those planned have finished. */
  private final Map<Integer, Integer> counts = new HashMap<>();

  /** The heap that those moves free on each node. */
  private final Map<Integer, Long> removedBytesByNode = new HashMap<>();

  private final double meanShardBytes;
  private final CapacityTracker capacity;
  private final List<PlacementChange> changes = new ArrayList<>();
  private int moveCount;

  /** Moves in progress can cancel a small difference, so the large ones are removed first. */
  private int minCountDifference;

  private ReplicaPlanner(
      int replicaCount,
      List<NodeCondition> conditions,
      List<Route> routes,
      CapacityTracker capacity) {
    this.capacity = capacity;
    meanShardBytes =
        routes.stream()
            .mapToLong(route -> capacity.getHeapBytes(route.shard()))
            .average()
            .orElse(0);
    this.replicaCount = replicaCount;
    conditions.forEach(node -> nodes.put(node.nodeId(), node));
  }

  /**
   * Returns at most one change per shard. A node absent from {@code nodes} counts as leaving. Light
   * shards move first, so a busy one, whose log is costly to copy, moves only if it must. The large
   * shards of a node under resource pressure precede them.
   *
   * @param loads the utilization of each shard
   * @param topicBudgetsByNode the disk budget for topics of each node that has reported it
   */
  public static List<PlacementChange> planChanges(
      int replicaCount,
      List<NodeCondition> nodes,
      List<Route> routes,
      List<Double> loads,
      Map<Integer, NodeCapacity> capacitiesByNode,
      Map<Integer, Long> topicBudgetsByNode) {
    ReplicaPlanner planner =
        new ReplicaPlanner(
            replicaCount,
            nodes,
            routes,
            new CapacityTracker(capacitiesByNode, topicBudgetsByNode, routes));
    routes.forEach(route -> getNodeIds(route).forEach(nodeId -> planner.addToCount(nodeId, 1)));
    List<Route> available = new ArrayList<>(routes);
    available.removeIf(route -> route.leader() == null);
    nodes.forEach(
        node -> available.removeAll(planner.removeOutgrownReplicas(node.nodeId(), available)));
    // A removal must see the counts that the other moves leave, or it can undo its own addition.
    available.sort(Comparator.comparing(route -> findLearner(route) == null));
    List<Route> settled = new ArrayList<>();
    for (Route route : available) {
      if (!planner.continueMove(route)) {
        settled.add(route);
      }
    }
    settled.sort(Comparator.comparing(route -> loads.get(route.shard())));
    settled.stream().filter(planner::needsRepair).forEach(planner::startMove);
    if (nodes.stream().noneMatch(node -> node.health() == Health.UNSTABLE)) {
      List<Route> healthy = settled.stream().filter(planner::isOnHealthyNodes).toList();
      // The counts would move back when the node returns. The spread over zones does not.
      planner.minCountDifference =
          nodes.stream().anyMatch(planner::isDownWithReplicas)
              ? Integer.MAX_VALUE
              : planner.computeMinCountDifference(healthy);
      healthy.stream()
          .sorted(Comparator.comparingLong(planner::getMovePriority).reversed())
          .forEachOrdered(planner::startMove);
    }
    return planner.changes;
  }

  /**
   * Removes the replicas whose shards grew beyond the heap of {@code nodeId} while it was down, and
   * returns their routes. Each shard keeps a majority of its replicas.
   */
  private List<Route> removeOutgrownReplicas(int nodeId, List<Route> routes) {
    if (!capacity.isOvercommitted(nodeId)) {
      return List.of();
    }
    List<Route> removable =
        routes.stream()
            .filter(route -> !route.isLedBy(nodeId))
            .filter(
                route ->
                    route.membership().getVoters().stream()
                            .filter(voter -> voter.nodeId() != nodeId)
                            .count()
                        > replicaCount / 2)
            .toList();
    List<Route> outgrown = capacity.findOutgrownShards(nodeId, removable);
    outgrown.forEach(route -> addChange(route, Kind.REMOVE_REPLICA, nodeId));
    addToCount(nodeId, -outgrown.size());
    return outgrown;
  }

  /**
   * Returns whether the shard is in the middle of a move, and plans its next step if it has one.
   */
  private boolean continueMove(Route route) {
    List<Integer> nodeIds = getNodeIds(route);
    Member learner = findLearner(route);
    if (learner != null && isWorthReplacing(learner.nodeId(), route)) {
      addChange(route, Kind.REMOVE_REPLICA, learner.nodeId());
      addToCount(learner.nodeId(), -1);
    } else if (nodeIds.size() > replicaCount) {
      int source = selectSurplusNode(route.shard(), nodeIds);
      recordRemoval(route.shard(), source);
      if (learner == null) {
        addChange(route, Kind.REMOVE_REPLICA, source);
      }
    } else if (learner == null) {
      return false;
    }
    moveCount += learner == null || getHealth(learner.nodeId()) == Health.HEALTHY ? 1 : 0;
    return true;
  }

  /**
   * A learner that stays down or stalled must not hold up a repair that another node could make. A
   * healthy one can lose its room to shards that grow, or to a move that was not yet known.
   */
  private boolean isWorthReplacing(int learnerNodeId, Route route) {
    List<Integer> nodeIds = getNodeIds(route);
    return switch (getHealth(learnerNodeId)) {
      case HEALTHY, UNSTABLE ->
          nodeIds.size() > replicaCount && capacity.isOvercommitted(learnerNodeId);
      case DOWN -> needsRepair(route) && findBestMove(route) != null;
      case LEAVING -> nodeIds.size() > replicaCount || findBestMove(route) != null;
    };
  }

  private boolean needsRepair(Route route) {
    List<Integer> nodeIds = getNodeIds(route);
    return nodeIds.size() < replicaCount
        || nodeIds.stream().anyMatch(nodeId -> getHealth(nodeId) == Health.LEAVING);
  }

  private boolean isOnHealthyNodes(Route route) {
    return !needsRepair(route)
        && getNodeIds(route).stream().allMatch(nodeId -> getHealth(nodeId) == Health.HEALTHY);
  }

  private boolean isDownWithReplicas(NodeCondition node) {
    return node.health() == Health.DOWN && getCount(node.nodeId()) > 0;
  }

  private void startMove(Route route) {
    if (moveCount >= CONCURRENT_MOVES_PER_NODE * nodes.size()) {
      return;
    }
    Move move = findBestMove(route);
    if (move != null
        && (needsRepair(route)
            || move.zoneGain() > 0
            || (move.zoneGain() == 0 && move.countDifference() >= minCountDifference))) {
      addChange(route, Kind.ADD_REPLICA, move.target());
      capacity.addReplica(move.target(), route.shard());
      addToCount(move.target(), 1);
      if (route.membership().members().size() >= replicaCount) {
        recordRemoval(route.shard(), move.source());
      }
      moveCount++;
    }
  }

  /** Moves over zones come first, since they change the counts. */
  private int computeMinCountDifference(List<Route> routes) {
    List<Move> moves = routes.stream().map(this::findBestMove).filter(Objects::nonNull).toList();
    if (moves.stream().anyMatch(move -> move.zoneGain() > 0)) {
      return Integer.MAX_VALUE;
    }
    return moves.stream()
        .filter(move -> move.zoneGain() == 0)
        .mapToInt(move -> move.countDifference() / 2)
        .reduce(2, Math::max);
  }

  private @Nullable Move findBestMove(Route route) {
    List<Integer> nodeIds = getNodeIds(route);
    boolean isRepair = needsRepair(route);
    return nodes.values().stream()
        .filter(
            node ->
                node.health() == Health.HEALTHY
                    && !node.hasResourcePressure()
                    && !nodeIds.contains(node.nodeId())
                    && capacity.hasRoom(node.nodeId(), route.shard(), isRepair))
        .map(node -> evaluateMove(route.shard(), nodeIds, node.nodeId()))
        .max(Comparator.comparingInt(Move::zoneGain).thenComparingInt(Move::countDifference))
        .orElse(null);
  }

  private Move evaluateMove(int shard, List<Integer> nodeIds, int target) {
    List<Integer> extended = new ArrayList<>(nodeIds);
    extended.add(target);
    int source = selectSurplusNode(shard, extended);
    int removed = nodeIds.size() < replicaCount ? NO_NODE : source;
    int zoneGain = measureSpread(extended, removed) - measureSpread(extended, target);
    return new Move(target, source, zoneGain, getCount(source) - getCount(target));
  }

  /**
   * Returns the node whose replica the shard can best do without. The leader, which is first, is
   * not removed for balance alone: its successor could be a node that is not warm yet.
   */
  private int selectSurplusNode(int shard, List<Integer> nodeIds) {
    return Collections.max(
        nodeIds,
        Comparator.comparing((Integer nodeId) -> getHealth(nodeId) == Health.LEAVING)
            .thenComparingInt(nodeId -> measureSpread(nodeIds, nodeId))
            .thenComparing(this::getHealth)
            .thenComparingDouble(
                nodeId ->
                    contributesToResourcePressure(shard, nodeId)
                        ? capacity.getFillRatio(nodeId, removedBytesByNode.getOrDefault(nodeId, 0L))
                        : 0)
            .thenComparing(nodeId -> replicaCount == 1 || !nodeId.equals(nodeIds.get(0)))
            .thenComparingInt(this::getCount)
            // A hand-over reorders the ids, which must not change the choice.
            .thenComparingInt(nodeId -> nodeId));
  }

  /** Returns the size of a shard that contributes to resource pressure, and 0 for any other. */
  private long getMovePriority(Route route) {
    return getNodeIds(route).stream()
            .anyMatch(nodeId -> contributesToResourcePressure(route.shard(), nodeId))
        ? capacity.getHeapBytes(route.shard())
        : 0;
  }

  private boolean contributesToResourcePressure(int shard, int nodeId) {
    NodeCondition node = nodes.get(nodeId);
    return node != null
        && node.hasResourcePressure()
        && capacity.getHeapBytes(shard) > meanShardBytes;
  }

  private void recordRemoval(int shard, int nodeId) {
    addToCount(nodeId, -1);
    removedBytesByNode.merge(nodeId, capacity.getHeapBytes(shard), Long::sum);
  }

  /**
   * Returns the number of ordered pairs of replicas in different zones. Unlike the number of zones,
   * it tells two, two and one of five replicas from three, one and one.
   */
  private int measureSpread(List<Integer> nodeIds, int excludedNodeId) {
    List<String> zones =
        nodeIds.stream()
            .filter(nodeId -> nodeId != excludedNodeId)
            .map(nodes::get)
            .filter(node -> node != null && node.health() != Health.LEAVING)
            .map(NodeCondition::zone)
            .toList();
    return zones.stream().mapToInt(zone -> zones.size() - Collections.frequency(zones, zone)).sum();
  }

  private Health getHealth(int nodeId) {
    NodeCondition node = nodes.get(nodeId);
    return node == null ? Health.LEAVING : node.health();
  }

  private int getCount(int nodeId) {
    return counts.getOrDefault(nodeId, 0);
  }

  private void addToCount(int nodeId, int delta) {
    counts.merge(nodeId, delta, Integer::sum);
  }

  private void addChange(Route route, Kind kind, int nodeId) {
    changes.add(new PlacementChange(route.shard(), route.membership(), kind, nodeId));
  }

  private static @Nullable Member findLearner(Route route) {
    return route.membership().members().stream()
        .filter(member -> !member.isVoter())
        .findFirst()
        .orElse(null);
  }

  /** Returns the nodes of the members, the leader's first. */
  private static List<Integer> getNodeIds(Route route) {
    return route.membership().members().stream()
        .map(Member::nodeId)
        .sorted(Comparator.comparing(nodeId -> !route.isLedBy(nodeId)))
        .toList();
  }
}
