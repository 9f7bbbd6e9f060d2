package lockstep.shard.channel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The ordering keys of one channel. The first value of a key is buffered, held or delayed for a
 * retry like any other value, and its successors are <i>blocked</i> here until it is gone. Each
 * operation takes amortized constant time.
 */
public final class OrderingKeyTable {
  private static final int KEY_OVERHEAD_BYTES = 88;
  private static final int BLOCKED_VALUE_OVERHEAD_BYTES = 40;
  private static final int MIN_SHRINKING_SIZE = 1024;

  /** A key with its blocked values. It is comparable, so that colliding hashes cost little. */
  private static final class Key implements Comparable<Key> {
    final byte[] bytes;
    @Nullable BlockedValue first;
    @Nullable BlockedValue last;

    Key(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      return (int) ObjectName.computeHash(bytes, 0, bytes.length);
    }

    @Override
    public int compareTo(Key other) {
      return Arrays.compare(bytes, other.bytes);
    }
  }

  private static final class BlockedValue {
    final BufferedValue value;
    @Nullable BlockedValue nextOfKey;

    // The neighbours by id among the blocked values of all keys.
    @Nullable BlockedValue older;
    @Nullable BlockedValue newer;

    /** The index in {@link #blockedValues}. */
    int index;

    BlockedValue(BufferedValue value) {
      this.value = value;
    }
  }

  private Map<Key, Key> keys = new HashMap<>();

  /** In no order. It lets a snapshot capture them with one array copy. */
  private final ArrayList<BlockedValue> blockedValues = new ArrayList<>();

  private @Nullable BlockedValue oldest;
  private @Nullable BlockedValue newest;
  private long keyBytes;
  private int peakSize;

  /** The heap that the keys of the delayed puts will take once those are due. */
  private long reservedBytes;

  OrderingKeyTable() {}

  boolean isEmpty() {
    return keys.isEmpty();
  }

  boolean containsKey(byte[] bytes) {
    return keys.containsKey(new Key(bytes));
  }

  /** Returns whether the present key {@code bytes} blocks a value. */
  boolean hasBlockedValue(byte[] bytes) {
    return getKey(bytes).first != null;
  }

  int getBlockedCount() {
    return blockedValues.size();
  }

  /** Returns the lowest id of a blocked value, or {@link Long#MAX_VALUE}. */
  long getOldestId() {
    return oldest == null ? Long.MAX_VALUE : oldest.value.id();
  }

  /** Returns the {@code maxCount} blocked values with the lowest ids. */
  List<BufferedValue> copyOldestValues(int maxCount) {
    List<BufferedValue> values = new ArrayList<>();
    for (BlockedValue next = oldest; next != null && values.size() < maxCount; next = next.newer) {
      values.add(next.value);
    }
    return values;
  }

  /** Returns the heap that the keys add to that of the same values without keys. */
  long estimateHeapBytes() {
    return keyBytes
        + reservedBytes
        + (long) KEY_OVERHEAD_BYTES * keys.size()
        + (long) BLOCKED_VALUE_OVERHEAD_BYTES * blockedValues.size();
  }

  /** Returns the most heap that the key of {@code value} adds to a table; 0 if it has none. */
  public static int estimateKeyBytes(byte[] value) {
    byte[] key = Envelope.parse(value).orderingKey();
    return key == null ? 0 : KEY_OVERHEAD_BYTES + key.length;
  }

  /** Counts the key of delayed put {@code value}, because nothing can refuse it once it is due. */
  void reserveKey(byte[] value) {
    reservedBytes += estimateKeyBytes(value);
  }

  /** Reverses {@link #reserveKey}. */
  void releaseKey(byte[] value) {
    reservedBytes -= estimateKeyBytes(value);
  }

  /** Adds an absent key, for its first value. */
  void addKey(byte[] bytes) {
    Key key = new Key(bytes);
    if (keys.put(key, key) != null) {
      throw new IllegalStateException("two values of one ordering key are unblocked");
    }
    keyBytes += bytes.length;
  }

  /** Blocks {@code value}, which has the highest id so far, behind a present key. */
  void blockValue(byte[] bytes, BufferedValue value) {
    Key key = getKey(bytes);
    BlockedValue blocked = new BlockedValue(value);
    if (key.last == null) {
      key.first = blocked;
    } else {
      key.last.nextOfKey = blocked;
    }
    key.last = blocked;
    blocked.index = blockedValues.size();
    blockedValues.add(blocked);
    linkValues(newest, blocked);
    newest = blocked;
  }

  /** Ends the first value of a key. Returns its successor, or null after removing the key. */
  @Nullable BufferedValue unblockValue(byte[] bytes) {
    peakSize = Math.max(peakSize, keys.size() + blockedValues.size());
    Key key = getKey(bytes);
    BlockedValue next = key.first;
    if (next == null) {
      keys.remove(key);
      keyBytes -= bytes.length;
    } else {
      key.first = next.nextOfKey;
      key.last = key.first == null ? null : key.last;
      linkValues(next.older, next.newer);
      BlockedValue moved = blockedValues.remove(blockedValues.size() - 1);
      if (next.index < blockedValues.size()) {
        moved.index = next.index;
        blockedValues.set(next.index, moved);
      }
    }
    shrinkIfSparse();
    return next == null ? null : next.value;
  }

  private void shrinkIfSparse() {
    if (peakSize >= MIN_SHRINKING_SIZE && keys.size() + blockedValues.size() < peakSize / 32) {
      peakSize = 0;
      keys = new HashMap<>(keys);
      blockedValues.trimToSize();
    }
  }

  private Key getKey(byte[] bytes) {
    return Objects.requireNonNull(keys.get(new Key(bytes)), "ordering key");
  }

  private void linkValues(@Nullable BlockedValue older, @Nullable BlockedValue newer) {
    if (older == null) {
      oldest = newer;
    } else {
      older.newer = newer;
    }
    if (newer == null) {
      newest = older;
    } else {
      newer.older = older;
    }
  }

  /** Returns a supplier of the blocked values by id, which any thread may call later. */
  Supplier<List<BufferedValue>> captureValues() {
    List<BlockedValue> captured = new ArrayList<>(blockedValues);
    return () ->
        captured.stream()
            .map(blocked -> blocked.value)
            .sorted(Comparator.comparingLong(BufferedValue::id))
            .toList();
  }
}
