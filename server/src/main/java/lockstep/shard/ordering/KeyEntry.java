package lockstep.shard.ordering;

import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.collection.EntryTable;
import org.jspecify.annotations.Nullable;

/**
 * The state of a key that is in use: the {@link KeyQueue.Node} of its only ticket, or a {@link
 * KeyQueue} once another transaction needs it. The key is an {@link ObjectName}, a {@link PutKey}
 * or a {@link DeliveryId}.
 */
abstract class KeyEntry extends EntryTable.Entry {
  KeyEntry(Object key) {
    super(key);
  }

  /** Returns the oldest holder of the key, if any. */
  abstract @Nullable Ticket findHolder();
}
