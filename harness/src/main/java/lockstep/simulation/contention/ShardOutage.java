package lockstep.simulation.contention;

import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectName;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.SimulationFailure;

/** Two lost servers, and the outcomes of the tasks that are submitted while they are down. */
final class ShardOutage {
  final List<Integer> nodeIds;
  final List<Integer> shardIds;
  private final int shardCount;
  private final Map<ObjectName, Integer> poolsByKey;

  int dependentCount;
  int independentCount;

  /** The independent tasks that finished within 1 s. */
  int timelyCount;

  /**
   * Selects the servers that take the majority of {@code shard}, of as few others as possible, and
   * of no home of {@code sparedNames}.
   */
  ShardOutage(
      StatusRound status,
      int shard,
      Set<ObjectName> sparedNames,
      Map<ObjectName, Integer> poolsByKey) {
    shardCount = status.profile().shardCount();
    this.poolsByKey = Map.copyOf(poolsByKey);
    List<Integer> replicas = status.getNodeIds(shard);
    List<List<Integer>> pairs = new ArrayList<>();
    for (int index = 0; index < replicas.size(); index++) {
      pairs.add(List.of(replicas.get(index), replicas.get((index + 1) % replicas.size())));
    }
    nodeIds =
        pairs.stream()
            .filter(
                pair ->
                    sparedNames.stream()
                        .noneMatch(
                            name ->
                                listLostShards(status, pair).contains(name.getShard(shardCount))))
            .min(Comparator.comparingInt(pair -> listLostShards(status, pair).size()))
            .orElseThrow(
                () ->
                    new SimulationFailure(
                        "each majority of shard %d includes that of one of %s: raise --servers"
                            .formatted(shard, sparedNames)));
    shardIds = listLostShards(status, nodeIds);
  }

  private static List<Integer> listLostShards(StatusRound status, List<Integer> nodeIds) {
    return IntStream.range(0, status.profile().shardCount())
        .filter(shard -> status.getNodeIds(shard).containsAll(nodeIds))
        .boxed()
        .toList();
  }

  /** Counts a task on {@code keys}, and returns whether no lost shard owns one of them. */
  boolean recordSubmission(List<ObjectName> keys) {
    boolean isIndependent =
        keys.stream()
            .noneMatch(
                key -> shardIds.contains(poolsByKey.getOrDefault(key, key.getShard(shardCount))));
    independentCount += isIndependent ? 1 : 0;
    dependentCount += isIndependent ? 0 : 1;
    return isIndependent;
  }

  void recordIndependentLatency(long latencyNanos) {
    timelyCount += latencyNanos <= SECOND ? 1 : 0;
  }
}
