package lockstep.cluster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import lockstep.cluster.NodeCondition.Health;
import lockstep.raft.Member;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the work of leading. A shard weighs its share of the load plus a small constant.
 * journal/failover.md has the measurements.
 */
public final class LeaderPlanner {
  /** Inputs per second, over the cluster, below which shards weigh about the same. */
  public static final double SIGNIFICANT_LOAD = 20_000;

  /** The difference between two nodes, as a fraction of the mean, that is left alone. */
  private static final double TOLERANCE = 0.25;

  /** The work of a follower, as a fraction of that of its leader. */
  private static final double FOLLOWER_SHARE = 0.15;

  /**
   * A shard that weighs this fraction of a node's mean is dominant: its successor keeps a reserve.
   */
  private static final double DOMINANT_SHARE = 0.5;

  /**
   * The reserve, as a fraction of the dominant shard's weight. It is below 1 so that the successor
   * leads a few shards, and has compiled the code of a leader.
   */
  private static final double RESERVE_SHARE = 0.7;

  /** With fewer nodes, a reserve would leave nearly all other shards to one or two nodes. */
  private static final int MIN_NODE_COUNT_FOR_RESERVE = 5;

  /** The weights of one healthy node. */
  private static final class NodeLoad {
    final double warmth;

    /** By loop index. These include the shards that the node follows. */
    final Map<Integer, Double> loopWeights = new HashMap<>();

    double leaderWeight;

    /** The capacity that is kept free for dominant shards of which the node is the successor. */
    double reservedWeight;

    int heaviestShard = -1;

    NodeLoad(double warmth) {
      this.warmth = warmth;
    }

    double getTotalWeight() {
      return leaderWeight + reservedWeight;
    }
  }

  private final List<Double> loads;
  private final IntUnaryOperator loopIndexes;
  private final double totalLoad;
  private final double baseWeight;

  /** The heaviest shard that a cold node may get. Many transactions wait for a heavier one. */
  private final double maxColdWeight;

  private final Map<Integer, NodeLoad> healthyNodes = new HashMap<>();
  private final Set<Integer> downNodeIds = new HashSet<>();

  private LeaderPlanner(List<Double> loads, IntUnaryOperator loopIndexes) {
    this.loads = loads;
    this.loopIndexes = loopIndexes;
    totalLoad = loads.stream().mapToDouble(Double::doubleValue).sum();
    baseWeight = Math.max(SIGNIFICANT_LOAD, totalLoad / 4) / loads.size();
    maxColdWeight = baseWeight + 1.25 * loads.stream().sorted().toList().get(loads.size() / 2);
  }

  /**
   * Returns the change of a preferred leader that most evens out the nodes and their event loops,
   * or null if the nodes are balanced. While a node is down, only a significant load moves leaders.
   *
   * @param loads inputs per second of each shard
   * @param loopIndexes maps a shard to the index of its event loop
   */
  public static @Nullable PlacementChange planChange(
      List<NodeCondition> nodes,
      List<Route> routes,
      List<Double> loads,
      IntUnaryOperator loopIndexes) {
    LeaderPlanner planner = new LeaderPlanner(loads, loopIndexes);
    for (NodeCondition node : nodes) {
      if (node.health() == Health.UNSTABLE) {
        return null;
      } else if (node.health() == Health.HEALTHY) {
        planner.healthyNodes.put(node.nodeId(), new NodeLoad(node.warmth()));
      } else if (node.health() == Health.DOWN) {
        planner.downNodeIds.add(node.nodeId());
      }
    }
    if (!planner.downNodeIds.isEmpty() && planner.totalLoad < SIGNIFICANT_LOAD) {
      return null;
    }
    routes.forEach(planner::addWeight);
    if (planner.downNodeIds.isEmpty()
        && planner.healthyNodes.size() >= MIN_NODE_COUNT_FOR_RESERVE) {
      routes.forEach(planner::addReserve);
    }
    return planner.findBestChange(routes);
  }

  private void addWeight(Route route) {
    double weight = getWeight(route.shard());
    int leaderNodeId = getPreferredNode(route);
    for (Member voter : route.membership().getVoters()) {
      NodeLoad node = healthyNodes.get(voter.nodeId());
      if (node == null) {
        continue;
      }
      boolean isLeader = voter.nodeId() == leaderNodeId;
      node.loopWeights.merge(
          loopIndexes.applyAsInt(route.shard()),
          isLeader ? weight : FOLLOWER_SHARE * weight,
          Double::sum);
      if (isLeader) {
        node.leaderWeight += weight;
        if (node.heaviestShard < 0 || weight > getWeight(node.heaviestShard)) {
          node.heaviestShard = route.shard();
        }
      }
    }
  }

  /**
   * The second voter is elected if the leader fails, and must then drain a backlog. Relieving it
   * only after the failure would be too late, and each hand-over would add to that backlog.
   */
  private void addReserve(Route route) {
    double weight = getWeight(route.shard());
    List<Member> voters = route.membership().getVoters();
    NodeLoad successor = voters.size() < 2 ? null : healthyNodes.get(voters.get(1).nodeId());
    if (successor == null || loads.get(route.shard()) < DOMINANT_SHARE * getMeanWeight()) {
      return;
    }
    double reserve = RESERVE_SHARE * weight;
    successor.reservedWeight += reserve;
    successor.loopWeights.merge(
        loopIndexes.applyAsInt(route.shard()), (1 - FOLLOWER_SHARE) * reserve, Double::sum);
    if (successor.heaviestShard >= 0 && weight > getWeight(successor.heaviestShard)) {
      successor.heaviestShard = -1;
    }
  }

  /** A hand-over pauses its shard, so a node keeps its heaviest one and gives up the others. */
  private @Nullable PlacementChange findBestChange(List<Route> routes) {
    PlacementChange best = null;
    double bestGain = Double.NEGATIVE_INFINITY;
    for (Route route : routes) {
      int shard = route.shard();
      NodeLoad source = healthyNodes.get(getPreferredNode(route));
      if (route.leader() == null || source == null || source.heaviestShard == shard) {
        continue;
      }
      for (Member voter : route.membership().getVoters()) {
        NodeLoad target = healthyNodes.get(voter.nodeId());
        if (target == null || !isMoveDue(shard, source, target)) {
          continue;
        }
        double gain = computeGain(shard, source, target);
        if (gain > bestGain) {
          bestGain = gain;
          best =
              new PlacementChange(
                  shard, route.membership(), PlacementChange.Kind.PREFER_LEADER, voter.nodeId());
        }
      }
    }
    return best;
  }

  /**
   * A move must even out the nodes or relieve a busy event loop. While a node is down the others
   * have a backlog, which each hand-over adds to, so only the second reason counts.
   */
  private boolean isMoveDue(int shard, NodeLoad source, NodeLoad target) {
    double tolerance = TOLERANCE * getMeanWeight();
    boolean evensOutNodes =
        downNodeIds.isEmpty()
            && source.getTotalWeight() - target.getTotalWeight()
                > Math.max(tolerance, 1.5 * getWeight(shard));
    if (totalLoad < SIGNIFICANT_LOAD) {
      return evensOutNodes;
    }
    double gain = computeGain(shard, source, target);
    boolean relievesLoop = Math.min(gain, computeLoopGain(shard, source, target)) > tolerance;
    return isWarmEnough(target, getWeight(shard)) && (relievesLoop || (evensOutNodes && gain > 0));
  }

  private boolean isWarmEnough(NodeLoad node, double addedWeight) {
    double maxWeight = node.warmth > 0 ? Math.max(maxColdWeight, node.warmth * getMeanWeight()) : 0;
    return node.warmth >= 1
        || (addedWeight <= maxColdWeight && node.leaderWeight + addedWeight <= maxWeight);
  }

  /**
   * Returns the decrease in the variances of the nodes and the loops per unit of moved weight. That
   * favors light shards, whose pause delays few requests.
   */
  private double computeGain(int shard, NodeLoad source, NodeLoad target) {
    return source.getTotalWeight()
        - target.getTotalWeight()
        - getWeight(shard)
        + computeLoopGain(shard, source, target);
  }

  /** The result is multiplied by the number of loops, which makes it comparable to node weights. */
  private double computeLoopGain(int shard, NodeLoad source, NodeLoad target) {
    int loopIndex = loopIndexes.applyAsInt(shard);
    double difference =
        source.loopWeights.getOrDefault(loopIndex, 0.0)
            - target.loopWeights.getOrDefault(loopIndex, 0.0);
    double movedShare = 1 - FOLLOWER_SHARE;
    return source.loopWeights.size() * movedShare * (difference - movedShare * getWeight(shard));
  }

  private double getMeanWeight() {
    return (totalLoad + baseWeight * loads.size()) / healthyNodes.size();
  }

  private double getWeight(int shard) {
    return baseWeight + loads.get(shard);
  }

  /** Returns the first voter that is not down, to which the shard's leader hands over. */
  private int getPreferredNode(Route route) {
    List<Member> voters = route.membership().getVoters();
    return voters.stream()
        .filter(voter -> !downNodeIds.contains(voter.nodeId()))
        .findFirst()
        .orElse(voters.get(0))
        .nodeId();
  }
}
