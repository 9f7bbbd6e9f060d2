package lockstep.recovery;

import lockstep.admin.RecoveryRequest;
import lockstep.shard.ShardStatistics;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.ShardState;

/** What a set of restored replicas needs on its server. */
public record RestoredSize(
    long heapBytes,
    long snapshotBytes,
    long maxSnapshotBytes,
    long topicBytes,
    boolean hasEvictableValues) {
  static final RestoredSize ZERO = new RestoredSize(0, 0, 0, 0, false);

  static RestoredSize measureState(ShardState state) {
    ShardStatistics statistics = ShardStateMachineFactory.computeStatistics(state);
    boolean hasEvictableValues =
        state.topics.getPartitions().stream()
            .flatMap(partition -> partition.listEvictables(Long.MAX_VALUE).stream())
            .anyMatch(evictable -> evictable.fileBytes() > 0);
    return new RestoredSize(
        statistics.estimateHeapBytes(),
        statistics.stateBytes(),
        statistics.stateBytes(),
        statistics.topics().fileBytes(),
        hasEvictableValues);
  }

  RestoredSize addSize(RestoredSize other) {
    return new RestoredSize(
        heapBytes + other.heapBytes,
        snapshotBytes + other.snapshotBytes,
        Math.max(maxSnapshotBytes, other.maxSnapshotBytes),
        topicBytes + other.topicBytes,
        hasEvictableValues || other.hasEvictableValues);
  }

  RecoveryRequest.CheckDisk createDiskCheck(boolean isOriginalAtBudget) {
    return new RecoveryRequest.CheckDisk(
        snapshotBytes, maxSnapshotBytes, topicBytes, hasEvictableValues, isOriginalAtBudget);
  }
}
