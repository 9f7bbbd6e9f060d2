package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.state.ShardState;

/**
 * This shard's latest writes to the remote keys of its running attempts. Attempts share a lock, so
 * one can write a key after its participant has reported the value to another.
 */
final class RemoteWrites {
  private static final class Entry {
    int attemptCount;

    /** The number of link commands up to and including the write, or 0 if there was none. */
    long commandCount;

    LinkMessage.KeyState written;

    Entry(ObjectName name) {
      written = new LinkMessage.KeyState(name, null);
    }
  }

  private final ShardState state;
  private final Map<ObjectName, Entry> entries = new HashMap<>();

  RemoteWrites(ShardState state) {
    this.state = state;
  }

  /** Starts tracking {@code keys}. Earlier writes precede the request for them on the link. */
  void addKeys(List<ObjectName> keys) {
    for (ObjectName key : keys) {
      if (!state.isLocal(key)) {
        entries.computeIfAbsent(key, Entry::new).attemptCount++;
      }
    }
  }

  void removeKeys(List<ObjectName> keys) {
    for (ObjectName key : keys) {
      if (!state.isLocal(key) && --requireNonNull(entries.get(key)).attemptCount == 0) {
        entries.remove(key);
      }
    }
  }

  /** Records the {@code writes} of the attempt that has just executed. */
  void recordWrites(List<Evaluation.Write> writes) {
    for (Evaluation.Write write : writes) {
      Entry entry = entries.get(write.name());
      if (entry != null) {
        entry.commandCount =
            state.links.getLink(write.name().getShard(state.shardCount)).getSentCount();
        entry.written = new LinkMessage.KeyState(write.name(), write.object());
      }
    }
  }

  /** Returns the current state of a key that was {@code reported} as of {@code receivedCount}. */
  LinkMessage.KeyState getCurrentState(LinkMessage.KeyState reported, long receivedCount) {
    Entry entry = requireNonNull(entries.get(reported.name()));
    return entry.commandCount > receivedCount ? entry.written : reported;
  }
}
