package lockstep.resource;

import java.util.List;
import java.util.Map;
import lockstep.memory.ResourcePressure;

/**
 * One sample of a node's disk and heap.
 *
 * @param spareDiskBytes free space beyond the reserve; negative if the reserve is in use
 * @param isHeapLow whether caches should shrink, before they cause resource pressure
 * @param isLogStalled whether much of the WAL is unsynced, and no sync ended since the last sample
 * @param positionLimit the WAL position past which inputs wait for the next tick. Pressure takes
 *     several ticks to notice, and a burst must not fill the heap meanwhile
 * @param pressuresByShard the shards that must not grow, because a live node with one of their
 *     replicas is under pressure
 * @param excessShards the shards whose state must be unloaded, or the heap would run out
 */
public record ResourceStatus(
    ResourceLevel diskLevel,
    long fileSystemFreeBytes,
    long spareDiskBytes,
    boolean isHeapLow,
    boolean isLogStalled,
    long positionLimit,
    Map<Integer, ResourcePressure> pressuresByShard,
    List<Integer> excessShards) {

  /** Returns the status before the first sample. */
  static ResourceStatus createInitial(long fileSystemFreeBytes) {
    return new ResourceStatus(
        ResourceLevel.NORMAL,
        fileSystemFreeBytes,
        0,
        false,
        false,
        Long.MAX_VALUE,
        Map.of(),
        List.of());
  }
}
