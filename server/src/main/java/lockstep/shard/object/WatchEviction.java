package lockstep.shard.object;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import lockstep.protocol.ObjectName;

/**
 * Chooses the watch events that a full buffer drops, so that a busy object displaces no quiet one.
 */
final class WatchEviction {
  /** Nobody confirms the events of a deleted object, so only this fraction of them is protected. */
  private static final int DELETED_SHARE_DIVISOR = 32;

  private WatchEviction() {}

  /**
   * Removes and returns the oldest {@code events} until those of existing objects have a size of at
   * most {@code maxSize}. An object keeps its events while their size is within an equal share of
   * that. Deleted objects have one small share in addition.
   */
  static List<WatchTable.Event> removeExcess(
      ArrayDeque<WatchTable.Event> events, ToLongFunction<WatchTable.Event> getSize, long maxSize) {
    Map<ObjectName, Long> objectSizes = new HashMap<>();
    Map<ObjectName, Long> deletionVersions = new HashMap<>();
    long existingSize = 0;
    long deletedSize = 0;
    for (WatchTable.Event event : events) {
      long objectSize = objectSizes.merge(event.name(), getSize.applyAsLong(event), Long::sum);
      existingSize += getSize.applyAsLong(event);
      if (event.value() == null) {
        objectSizes.remove(event.name());
        deletionVersions.put(event.name(), event.version());
        existingSize -= objectSize;
        deletedSize += objectSize;
      }
    }
    List<WatchTable.Event> removed = new ArrayList<>();
    for (int count = events.size(); count > 0; count--) {
      WatchTable.Event event = events.removeFirst();
      long size = getSize.applyAsLong(event);
      boolean isDeleted = event.version() <= deletionVersions.getOrDefault(event.name(), 0L);
      if (isDeleted
          && deletedSize > Math.max(maxSize - existingSize, maxSize / DELETED_SHARE_DIVISOR)) {
        deletedSize -= size;
        removed.add(event);
      } else if (!isDeleted
          && existingSize > maxSize
          && objectSizes.getOrDefault(event.name(), 0L) > maxSize / objectSizes.size()) {
        objectSizes.merge(event.name(), -size, Long::sum);
        existingSize -= size;
        removed.add(event);
      } else {
        events.addLast(event);
      }
    }
    return removed;
  }
}
