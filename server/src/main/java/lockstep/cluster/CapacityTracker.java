package lockstep.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import lockstep.cluster.NodeCapacity.ReplicaSize;
import lockstep.raft.Member;

/**
 * Decides which replicas fit on a node. Every member counts with the size of its shard's largest
 * replica, so a learner takes its room before it has received anything.
 *
 * <p>A replica goes only to a node whose state then stays within 15/16 of {@code max-state-size},
 * whose disk keeps 9/8 of its reserve, and whose topics need no eviction. A move for balance alone
 * leaves an eighth of each free. A returning node gives up the replicas that have outgrown its
 * heap.
 */
public final class CapacityTracker {
  /** A node needs disk for this many snapshots besides the current one of each replica. */
  public static final int MAX_CONCURRENT_CHECKPOINTS = 2;

  /** Heap pressure ends below this share of the limit. */
  public static final double RESUME_FILL_RATIO = 15.0 / 16;

  /** A move for balance alone must not bring a node close to resource pressure. */
  private static final double BALANCING_FILL_RATIO = 0.875;

  private static final double OVERCOMMITTED_FILL_RATIO = 1.125;

  /** A server loads at least this share of its limit. */
  private static final double UNLOADABLE_FILL_RATIO = 1.5;

  /** It also loads this share of its ceiling, even if its limit was lowered for the restart. */
  private static final double LOADABLE_CEILING_RATIO = 0.875;

  /** Replicas that together lack less than this share of a node's limit count as current. */
  private static final double MAX_LAG_RATIO = 1.0 / 16;

  /** What a set of replicas needs. */
  private record Usage(long heapBytes, long snapshotBytes, long maxSnapshotBytes, long topicBytes) {
    static final Usage ZERO = new Usage(0, 0, 0, 0);

    static Usage of(ReplicaSize size) {
      return new Usage(
          size.heapBytes(), size.snapshotBytes(), size.snapshotBytes(), size.topicBytes());
    }

    Usage add(Usage other) {
      return new Usage(
          heapBytes + other.heapBytes,
          snapshotBytes + other.snapshotBytes,
          Math.max(maxSnapshotBytes, other.maxSnapshotBytes),
          topicBytes + other.topicBytes);
    }

    /** Returns the larger of each size. */
    Usage selectMaximum(Usage other) {
      return new Usage(
          Math.max(heapBytes, other.heapBytes),
          Math.max(snapshotBytes, other.snapshotBytes),
          Math.max(maxSnapshotBytes, other.maxSnapshotBytes),
          Math.max(topicBytes, other.topicBytes));
    }

    long getStateDiskBytes() {
      return snapshotBytes + MAX_CONCURRENT_CHECKPOINTS * maxSnapshotBytes;
    }

    long getDiskBytes() {
      return getStateDiskBytes() + topicBytes;
    }
  }

  private final Map<Integer, NodeCapacity> capacitiesByNode;
  private final Map<Integer, Long> topicBudgetsByNode;
  private final Map<Integer, Usage> usageByShard = new HashMap<>();
  private final Map<Integer, Usage> reportedUsageByNode = new HashMap<>();
  private final Map<Integer, Usage> plannedUsageByNode = new HashMap<>();

  CapacityTracker(
      Map<Integer, NodeCapacity> capacitiesByNode,
      Map<Integer, Long> topicBudgetsByNode,
      List<Route> routes) {
    this.topicBudgetsByNode = topicBudgetsByNode;
    this.capacitiesByNode = capacitiesByNode;
    capacitiesByNode.forEach(
        (nodeId, capacity) -> {
          for (ReplicaSize size : capacity.replicas()) {
            reportedUsageByNode.merge(nodeId, Usage.of(size), Usage::add);
            usageByShard.merge(size.shard(), Usage.of(size), Usage::selectMaximum);
          }
        });
    for (Route route : routes) {
      route.membership().members().forEach(member -> addReplica(member.nodeId(), route.shard()));
    }
  }

  void addReplica(int nodeId, int shard) {
    plannedUsageByNode.put(nodeId, getUsageWith(nodeId, shard));
  }

  /**
   * Returns whether {@code nodeId} can take a replica of {@code shard} without lasting resource
   * pressure, and without evicting values of topics.
   */
  boolean hasRoom(int nodeId, int shard, boolean isRepair) {
    NodeCapacity capacity = capacitiesByNode.getOrDefault(nodeId, NodeCapacity.UNKNOWN);
    Usage reported = reportedUsageByNode.getOrDefault(nodeId, Usage.ZERO);
    long diskBytes = capacity.spareDiskBytes() + reported.getDiskBytes();
    double fillRatio = isRepair ? 1 : BALANCING_FILL_RATIO;
    Usage usage = getUsageWith(nodeId, shard);
    return usage.heapBytes() < Math.min(fillRatio, RESUME_FILL_RATIO) * capacity.maxStateBytes()
        && usage.getDiskBytes() < fillRatio * diskBytes
        && usage.topicBytes()
            <= fillRatio
                * TopicSpace.computeEvictionBytes(
                    estimateTopicBudget(
                        nodeId,
                        shard,
                        diskBytes - reported.getStateDiskBytes(),
                        diskBytes - usage.getStateDiskBytes()));
  }

  /**
   * Returns the budget of {@code nodeId} once snapshots have reduced the space for topics from
   * {@code spaceBytes} to {@code remainingBytes}. A {@code shard} without topics takes only space.
   */
  private long estimateTopicBudget(int nodeId, int shard, long spaceBytes, long remainingBytes) {
    long diskBudget = TopicSpace.computeBudgetBytes(remainingBytes, /* minWalBytes= */ 0);
    Long budget = topicBudgetsByNode.get(nodeId);
    return budget == null || usageByShard.getOrDefault(shard, Usage.ZERO).topicBytes() == 0
        ? diskBudget
        : Math.min(diskBudget, (long) (budget * Math.min(1, (double) remainingBytes / spaceBytes)));
  }

  /** Returns whether the heap of {@code nodeId} is known to be too small for all its members. */
  boolean isOvercommitted(int nodeId) {
    NodeCapacity capacity = capacitiesByNode.get(nodeId);
    return capacity != null
        && plannedUsageByNode.getOrDefault(nodeId, Usage.ZERO).heapBytes()
            > OVERCOMMITTED_FILL_RATIO * capacity.maxStateBytes();
  }

  /**
   * Returns the shards of {@code routes} that {@code nodeId} must give up, because catching up on
   * them would overcommit its heap. Those of which it lacks the most go first. A loaded voter stays
   * if all nodes of its shard are overcommitted: the sizes then differ because they change quickly.
   */
  List<Route> findOutgrownShards(int nodeId, List<Route> routes) {
    NodeCapacity capacity = capacitiesByNode.getOrDefault(nodeId, NodeCapacity.UNKNOWN);
    long plannedBytes = plannedUsageByNode.getOrDefault(nodeId, Usage.ZERO).heapBytes();
    Map<Integer, Long> loadedBytesByShard =
        capacity.replicas().stream()
            .collect(Collectors.toMap(ReplicaSize::shard, ReplicaSize::heapBytes));
    ToLongFunction<Route> getMissingBytes =
        route -> getHeapBytes(route.shard()) - loadedBytesByShard.getOrDefault(route.shard(), 0L);
    double loadableBytes =
        Math.max(
            UNLOADABLE_FILL_RATIO * capacity.maxStateBytes(),
            LOADABLE_CEILING_RATIO * capacity.stateCeilingBytes());
    List<Route> candidates = new ArrayList<>();
    for (Route route : routes) {
      Member member = route.membership().findMemberOnNode(nodeId);
      if (member != null
          && (!member.isVoter()
              || (loadedBytesByShard.containsKey(route.shard())
                  ? hasMemberWithRoom(route)
                  : plannedBytes > loadableBytes))) {
        candidates.add(route);
      }
    }
    candidates.sort(Comparator.comparingLong(getMissingBytes).reversed());
    long missingBytes = candidates.stream().mapToLong(getMissingBytes).sum();
    int count = 0;
    while (plannedBytes > OVERCOMMITTED_FILL_RATIO * capacity.maxStateBytes()
        && missingBytes > MAX_LAG_RATIO * capacity.maxStateBytes()) {
      Route route = candidates.get(count++);
      plannedBytes -= getHeapBytes(route.shard());
      missingBytes -= getMissingBytes.applyAsLong(route);
    }
    return candidates.subList(0, count);
  }

  private boolean hasMemberWithRoom(Route route) {
    return route.membership().members().stream()
        .anyMatch(member -> !isOvercommitted(member.nodeId()));
  }

  /** Returns the share of its heap limit that {@code nodeId} needs without {@code removedBytes}. */
  double getFillRatio(int nodeId, long removedBytes) {
    long plannedBytes = plannedUsageByNode.getOrDefault(nodeId, Usage.ZERO).heapBytes();
    long limitBytes = capacitiesByNode.getOrDefault(nodeId, NodeCapacity.UNKNOWN).maxStateBytes();
    return limitBytes == 0 ? 0 : (double) (plannedBytes - removedBytes) / limitBytes;
  }

  long getHeapBytes(int shard) {
    return usageByShard.getOrDefault(shard, Usage.ZERO).heapBytes();
  }

  private Usage getUsageWith(int nodeId, int shard) {
    return plannedUsageByNode
        .getOrDefault(nodeId, Usage.ZERO)
        .add(usageByShard.getOrDefault(shard, Usage.ZERO));
  }
}
