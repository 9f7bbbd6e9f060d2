package lockstep.shard.collection;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A map whose keys come from a counter, and are mostly added and removed in order. The latest keys
 * index a ring buffer, so consecutive operations use the same cache line. A key that stays behind
 * moves to a hash table, which keeps the memory proportional to the size.
 */
public final class SequenceMap<V> {
  private static final int MIN_CAPACITY = 8;
  private static final int MAX_EMPTY_CAPACITY = 64;

  /** The ring grows only if at least one slot in this many is in use. */
  private static final int MAX_SLOTS_PER_VALUE = 4;

  private @Nullable Object[] ring = new Object[MIN_CAPACITY];

  /** The lowest key that the ring can hold. */
  private long ringStart;

  private int ringCount;

  /** The values with keys below {@link #ringStart}, or null if there is none. */
  private @Nullable Long2ObjectOpenHashMap<V> oldValues;

  public int getSize() {
    return ringCount + (oldValues == null ? 0 : oldValues.size());
  }

  public @Nullable V findValue(long key) {
    if (key < ringStart) {
      return oldValues == null ? null : oldValues.get(key);
    }
    return key - ringStart < ring.length ? getRingValue(key) : null;
  }

  /** Adds {@code key}, which must be absent and not negative. */
  public void addValue(long key, V value) {
    if (key < ringStart) {
      addOldValue(key, value);
      return;
    }
    if (key - ringStart >= ring.length) {
      advanceRing(key);
    }
    ring[getIndex(key)] = value;
    ringCount++;
  }

  /** Returns the value that {@code key} had, or null. */
  public @Nullable V removeValue(long key) {
    if (key < ringStart) {
      return removeOldValue(key);
    }
    V value = findValue(key);
    if (value != null) {
      ring[getIndex(key)] = null;
      if (--ringCount == 0 && ring.length > MAX_EMPTY_CAPACITY) {
        ring = new Object[MIN_CAPACITY];
      }
    }
    return value;
  }

  /** Returns the keys in ascending order. */
  public long[] copyKeys() {
    LongArrayList keys = new LongArrayList(getSize());
    if (oldValues != null) {
      keys.addAll(oldValues.keySet());
      keys.sort(null);
    }
    for (long key = ringStart; keys.size() < getSize(); key++) {
      if (getRingValue(key) != null) {
        keys.add(key);
      }
    }
    return keys.toLongArray();
  }

  /** Makes the ring reach {@code key}. */
  private void advanceRing(long key) {
    while (key - ringStart >= ring.length) {
      V oldest = getRingValue(ringStart);
      if (ringCount == 0) {
        ringStart = key - ring.length + 1;
      } else if (oldest == null) {
        ringStart++;
      } else if (MAX_SLOTS_PER_VALUE * ringCount > ring.length) {
        growRing();
      } else {
        ring[getIndex(ringStart)] = null;
        ringCount--;
        addOldValue(ringStart++, oldest);
      }
    }
  }

  private void growRing() {
    @Nullable Object[] grown = new Object[2 * ring.length];
    for (long key = ringStart; key < ringStart + ring.length; key++) {
      grown[(int) key & (grown.length - 1)] = getRingValue(key);
    }
    ring = grown;
  }

  private void addOldValue(long key, V value) {
    if (oldValues == null) {
      oldValues = new Long2ObjectOpenHashMap<>(1);
    }
    oldValues.put(key, value);
  }

  private @Nullable V removeOldValue(long key) {
    if (oldValues == null) {
      return null;
    }
    V value = oldValues.remove(key);
    if (oldValues.isEmpty()) {
      oldValues = null;
    }
    return value;
  }

  @SuppressWarnings("unchecked")
  private @Nullable V getRingValue(long key) {
    return (V) ring[getIndex(key)];
  }

  private int getIndex(long key) {
    return (int) key & (ring.length - 1);
  }
}
