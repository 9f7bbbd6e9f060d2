package lockstep.shard.collection;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table whose entries are their own chain nodes. Adding one allocates nothing, and removing
 * one does not read its key, which is rarely in the CPU cache by then. The low bits of the keys'
 * hash codes select the bucket.
 */
public final class EntryTable<E extends EntryTable.Entry> {
  /** A member of at most one table. */
  public abstract static class Entry {
    public final Object key;
    final int hash;
    @Nullable Entry nextInBucket;

    protected Entry(Object key) {
      this(key, 0);
    }

    /** Entries with equal keys are distinct if they differ in {@code namespace}. */
    protected Entry(Object key, int namespace) {
      this.key = key;
      hash = key.hashCode() + namespace;
    }
  }

  /** A table that a burst fills and empties within milliseconds must not follow it. */
  private static final int MIN_SHRINKING_CAPACITY = 8192;

  private @Nullable Entry[] buckets = new Entry[4];
  private int size;

  /** Searches namespace 0. */
  public @Nullable E findEntry(Object key) {
    return size == 0 ? null : findEntry(key, key.hashCode());
  }

  @SuppressWarnings("unchecked")
  private @Nullable E findEntry(Object key, int hash) {
    Entry entry = buckets[hash & (buckets.length - 1)];
    while (entry != null && (entry.hash != hash || !entry.key.equals(key))) {
      entry = entry.nextInBucket;
    }
    return (E) entry;
  }

  /** Returns the entry that has the key of {@code entry}, or adds it and returns null. */
  public @Nullable E addIfAbsent(E entry) {
    E present = findEntry(entry.key, ((Entry) entry).hash);
    if (present == null) {
      if (4 * ++size > buckets.length) {
        resizeTable(2 * buckets.length);
      }
      linkEntry(entry);
    }
    return present;
  }

  /** Removes {@code entry}, which must be present. */
  @SuppressWarnings("ReferenceEquality")
  public void removeEntry(Entry entry) {
    int bucket = entry.hash & (buckets.length - 1);
    Entry previous = buckets[bucket];
    if (previous == entry) {
      buckets[bucket] = entry.nextInBucket;
    } else {
      while (previous != null && previous.nextInBucket != entry) {
        previous = previous.nextInBucket;
      }
      if (previous == null) {
        throw new IllegalStateException("the table lacks the entry of key " + entry.key);
      }
      previous.nextInBucket = entry.nextInBucket;
    }
    entry.nextInBucket = null;
    if (--size < buckets.length / 128 && buckets.length >= MIN_SHRINKING_CAPACITY) {
      resizeTable(buckets.length / 2);
    }
  }

  /** Returns the entries in an order that depends on the table's history. */
  @SuppressWarnings("unchecked")
  public List<E> copyEntries() {
    List<E> entries = new ArrayList<>(size);
    for (Entry first : buckets) {
      for (Entry entry = first; entry != null; entry = entry.nextInBucket) {
        entries.add((E) entry);
      }
    }
    return entries;
  }

  private void linkEntry(Entry entry) {
    int bucket = entry.hash & (buckets.length - 1);
    entry.nextInBucket = buckets[bucket];
    buckets[bucket] = entry;
  }

  private void resizeTable(int capacity) {
    List<E> entries = copyEntries();
    buckets = new Entry[capacity];
    entries.forEach(this::linkEntry);
  }
}
