package lockstep.value;

import clojure.lang.IFn;
import clojure.lang.IMapEntry;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded hash map that iterates in its stored order, although its keys have other hashes in this
 * process, as enum constants, arrays and patterns do. An update returns an ordinary hash map.
 */
@SuppressWarnings({"serial", "rawtypes"})
final class StoredOrderMap extends PersistentHashMap {
  private static final Field ROOT = Reflection.getField(PersistentHashMap.class, "root");

  private final PersistentArrayMap entries;

  /** This map and its copies with other metadata, while they have no root; else null. */
  private transient @Nullable List<StoredOrderMap> unhashedCopies;

  private StoredOrderMap(
      PersistentArrayMap entries,
      boolean hasNull,
      @Nullable Object nullValue,
      @Nullable IPersistentMap metadata) {
    super(metadata, entries.count(), null, hasNull, nullValue);
    this.entries = entries;
  }

  /** The type of the root is package-private, so it cannot be passed to the constructor. */
  private StoredOrderMap copyRoot(PersistentHashMap source) {
    Reflection.setValue(ROOT, this, Reflection.getValue(ROOT, source));
    unhashedCopies = null;
    return this;
  }

  /**
   * Returns a map whose {@link #hashKeys} must run before it is updated or other threads get it.
   */
  static StoredOrderMap createUnhashedMap(@Nullable Object[] entries) {
    PersistentArrayMap ordered = new PersistentArrayMap(entries);
    StoredOrderMap map =
        new StoredOrderMap(ordered, ordered.containsKey(null), ordered.valAt(null), null);
    map.unhashedCopies = new ArrayList<>(List.of(map));
    return map;
  }

  void hashKeys() {
    List<StoredOrderMap> copies = unhashedCopies;
    if (copies != null) {
      PersistentHashMap hashed = (PersistentHashMap) PersistentHashMap.create(entries);
      copies.forEach(copy -> copy.copyRoot(hashed));
    }
  }

  /** Returns the hash map that iterates as {@code entries}, which alternates keys and values. */
  static PersistentHashMap createMap(@Nullable Object[] entries) {
    PersistentHashMap map = PersistentHashMap.create(entries);
    if (2 * map.count() == entries.length) {
      Iterator<?> keys = map.keyIterator();
      for (int index = 0; index < entries.length; index += 2) {
        if (keys.next() != entries[index]) {
          return createUnhashedMap(entries).copyRoot(map);
        }
      }
    }
    return map;
  }

  @Override
  public PersistentHashMap withMeta(IPersistentMap metadata) {
    StoredOrderMap copy =
        new StoredOrderMap(entries, super.containsKey(null), super.valAt(null, null), metadata);
    if (unhashedCopies == null) {
      return copy.copyRoot(this);
    }
    unhashedCopies.add(copy);
    copy.unhashedCopies = unhashedCopies;
    return copy;
  }

  @Override
  public boolean containsKey(Object key) {
    hashKeys();
    return super.containsKey(key);
  }

  @Override
  public IMapEntry entryAt(Object key) {
    hashKeys();
    return super.entryAt(key);
  }

  @Override
  public Object valAt(Object key, Object notFound) {
    hashKeys();
    return super.valAt(key, notFound);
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
