package lockstep.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.function.Predicate;
import lockstep.cluster.NodeCondition.Health;
import lockstep.cluster.NodeLoad.LoopLoad;
import lockstep.cluster.NodeLoad.ShardLoad;
import lockstep.raft.Member;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hand-overs that give each node the same number of leaders, and that relieve an
 * overloaded node or event loop. Utilization varies with the speed of a host, so below {@link
 * #OVERLOAD_UTILIZATION} it causes no move. One instance makes one plan.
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
   * @param imbalance by how much the source would still lead more shards than the target does, as a
   *     fraction of the mean number; infinite if the move relieves an overload
   * @param isTargetCold whether the target will probably return the shard at once
   * @param isPremature whether the target is cold and already has a shard to warm up with
   */
  public record Move(
      PlacementChange change,
      double imbalance,
      double utilization,
      boolean isTargetCold,
      boolean isPremature) {}

  /**
   * The utilization of a loop, or of a node's cores, above which its queue dominates its latency.
   */
  private static final double OVERLOAD_UTILIZATION = 0.6;

  /**
   * The ratio of two utilizations up to which their difference may be noise. It also separates the
   * two kinds of move, so that neither reverses the other.
   */
  private static final double NOISE_FACTOR = 1.5;

  private static final double SAFE_UTILIZATION = OVERLOAD_UTILIZATION / NOISE_FACTOR;

  /** The time of leading after which a JVM has optimized its hot code. */
  private static final long JIT_WARMUP_NANOS = 60_000_000_000L;

  private final class NodePlan {
    final Candidate node;
    final double[] loopUtilizations;
    int leaderCount;
    int heaviestShard = -1;

    NodePlan(Candidate node) {
      this.node = node;
      loopUtilizations =
          node.load().loops().stream().mapToDouble(LoopLoad::followerUtilization).toArray();
    }

    void addShard(int shard) {
      leaderCount++;
      loopUtilizations[getLoopIndex(shard)] += getUtilization(shard);
      if (heaviestShard < 0 || getUtilization(shard) > getUtilization(heaviestShard)) {
        heaviestShard = shard;
      }
    }

    /**
     * Returns the utilization of the loop of {@code shard} or of the cores, whichever is higher,
     * with {@code addedUtilization} on that loop. All that are safely low are equal.
     */
    double computeUtilization(int shard, double addedUtilization) {
      double loopUtilization = loopUtilizations[getLoopIndex(shard)] + addedUtilization;
      double coreUtilization =
          (Arrays.stream(loopUtilizations).sum() + addedUtilization) / node.load().coreCount();
      return Math.max(SAFE_UTILIZATION, Math.max(loopUtilization, coreUtilization));
    }

    /** Returns the utilization with {@code shard} added. */
    double predictUtilization(int shard) {
      return computeUtilization(shard, getUtilization(shard));
    }

    private int getLoopIndex(int shard) {
      return loopIndexes.applyAsInt(shard, loopUtilizations.length);
    }
  }

  private final List<Route> routes;
  private final List<ShardLoad> loads;
  private final IntBinaryOperator loopIndexes;
  private final Map<Integer, NodePlan> nodes = new LinkedHashMap<>();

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
    candidates.forEach(node -> nodes.put(node.nodeId(), new NodePlan(node)));
    for (Route route : routes) {
      NodePlan leader = nodes.get(route.leader());
      if (leader != null) {
        leader.addShard(route.shard());
      }
    }
  }

  /**
   * Returns the move with the highest imbalance, or null if there is none. A hand-over pauses its
   * shard, so a node keeps its heaviest, and the lightest of equal moves goes first.
   */
  public @Nullable Move findBestMove() {
    List<NodePlan> eligibleNodes =
        nodes.values().stream().filter(LeaderPlanner::isEligible).toList();
    double meanCount =
        eligibleNodes.stream().mapToInt(node -> node.leaderCount).average().orElse(0);
    List<Integer> laggingNodeIds =
        loads.stream().flatMap(load -> load.laggingNodeIds().stream()).distinct().toList();
    Move best = null;
    for (Route route : routes.stream().sorted(compareByUtilization()).toList()) {
      int shard = route.shard();
      NodePlan source = nodes.get(route.leader());
      if (source == null || !isEligible(source) || source.heaviestShard == shard) {
        continue;
      }
      for (NodePlan target : findTargets(route).stream().sorted(compareByLoad(shard)).toList()) {
        double imbalance = computeImbalance(shard, source, target) / meanCount;
        if (isEligible(target)
            && !laggingNodeIds.contains(target.node.nodeId())
            && imbalance > (best == null ? 0 : best.imbalance())) {
          boolean isCold = target.node.load().isCold();
          best =
              new Move(
                  createChange(route, target),
                  imbalance,
                  getUtilization(shard),
                  isCold,
                  isCold && target.leaderCount > 0);
        }
      }
    }
    return best;
  }

  private static double computeImbalance(int shard, NodePlan source, NodePlan target) {
    double ratio = source.computeUtilization(shard, 0) / target.predictUtilization(shard);
    if (ratio > NOISE_FACTOR) {
      return Double.POSITIVE_INFINITY;
    }
    return ratio >= 1 ? source.leaderCount - 1 - target.leaderCount : 0;
  }

  private Comparator<Route> compareByUtilization() {
    return Comparator.comparingDouble(route -> getUtilization(route.shard()));
  }

  private static Comparator<NodePlan> compareByLoad(int shard) {
    return Comparator.comparingDouble((NodePlan node) -> node.predictUtilization(shard))
        .thenComparingInt(node -> node.leaderCount);
  }

  /**
   * Returns a hand-over for each shard that {@code nodeId} leads, the heaviest first. That one goes
   * to a warm JVM if there is one, because a cold one could not keep up with it.
   *
   * @param isAcceptable whether a node with that report is better than none
   */
  public List<PlacementChange> planEvacuation(int nodeId, Predicate<NodeLoad> isAcceptable) {
    List<PlacementChange> changes = new ArrayList<>();
    List<Route> ledRoutes =
        routes.stream()
            .filter(route -> route.isLedBy(nodeId))
            .sorted(compareByUtilization().reversed())
            .toList();
    for (Route route : ledRoutes) {
      int shard = route.shard();
      boolean isHeaviest = shard == ledRoutes.get(0).shard();
      NodePlan target =
          findTargets(route).stream()
              .filter(node -> isAcceptable.test(node.node.load()))
              .min(
                  Comparator.comparing(
                          (NodePlan node) ->
                              loads.get(shard).laggingNodeIds().contains(node.node.nodeId()))
                      .thenComparing(node -> node.node.load().isSlow())
                      .thenComparing(node -> node.node.health())
                      .thenComparingLong(node -> isHeaviest ? -getCappedLeadingNanos(node) : 0)
                      .thenComparing(compareByLoad(shard)))
              .orElse(null);
      if (target != null) {
        target.addShard(shard);
        changes.add(createChange(route, target));
      }
    }
    return changes;
  }

  private List<NodePlan> findTargets(Route route) {
    return route.membership().getVoters().stream()
        .map(Member::nodeId)
        .filter(nodeId -> !route.isLedBy(nodeId))
        .map(nodes::get)
        .filter(Objects::nonNull)
        .toList();
  }

  private static boolean isEligible(NodePlan plan) {
    return plan.node.health() == Health.HEALTHY && !plan.node.load().isSlow();
  }

  private static long getCappedLeadingNanos(NodePlan plan) {
    return Math.min(plan.node.load().leadingNanos(), JIT_WARMUP_NANOS);
  }

  private static PlacementChange createChange(Route route, NodePlan target) {
    return new PlacementChange(
        route.shard(),
        route.membership(),
        PlacementChange.Kind.TRANSFER_LEADERSHIP,
        target.node.nodeId());
  }

  private double getUtilization(int shard) {
    return loads.get(shard).utilization();
  }
}
