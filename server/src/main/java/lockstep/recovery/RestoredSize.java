package lockstep.recovery;

import lockstep.admin.RecoveryRequest;
import lockstep.shard.ShardStatistics;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.state.ShardState;

/** What a set of restored replicas needs on its server. */
public record RestoredSize(long heapBytes, RecoveryRequest.CheckDisk disk) {
  static final RestoredSize ZERO =
      new RestoredSize(0, new RecoveryRequest.CheckDisk(0, 0, 0, false));

  static RestoredSize measureState(ShardState state) {
    ShardStatistics statistics = ShardStateMachineFactory.computeStatistics(state);
    boolean hasEvictableValues =
        state.topics.getPartitions().stream()
            .flatMap(partition -> partition.listEvictables(Long.MAX_VALUE).stream())
            .anyMatch(evictable -> evictable.fileBytes() > 0);
    return new RestoredSize(
        statistics.estimateHeapBytes(),
        new RecoveryRequest.CheckDisk(
            statistics.stateBytes(),
            statistics.stateBytes(),
            statistics.topics().fileBytes(),
            hasEvictableValues));
  }

  RestoredSize addSize(RestoredSize other) {
    return new RestoredSize(
        heapBytes + other.heapBytes,
        new RecoveryRequest.CheckDisk(
            disk.snapshotBytes() + other.disk.snapshotBytes(),
            Math.max(disk.maxSnapshotBytes(), other.disk.maxSnapshotBytes()),
            disk.topicBytes() + other.disk.topicBytes(),
            disk.hasEvictableValues() || other.disk.hasEvictableValues()));
  }
}
