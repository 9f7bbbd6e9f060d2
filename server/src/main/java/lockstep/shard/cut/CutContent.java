package lockstep.shard.cut;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.link.LinkTable;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectView;
import lockstep.shard.object.ObjectWrite;

/**
 * The objects that a shard owns in one cut. It starts as a view of the shard's table. The link
 * commands that were in flight at the cut are added as they arrive, so in a complete cut no
 * transaction is partial, and exactly one shard has each object.
 */
public final class CutContent {
  private static final int BYTES_PER_MOVED_KEY = 64;

  /** The sequence numbers from {@code next} to {@code end}, exclusive. */
  private record PendingRange(long next, long end) {}

  public final ObjectView objects;
  private final Map<ObjectName, Integer> poolsByKey = new HashMap<>();
  private final Map<Integer, PendingRange> pendingRangesBySource = new HashMap<>();

  CutContent(
      ObjectTable objectTable,
      MovedKeys movedKeys,
      LinkTable links,
      List<LinkPosition> sentCounts) {
    objects = objectTable.openView();
    for (ObjectName key : movedKeys.getKeys()) {
      poolsByKey.put(key, movedKeys.findPool(key));
      objects.setObject(key, null);
    }
    for (LinkPosition sent : sentCounts) {
      setPendingRange(sent.shard(), links.getReceivedCount(sent.shard()), sent.commandCount());
    }
  }

  private void setPendingRange(int source, long next, long end) {
    if (next == end) {
      pendingRangesBySource.remove(source);
    } else {
      pendingRangesBySource.put(source, new PendingRange(next, end));
    }
  }

  /** Returns whether every command in flight has arrived. A restart of its link prevents that. */
  public boolean isComplete() {
    return pendingRangesBySource.isEmpty();
  }

  /** Returns the pool that has {@code key} of this home, or {@link MovedKeys#NOT_MOVED}. */
  public int findPool(ObjectName key) {
    return poolsByKey.getOrDefault(key, MovedKeys.NOT_MOVED);
  }

  public long estimateHeapBytes() {
    return objects.estimateHeapBytes() + (long) BYTES_PER_MOVED_KEY * poolsByKey.size();
  }

  /**
   * Adds {@code command} if it was in flight at the cut. {@code objectTable} has just applied it.
   * The keys of such a decision have been granted to {@code source} since before the cut, so no
   * later transaction has written them.
   */
  void addCommand(int source, long sequence, LinkCommand command, ObjectTable objectTable) {
    PendingRange range = pendingRangesBySource.get(source);
    if (range == null || range.next() != sequence) {
      return;
    }
    setPendingRange(source, sequence + 1, range.end());
    if (command instanceof LinkCommand.Decision decision) {
      for (ObjectWrite write : decision.apply().effects().writes()) {
        objects.setObject(write.name(), objectTable.findObject(write.name()));
      }
    } else if (command instanceof LinkCommand.Adopt adopt) {
      objects.setObject(adopt.key(), adopt.image().object());
    } else if (command instanceof LinkCommand.Return returned) {
      poolsByKey.remove(returned.key());
      objects.setObject(returned.key(), returned.image().object());
    }
  }
}
