package lockstep.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.cluster.NodeCapacity.ReplicaSize;

/**
 * Decides which replicas fit on a node. Every member counts with the size of its shard's largest
 * replica, so a learner takes its room before it has received anything.
 */
public final class CapacityTracker {
  /** A node needs disk for this many snapshots besides the current one of each replica. */
  public static final int MAX_CONCURRENT_CHECKPOINTS = 2;

  /** A move for balance alone must not bring a node close to a shortage. */
  private static final double BALANCING_FILL_RATIO = 0.875;

  private static final double OVERCOMMITTED_FILL_RATIO = 1.125;

  /** What a set of replicas needs. */
  private record Usage(long heapBytes, long snapshotBytes, long maxSnapshotBytes) {
    static final Usage ZERO = new Usage(0, 0, 0);

    static Usage of(ReplicaSize size) {
      return new Usage(size.heapBytes(), size.snapshotBytes(), size.snapshotBytes());
    }

    Usage add(Usage other) {
      return new Usage(
          heapBytes + other.heapBytes,
          snapshotBytes + other.snapshotBytes,
          Math.max(maxSnapshotBytes, other.maxSnapshotBytes));
    }

    long getDiskBytes() {
      return snapshotBytes + MAX_CONCURRENT_CHECKPOINTS * maxSnapshotBytes;
    }
  }

  private final Map<Integer, NodeCapacity> capacitiesByNode;
  private final Map<Integer, Usage> usageByShard = new HashMap<>();
  private final Map<Integer, Usage> reportedUsageByNode = new HashMap<>();
  private final Map<Integer, Usage> plannedUsageByNode = new HashMap<>();

  CapacityTracker(Map<Integer, NodeCapacity> capacitiesByNode, List<Route> routes) {
    this.capacitiesByNode = capacitiesByNode;
    capacitiesByNode.forEach(
        (nodeId, capacity) -> {
          for (ReplicaSize size : capacity.replicas()) {
            reportedUsageByNode.merge(nodeId, Usage.of(size), Usage::add);
            usageByShard.merge(
                size.shard(),
                Usage.of(size),
                (first, second) -> first.heapBytes() > second.heapBytes() ? first : second);
          }
        });
    for (Route route : routes) {
      route.membership().members().forEach(member -> addReplica(member.nodeId(), route.shard()));
    }
  }

  void addReplica(int nodeId, int shard) {
    plannedUsageByNode.put(nodeId, getUsageWith(nodeId, shard));
  }

  /** Returns whether {@code nodeId} can take a replica of {@code shard} without a shortage. */
  boolean hasRoom(int nodeId, int shard, boolean isRepair) {
    NodeCapacity capacity = capacitiesByNode.getOrDefault(nodeId, NodeCapacity.UNKNOWN);
    long diskBytes =
        capacity.spareDiskBytes()
            + reportedUsageByNode.getOrDefault(nodeId, Usage.ZERO).getDiskBytes();
    double fillRatio = isRepair ? 1 : BALANCING_FILL_RATIO;
    Usage usage = getUsageWith(nodeId, shard);
    return usage.heapBytes() < fillRatio * capacity.maxStateBytes()
        && usage.getDiskBytes() < fillRatio * diskBytes;
  }

  /** Returns whether the heap of {@code nodeId} is known to be too small for all its members. */
  boolean isOvercommitted(int nodeId) {
    NodeCapacity capacity = capacitiesByNode.get(nodeId);
    return capacity != null
        && plannedUsageByNode.getOrDefault(nodeId, Usage.ZERO).heapBytes()
            > OVERCOMMITTED_FILL_RATIO * capacity.maxStateBytes();
  }

  private Usage getUsageWith(int nodeId, int shard) {
    return plannedUsageByNode
        .getOrDefault(nodeId, Usage.ZERO)
        .add(usageByShard.getOrDefault(shard, Usage.ZERO));
  }
}
