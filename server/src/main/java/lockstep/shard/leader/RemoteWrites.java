package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.LinkMessage;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * This shard's latest writes to the remote keys of its running attempts. Attempts share a lock, so
 * one can write a key after its participant has reported the value to another.
 */
final class RemoteWrites {
  static final class Entry {
    private final ObjectName name;
    private int attemptCount;

    /** The number of link commands up to and including the write, or 0 if there was none. */
    private long commandCount;

    private @Nullable StoredObject writtenObject;

    private Entry(ObjectName name) {
      this.name = name;
    }
  }

  private final ShardState state;
  private final Map<ObjectName, Entry> entries = new HashMap<>();

  RemoteWrites(ShardState state) {
    this.state = state;
  }

  /**
   * Starts tracking the remote ones of {@code keys}, and adds them to {@code trackedKeys}. Earlier
   * writes precede the request for them on the link.
   */
  void addKeys(List<ObjectName> keys, List<Entry> trackedKeys) {
    for (int index = 0; index < keys.size(); index++) {
      if (!state.isLocal(keys.get(index))) {
        Entry entry = entries.computeIfAbsent(keys.get(index), Entry::new);
        entry.attemptCount++;
        trackedKeys.add(entry);
      }
    }
  }

  void removeKeys(List<Entry> trackedKeys) {
    for (int index = 0; index < trackedKeys.size(); index++) {
      Entry entry = trackedKeys.get(index);
      if (--entry.attemptCount == 0) {
        entries.remove(entry.name);
      }
    }
  }

  /** Records the {@code writes} of the attempt that has just executed. */
  void recordWrites(List<Evaluation.Write> writes) {
    for (Evaluation.Write write : writes) {
      Entry entry = state.isLocal(write.name()) ? null : entries.get(write.name());
      if (entry != null) {
        entry.commandCount =
            state.links.getLink(write.name().getShard(state.shardCount)).getSentCount();
        entry.writtenObject = write.object();
      }
    }
  }

  /** Returns the current state of a key that was {@code reported} as of {@code receivedCount}. */
  LinkMessage.KeyState getCurrentState(LinkMessage.KeyState reported, long receivedCount) {
    Entry entry = requireNonNull(entries.get(reported.name()));
    return entry.commandCount > receivedCount
        ? new LinkMessage.KeyState(entry.name, entry.writtenObject)
        : reported;
  }
}
