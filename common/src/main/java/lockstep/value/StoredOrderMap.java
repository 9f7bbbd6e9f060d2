package lockstep.value;

import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import java.lang.reflect.Field;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A decoded hash map that iterates in its stored order, although its keys have other hashes in this
 * process, as enum constants, arrays and patterns do. An update returns an ordinary hash map.
 */
@SuppressWarnings({"serial", "rawtypes"})
final class StoredOrderMap extends PersistentHashMap {
  private static final Field ROOT = Reflection.getField(PersistentHashMap.class, "root");

  private final PersistentArrayMap entries;

  private StoredOrderMap(
      PersistentHashMap map, PersistentArrayMap entries, @Nullable IPersistentMap metadata) {
    // The type of the root is package-private, so it cannot be passed to the constructor.
    super(metadata, map.count(), null, map.containsKey(null), map.valAt(null));
    Reflection.setValue(ROOT, this, Reflection.getValue(ROOT, map));
    this.entries = entries;
  }

  /** Returns the hash map that iterates as {@code entries}, which alternates keys and values. */
  static PersistentHashMap createMap(@Nullable Object[] entries) {
    PersistentHashMap map = PersistentHashMap.create(entries);
    if (2 * map.count() == entries.length) {
      Iterator<?> keys = map.keyIterator();
      for (int index = 0; index < entries.length; index += 2) {
        if (keys.next() != entries[index]) {
          return new StoredOrderMap(map, new PersistentArrayMap(entries), null);
        }
      }
    }
    return map;
  }

  @Override
  public PersistentHashMap withMeta(IPersistentMap metadata) {
    return new StoredOrderMap(this, entries, metadata);
  }

  @Override
  public ISeq seq() {
    return entries.seq();
  }

  @Override
  public Iterator iterator() {
    return entries.iterator();
  }

  @Override
  public Iterator keyIterator() {
    return entries.keyIterator();
  }

  @Override
  public Iterator valIterator() {
    return entries.valIterator();
  }

  @Override
  public Object kvreduce(IFn function, Object initialValue) {
    return entries.kvreduce(function, initialValue);
  }
}
