package lockstep.shard.routing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/** The busy and the moved keys of the cluster, as far as they are known here. Thread-safe. */
public final class KeyTable {
  private record Entry(BusyKey key, long recordedNanos) {}

  private final Map<ObjectName, Entry> objects = new ConcurrentHashMap<>();

  public @Nullable BusyKey findObject(ObjectName name) {
    Entry entry = objects.get(name);
    return entry == null ? null : entry.key();
  }

  /** Corrects the owner of object {@code name}, whose home is {@code home}. */
  public void recordOwner(ObjectName name, int owner, int home, long nowNanos) {
    BusyKey known = findObject(name);
    if (owner != (known == null ? home : known.shard())) {
      int count = known == null ? 0 : known.count();
      int sharedCount = known == null ? 0 : known.sharedCount();
      recordKey(new BusyKey(name, false, owner, owner != home, count, sharedCount), nowNanos);
    }
  }

  private void recordKey(BusyKey key, long nowNanos) {
    if (key.isRemoval()) {
      objects.remove(key.name());
    } else {
      objects.put(key.name(), new Entry(key, nowNanos));
    }
  }
}
