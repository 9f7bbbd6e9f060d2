package lockstep.collection;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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

  private record OldValue<V>(V value, int weight) {}

  private @Nullable Object[] ring = new Object[MIN_CAPACITY];

  /** The weight of each value in {@link #ring}, or 0. */
  private int[] weights = new int[MIN_CAPACITY];

  /** The lowest key that the ring can hold. */
  private long ringStart;

  private int ringCount;

  /** The values with keys below {@link #ringStart}, or null if there is none. */
  private @Nullable Map<Long, OldValue<V>> oldValues;

  public int getSize() {
    return ringCount + (oldValues == null ? 0 : oldValues.size());
  }

  public boolean isEmpty() {
    return ringCount == 0 && oldValues == null;
  }

  public @Nullable V findValue(long key) {
    if (key < ringStart) {
      OldValue<V> old = findOldValue(key);
      return old == null ? null : old.value();
    }
    return key - ringStart < ring.length ? getRingValue(key) : null;
  }

  /** Returns the weight of the value of {@code key}, or 0, without touching that value. */
  public int findWeight(long key) {
    if (key < ringStart) {
      OldValue<V> old = findOldValue(key);
      return old == null ? 0 : old.weight();
    }
    return key - ringStart < ring.length ? weights[getIndex(key)] : 0;
  }

  /** Adds {@code key}, which must be absent and not negative. */
  public void addValue(long key, V value) {
    addValue(key, value, 0);
  }

  public void addValue(long key, V value, int weight) {
    if (key < ringStart) {
      addOldValue(key, value, weight);
      return;
    }
    if (key - ringStart >= ring.length) {
      advanceRing(key);
    }
    ring[getIndex(key)] = value;
    weights[getIndex(key)] = weight;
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
      weights[getIndex(key)] = 0;
      if (--ringCount == 0 && ring.length > MAX_EMPTY_CAPACITY) {
        ring = new Object[MIN_CAPACITY];
        weights = new int[MIN_CAPACITY];
      }
    }
    return value;
  }

  /** Returns the keys in ascending order. */
  public long[] copyKeys() {
    long[] keys = new long[getSize()];
    int count = 0;
    if (oldValues != null) {
      for (long key : oldValues.keySet()) {
        keys[count++] = key;
      }
      Arrays.sort(keys, 0, count);
    }
    for (long key = ringStart; count < keys.length; key++) {
      if (getRingValue(key) != null) {
        keys[count++] = key;
      }
    }
    return keys;
  }

  /** Returns the values in the order of their keys. */
  public List<V> copyValues() {
    List<V> values = new ArrayList<>(getSize());
    for (long key : copyKeys()) {
      values.add(requireNonNull(findValue(key)));
    }
    return values;
  }

  /** Removes the values that satisfy {@code filter}, which is called in the order of their keys. */
  public void removeIf(Predicate<? super V> filter) {
    for (long key : copyKeys()) {
      V value = findValue(key);
      if (value != null && filter.test(value)) {
        removeValue(key);
      }
    }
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
        int index = getIndex(ringStart);
        addOldValue(ringStart++, oldest, weights[index]);
        ring[index] = null;
        weights[index] = 0;
        ringCount--;
      }
    }
  }

  private void growRing() {
    @Nullable Object[] grown = new Object[2 * ring.length];
    int[] grownWeights = new int[grown.length];
    for (long key = ringStart; key < ringStart + ring.length; key++) {
      grownWeights[(int) key & (grown.length - 1)] = weights[getIndex(key)];
      grown[(int) key & (grown.length - 1)] = getRingValue(key);
    }
    ring = grown;
    weights = grownWeights;
  }

  private @Nullable OldValue<V> findOldValue(long key) {
    return oldValues == null ? null : oldValues.get(key);
  }

  private void addOldValue(long key, V value, int weight) {
    if (oldValues == null) {
      oldValues = new HashMap<>(2);
    }
    oldValues.put(key, new OldValue<>(value, weight));
  }

  private @Nullable V removeOldValue(long key) {
    if (oldValues == null) {
      return null;
    }
    OldValue<V> old = oldValues.remove(key);
    if (oldValues.isEmpty()) {
      oldValues = null;
    }
    return old == null ? null : old.value();
  }

  @SuppressWarnings("unchecked")
  private @Nullable V getRingValue(long key) {
    return (V) ring[getIndex(key)];
  }

  private int getIndex(long key) {
    return (int) key & (ring.length - 1);
  }
}
