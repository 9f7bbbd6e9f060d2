package lockstep.shard.object;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Chooses the watch events that a full buffer drops, so that a busy object displaces no quiet one.
 */
final class WatchEviction {
  /** Nobody confirms the events of a deleted object, so only this fraction of them is protected. */
  private static final int DELETED_SHARE_DIVISOR = 32;

  /** The buffered events of one name. */
  private static final class Usage {
    /** Of the events after the last deletion. */
    long size;

    long deletionVersion;
  }

  private WatchEviction() {}

  /**
   * Removes and returns the oldest {@code events} until those of existing objects have a size of at
   * most {@code maxSize}. An object keeps its events while their size is within an equal share of
   * that. Deleted objects have one small share in addition.
   */
  static List<WatchTable.Event> removeExcess(
      ArrayDeque<WatchTable.Event> events, ToLongFunction<WatchTable.Event> getSize, long maxSize) {
    LastNameMap<Usage> usages = new LastNameMap<>(unused -> new Usage());
    long existingSize = 0;
    long deletedSize = 0;
    for (WatchTable.Event event : events) {
      Usage usage = usages.getValue(event.name());
      long size = getSize.applyAsLong(event);
      usage.size += size;
      existingSize += size;
      if (event.value() == null) {
        existingSize -= usage.size;
        deletedSize += usage.size;
        usage.size = 0;
        usage.deletionVersion = event.version();
      }
    }
    long objectCount = usages.getValues().stream().filter(usage -> usage.size > 0).count();
    long share = maxSize / Math.max(1, objectCount);
    List<WatchTable.Event> removed = new ArrayList<>();
    List<WatchTable.Event> skipped = new ArrayList<>();
    while (!events.isEmpty()) {
      boolean hasDeletedExcess =
          deletedSize > Math.max(maxSize - existingSize, maxSize / DELETED_SHARE_DIVISOR);
      if (!hasDeletedExcess && existingSize <= maxSize) {
        break;
      }
      WatchTable.Event event = events.removeFirst();
      Usage usage = usages.getValue(event.name());
      long size = getSize.applyAsLong(event);
      boolean isDeleted = event.version() <= usage.deletionVersion;
      if (isDeleted && hasDeletedExcess) {
        deletedSize -= size;
        removed.add(event);
      } else if (!isDeleted && existingSize > maxSize && usage.size > share) {
        usage.size -= size;
        existingSize -= size;
        removed.add(event);
      } else {
        skipped.add(event);
      }
    }
    for (int index = skipped.size() - 1; index >= 0; index--) {
      events.addFirst(skipped.get(index));
    }
    return removed;
  }
}
