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
  private WatchEviction() {}

  /**
   * Removes and returns the oldest {@code events} until their total size is at most {@code
   * maxSize}. An object keeps its events while their size is within an equal share of that.
   */
  static List<WatchTable.Event> removeExcess(
      ArrayDeque<WatchTable.Event> events, ToLongFunction<WatchTable.Event> getSize, long maxSize) {
    Map<ObjectName, Long> objectSizes = new HashMap<>();
    long totalSize = 0;
    for (WatchTable.Event event : events) {
      objectSizes.merge(event.name(), getSize.applyAsLong(event), Long::sum);
      totalSize += getSize.applyAsLong(event);
    }
    List<WatchTable.Event> removed = new ArrayList<>();
    for (int count = events.size(); count > 0; count--) {
      WatchTable.Event event = events.removeFirst();
      if (totalSize > maxSize
          && objectSizes.getOrDefault(event.name(), 0L) > maxSize / objectSizes.size()) {
        objectSizes.merge(event.name(), -getSize.applyAsLong(event), Long::sum);
        totalSize -= getSize.applyAsLong(event);
        removed.add(event);
      } else {
        events.addLast(event);
      }
    }
    return removed;
  }
}
