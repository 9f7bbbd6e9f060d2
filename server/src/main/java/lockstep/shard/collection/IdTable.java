package lockstep.shard.collection;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table for ids that come from a counter. Consecutive ids get adjacent buckets and the
 * entries are their own chain nodes, so a lookup has fewer cache misses than in a general map.
 */
public final class IdTable<E extends IdTable.Entry> {
  /** A member of at most one table. */
  public abstract static class Entry {
    final int namespace;
    final long id;
    @Nullable Entry next;

    protected Entry(long id) {
      this(0, id);
    }

    /** Each {@code namespace} has its own counter of ids. */
    protected Entry(int namespace, long id) {
      this.namespace = namespace;
      this.id = id;
    }

    protected final int getNamespace() {
      return namespace;
    }

    public final long getId() {
      return id;
    }
  }

  /** This many low bits of an id select a bucket within a run of adjacent ones. */
  private static final int RUN_BITS = 4;

  /** A table that a burst fills and empties within milliseconds must not follow it. */
  private static final int MIN_SHRINKING_CAPACITY = 8192;

  private @Nullable Entry[] buckets = new Entry[4];
  private int size;

  public int getSize() {
    return size;
  }

  public @Nullable E findEntry(long id) {
    return findEntry(0, id);
  }

  @SuppressWarnings("unchecked")
  public @Nullable E findEntry(int namespace, long id) {
    Entry entry = buckets[getBucket(namespace, id)];
    while (entry != null && (entry.id != id || entry.namespace != namespace)) {
      entry = entry.next;
    }
    return (E) entry;
  }

  /** Adds {@code entry}, whose id must be absent. */
  public void addEntry(E entry) {
    if (2 * size >= buckets.length) {
      resizeTable(2 * buckets.length);
    }
    size++;
    linkEntry(entry);
  }

  public void removeEntry(long id) {
    removeEntry(0, id);
  }

  /** Removes the entry with {@code id} in {@code namespace}, which must be present. */
  public void removeEntry(int namespace, long id) {
    int bucket = getBucket(namespace, id);
    Entry previous = null;
    Entry entry = buckets[bucket];
    while (entry != null && (entry.id != id || entry.namespace != namespace)) {
      previous = entry;
      entry = entry.next;
    }
    if (entry == null) {
      throw new IllegalStateException("the table has no entry with id " + id);
    } else if (previous == null) {
      buckets[bucket] = entry.next;
    } else {
      previous.next = entry.next;
    }
    entry.next = null;
    if (--size < buckets.length / 32 && buckets.length >= MIN_SHRINKING_CAPACITY) {
      resizeTable(buckets.length / 2);
    }
  }

  /** Returns the entries in an order that depends on the table's history. */
  @SuppressWarnings("unchecked")
  public List<E> copyEntries() {
    List<E> entries = new ArrayList<>(size);
    for (int bucket = 0; entries.size() < size; bucket++) {
      for (Entry entry = buckets[bucket]; entry != null; entry = entry.next) {
        entries.add((E) entry);
      }
    }
    return entries;
  }

  private int getBucket(int namespace, long id) {
    long run = (id >>> RUN_BITS) ^ Long.reverseBytes(namespace);
    return (int) (id + HashCommon.murmurHash3(run)) & (buckets.length - 1);
  }

  private void linkEntry(Entry entry) {
    int bucket = getBucket(entry.namespace, entry.id);
    entry.next = buckets[bucket];
    buckets[bucket] = entry;
  }

  private void resizeTable(int capacity) {
    List<E> entries = copyEntries();
    buckets = new Entry[capacity];
    entries.forEach(this::linkEntry);
  }
}
