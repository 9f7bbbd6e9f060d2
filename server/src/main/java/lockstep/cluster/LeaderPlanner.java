package lockstep.cluster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.cluster.NodeCondition.Health;
import lockstep.raft.Member;
import org.jspecify.annotations.Nullable;

/** Evens out the work of leading. A shard weighs its share of the load plus a small constant. */
public final class LeaderPlanner {
  /** Inputs per second, over the cluster, below which shards weigh about the same. */
  private static final double SIGNIFICANT_LOAD = 20_000;

  /** The difference between two nodes, as a fraction of the mean, that is left alone. */
  private static final double TOLERANCE = 0.25;

  private LeaderPlanner() {}

  /**
   * Returns the change of a preferred leader that most reduces the variance of the nodes' weights,
   * or null if they are balanced. While a node is down, only a significant load moves leaders.
   *
   * @param loads inputs per second of each shard
   */
  public static @Nullable PlacementChange planChange(
      List<NodeCondition> nodes, List<Route> routes, List<Double> loads) {
    Map<Integer, Double> nodeWeights = new HashMap<>();
    Set<Integer> downNodeIds = new HashSet<>();
    for (NodeCondition node : nodes) {
      if (node.health() == Health.UNSTABLE) {
        return null;
      } else if (node.health() == Health.HEALTHY) {
        nodeWeights.put(node.nodeId(), 0.0);
      } else if (node.health() == Health.DOWN) {
        downNodeIds.add(node.nodeId());
      }
    }
    double totalLoad = loads.stream().mapToDouble(Double::doubleValue).sum();
    if (!downNodeIds.isEmpty() && totalLoad < SIGNIFICANT_LOAD) {
      return null;
    }
    double baseWeight = Math.max(SIGNIFICANT_LOAD, totalLoad / 4) / routes.size();
    for (Route route : routes) {
      double weight = baseWeight + loads.get(route.shard());
      nodeWeights.computeIfPresent(
          getPreferredNode(route, downNodeIds), (nodeId, sum) -> sum + weight);
    }
    double meanWeight = (totalLoad + baseWeight * routes.size()) / nodeWeights.size();
    PlacementChange best = null;
    double bestGain = 0;
    for (Route route : routes) {
      double weight = baseWeight + loads.get(route.shard());
      Double sourceWeight = nodeWeights.get(getPreferredNode(route, downNodeIds));
      for (Member voter : route.membership().getVoters()) {
        Double targetWeight = nodeWeights.get(voter.nodeId());
        if (route.leader() == null || sourceWeight == null || targetWeight == null) {
          continue;
        }
        double difference = sourceWeight - targetWeight;
        double gain = weight * (difference - weight);
        if (difference > Math.max(TOLERANCE * meanWeight, 1.5 * weight) && gain > bestGain) {
          bestGain = gain;
          best =
              new PlacementChange(
                  route.shard(),
                  route.membership(),
                  PlacementChange.Kind.PREFER_LEADER,
                  voter.nodeId());
        }
      }
    }
    return best;
  }

  /** Returns the first voter that is not down, to which the shard's leader hands over. */
  private static int getPreferredNode(Route route, Set<Integer> downNodeIds) {
    List<Member> voters = route.membership().getVoters();
    return voters.stream()
        .filter(voter -> !downNodeIds.contains(voter.nodeId()))
        .findFirst()
        .orElse(voters.get(0))
        .nodeId();
  }
}
