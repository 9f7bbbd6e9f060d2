package lockstep.sandbox.guard;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Associates values with objects for their lifetime. Calls no method of a key. Thread-safe. */
public final class WeakIdentityMap<V> {
  private final Map<Key, V> entries = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collectedKeys = new ReferenceQueue<>();

  @Nullable V find(Object object) {
    return entries.isEmpty() ? null : entries.get(new Key(object, null));
  }

  public V computeIfAbsent(Object object, Supplier<V> valueSupplier) {
    V value = entries.get(new Key(object, null));
    if (value != null) {
      return value;
    }
    for (Reference<?> key = collectedKeys.poll(); key != null; key = collectedKeys.poll()) {
      entries.remove(key);
    }
    value = valueSupplier.get();
    V existing = entries.putIfAbsent(new Key(object, collectedKeys), value);
    return existing != null ? existing : value;
  }

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object object, @Nullable ReferenceQueue<Object> queue) {
      super(object, queue);
      hash = System.identityHashCode(object);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object object = get();
      return other instanceof Key key && object != null && key.refersTo(object);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
