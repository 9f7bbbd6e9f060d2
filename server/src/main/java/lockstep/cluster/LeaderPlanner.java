package lockstep.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import lockstep.cluster.NodeCondition.Health;
import lockstep.cluster.NodeLoad.LoopLoad;
import lockstep.cluster.NodeLoad.ShardLoad;
import lockstep.raft.Member;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hand-overs that even out the nodes and their event loops. A shard weighs its measured
 * utilization plus a constant, so idle shards are spread by count. A slow or cold node measures
 * more for the same work, and so gets less. One instance makes one plan.
 */
public final class LeaderPlanner {
  /**
   * A node that is up and not degraded.
   *
   * @param load its latest report
   */
  public record Candidate(int nodeId, Health health, NodeLoad load) {}

  /**
   * A hand-over for balance.
   *
   * @param imbalance the difference that remains between its source and its target, as a fraction
   *     of a node's mean weight
   */
  public record Move(PlacementChange change, double imbalance, double utilization) {}

  /** The sum of the shards' constants, in event loops. A load well below it moves no leader. */
  private static final double TOTAL_BASE_WEIGHT = 2;

  /** A difference between two event loops counts this much more than one between two nodes. */
  private static final double LOOP_FACTOR = 2;

  /** Uptime after which a JVM has compiled its hot code. */
  private static final long JIT_WARMUP_NANOS = 60_000_000_000L;

  private final class NodeWeights {
    final Candidate node;
    final double[] loopUtilizations;
    double weight;
    int heaviestShard = -1;

    NodeWeights(Candidate node) {
      this.node = node;
      loopUtilizations =
          node.load().loops().stream().mapToDouble(LoopLoad::followerUtilization).toArray();
    }

    void addShard(int shard) {
      weight += getWeight(shard);
      loopUtilizations[getLoopIndex(shard)] += getUtilization(shard);
      if (heaviestShard < 0 || getUtilization(shard) > getUtilization(heaviestShard)) {
        heaviestShard = shard;
      }
    }

    /** Returns the cost, per unit of weight, of having {@code shard} on this node and its loop. */
    double computeCost(int shard) {
      double loopShare = LOOP_FACTOR * getUtilization(shard) / getWeight(shard);
      return weight + loopShare * loopUtilizations[getLoopIndex(shard)];
    }

    private int getLoopIndex(int shard) {
      return loopIndexes.applyAsInt(shard, loopUtilizations.length);
    }
  }

  private final List<Route> routes;
  private final List<ShardLoad> loads;
  private final IntBinaryOperator loopIndexes;
  private final Map<Integer, NodeWeights> nodes = new LinkedHashMap<>();

  /**
   * Creates the planner.
   *
   * @param loads by shard, like {@code routes}
   * @param loopIndexes maps a shard and a node's number of event loops to the shard's loop
   */
  public LeaderPlanner(
      List<Candidate> candidates,
      List<Route> routes,
      List<ShardLoad> loads,
      IntBinaryOperator loopIndexes) {
    this.routes = routes;
    this.loads = loads;
    this.loopIndexes = loopIndexes;
    candidates.forEach(node -> nodes.put(node.nodeId(), new NodeWeights(node)));
    for (Route route : routes) {
      NodeWeights leader = nodes.get(route.leader());
      if (leader != null) {
        leader.addShard(route.shard());
      }
    }
  }

  /**
   * Returns the move that most reduces the variances of the nodes and the loops per unit of moved
   * weight, or null if there is none. A hand-over pauses its shard, so a node keeps its heaviest.
   */
  public @Nullable Move findBestMove() {
    List<NodeWeights> eligibleNodes =
        nodes.values().stream().filter(LeaderPlanner::isEligible).toList();
    double meanWeight = eligibleNodes.stream().mapToDouble(node -> node.weight).average().orElse(0);
    List<Integer> laggingNodeIds =
        loads.stream().flatMap(load -> load.laggingNodeIds().stream()).distinct().toList();
    Move best = null;
    for (Route route : routes) {
      int shard = route.shard();
      NodeWeights source = nodes.get(route.leader());
      if (source == null || !isEligible(source) || source.heaviestShard == shard) {
        continue;
      }
      double ownCost =
          getWeight(shard) + LOOP_FACTOR * Math.pow(getUtilization(shard), 2) / getWeight(shard);
      for (NodeWeights target : findTargets(route)) {
        double imbalance =
            (source.computeCost(shard) - ownCost - target.computeCost(shard)) / meanWeight;
        if (isEligible(target)
            && !laggingNodeIds.contains(target.node.nodeId())
            && imbalance > (best == null ? 0 : best.imbalance())) {
          best = new Move(createChange(route, target), imbalance, getUtilization(shard));
        }
      }
    }
    return best;
  }

  /**
   * Returns a hand-over for each shard that {@code nodeId} leads, the heaviest first. That one goes
   * to a warm JVM if there is one, because a cold one could not keep up with it.
   *
   * @param allowsSlowTargets whether a slow node is better than none
   */
  public List<PlacementChange> planEvacuation(int nodeId, boolean allowsSlowTargets) {
    List<PlacementChange> changes = new ArrayList<>();
    List<Route> ledRoutes =
        routes.stream()
            .filter(route -> route.isLedBy(nodeId))
            .sorted(Comparator.comparingDouble(route -> -getUtilization(route.shard())))
            .toList();
    for (Route route : ledRoutes) {
      int shard = route.shard();
      boolean isHeaviest = shard == ledRoutes.get(0).shard();
      NodeWeights target =
          findTargets(route).stream()
              .filter(node -> allowsSlowTargets || !node.node.load().isSlow())
              .min(
                  Comparator.comparing(
                          (NodeWeights node) ->
                              loads.get(shard).laggingNodeIds().contains(node.node.nodeId()))
                      .thenComparing(node -> node.node.load().isSlow())
                      .thenComparing(node -> node.node.health())
                      .thenComparingLong(node -> isHeaviest ? -getCappedUptimeNanos(node) : 0)
                      .thenComparingDouble(node -> node.computeCost(shard)))
              .orElse(null);
      if (target != null) {
        target.addShard(shard);
        changes.add(createChange(route, target));
      }
    }
    return changes;
  }

  private List<NodeWeights> findTargets(Route route) {
    return route.membership().getVoters().stream()
        .map(Member::nodeId)
        .filter(nodeId -> !route.isLedBy(nodeId))
        .map(nodes::get)
        .filter(Objects::nonNull)
        .toList();
  }

  private static boolean isEligible(NodeWeights weights) {
    return weights.node.health() == Health.HEALTHY && !weights.node.load().isSlow();
  }

  private static long getCappedUptimeNanos(NodeWeights weights) {
    return Math.min(weights.node.load().uptimeNanos(), JIT_WARMUP_NANOS);
  }

  private static PlacementChange createChange(Route route, NodeWeights target) {
    return new PlacementChange(
        route.shard(),
        route.membership(),
        PlacementChange.Kind.TRANSFER_LEADERSHIP,
        target.node.nodeId());
  }

  private double getWeight(int shard) {
    return TOTAL_BASE_WEIGHT / loads.size() + getUtilization(shard);
  }

  private double getUtilization(int shard) {
    return loads.get(shard).utilization();
  }
}
