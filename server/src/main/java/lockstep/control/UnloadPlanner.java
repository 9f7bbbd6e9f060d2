package lockstep.control;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import lockstep.cluster.NodeCapacity;
import lockstep.cluster.NodeCapacity.ReplicaSize;
import lockstep.cluster.Route;
import lockstep.environment.ResourceLimits;
import lockstep.raft.Member;

/**
 * Selects the replicas that a node unloads when its state exceeds its ceiling. Each shard with
 * three or more replicas keeps a loaded majority, which can commit the deletions that end the
 * excess.
 *
 * <p>The voters of a shard grow together, so they reach their ceilings together, and cannot wait
 * for each other's reports. Each shard therefore has a fixed order of its voters. A node counts the
 * earlier ones as unloaded if their heap is critical, which it is well before the ceiling.
 */
final class UnloadPlanner {
  private final int nodeId;
  private final int replicaCount;
  private final NodeCapacity capacity;
  private final Map<Integer, NodeCapacity> capacitiesByNode;
  private final Set<Integer> criticalNodeIds = new HashSet<>();

  /** {@code capacity} is that of {@code nodeId}. The map has the last reports of live nodes. */
  UnloadPlanner(
      int nodeId,
      int replicaCount,
      NodeCapacity capacity,
      Map<Integer, NodeCapacity> capacitiesByNode) {
    this.nodeId = nodeId;
    this.replicaCount = replicaCount;
    this.capacity = capacity;
    this.capacitiesByNode = capacitiesByNode;
    Map<Integer, Long> bytesByShard =
        capacity.replicas().stream()
            .collect(Collectors.toMap(ReplicaSize::shard, ReplicaSize::heapBytes));
    capacitiesByNode.forEach(
        (peerId, report) -> {
          // The peer's replicas have grown like this node's since the report.
          long heapBytes =
              report.replicas().stream()
                  .mapToLong(
                      size ->
                          Math.max(size.heapBytes(), bytesByShard.getOrDefault(size.shard(), 0L)))
                  .sum();
          if (peerId != nodeId
              && ResourceLimits.isStateCritical(heapBytes, report.maxStateBytes())) {
            criticalNodeIds.add(peerId);
          }
        });
  }

  /**
   * Returns the shards without which the state is below its ceiling, or as near as they may bring
   * it. Large followers go first. {@code routes} are indexed by shard.
   */
  List<Integer> findExcessShards(List<Route> routes) {
    List<ReplicaSize> candidates = new ArrayList<>();
    long freeBytes = capacity.stateCeilingBytes();
    for (ReplicaSize size : capacity.replicas()) {
      if (canUnload(routes.get(size.shard()))) {
        candidates.add(size);
      } else {
        freeBytes -= size.heapBytes();
      }
    }
    candidates.sort(
        Comparator.comparing((ReplicaSize size) -> !routes.get(size.shard()).isLedBy(nodeId))
            .thenComparingLong(ReplicaSize::heapBytes));
    List<Integer> shards = new ArrayList<>();
    for (ReplicaSize size : candidates) {
      if (size.heapBytes() > freeBytes) {
        shards.add(size.shard());
      } else {
        freeBytes -= size.heapBytes();
      }
    }
    return shards;
  }

  private boolean canUnload(Route route) {
    List<Integer> voterIds =
        route.membership().getVoters().stream()
            .map(Member::nodeId)
            .sorted(
                Comparator.comparingLong(
                    voterId -> HashCommon.murmurHash3(((long) route.shard() << 32) + voterId)))
            .toList();
    if (!voterIds.contains(nodeId)) {
      return true;
    } else if (replicaCount / 2 + 1 == replicaCount) {
      // No shard can spare a voter, and an exit would stop this one and all the others.
      return capacity.replicas().size() > 1;
    }
    // A node that alone lacks heap would exit rather than replace a voter that is down.
    boolean hasCriticalPeer = voterIds.stream().anyMatch(criticalNodeIds::contains);
    boolean precedesOwnNode = true;
    int remainingCount = 0;
    for (int voterId : voterIds) {
      NodeCapacity report = capacitiesByNode.get(voterId);
      if (voterId == nodeId) {
        precedesOwnNode = false;
      } else if (report == null
          ? !hasCriticalPeer
          : report.replicas().stream().anyMatch(size -> size.shard() == route.shard())
              && !(precedesOwnNode && criticalNodeIds.contains(voterId))) {
        remainingCount++;
      }
    }
    // The placement removes unloaded voters, which lowers the quorum.
    return remainingCount >= Math.max(route.membership().getQuorumSize(), replicaCount / 2 + 1);
  }
}
