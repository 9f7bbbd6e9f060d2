package lockstep.shard.object;

import static java.util.Objects.requireNonNull;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of {@link ObjectRecords} with linear probing. A slot takes 8 bytes and an object has
 * no other node, so cloning two arrays captures the table.
 */
final class RecordTable implements SizeCounter.Source {
  private static final int MIN_CAPACITY = 16;

  /** The pool holds at most the size of the records divided by this. */
  private static final int POOL_DIVISOR = 32;

  final RecordPool pool = new RecordPool();

  private byte[] @Nullable [] records = new byte[MIN_CAPACITY][];
  private int[] hashes = new int[MIN_CAPACITY];
  private final List<WeakReference<RecordCapture>> captures = new ArrayList<>();

  /** Null unless an {@link ObjectView} of this table is open. */
  private @Nullable RecordSharing sharing;

  /** Whether this is the table of a view, whose records belong to another. */
  private boolean isCopy;

  private int size;
  private long byteCount;

  @Override
  public int getSize() {
    return size;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the slot of {@code name}, or the empty slot where it would be inserted. */
  int findSlot(ObjectName name) {
    int hash = name.hashCode();
    int mask = records.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      byte[] record = records[slot];
      if (record == null
          || (hashes[slot] == hash && ObjectRecords.hasName(record, name.getBytes()))) {
        return slot;
      }
    }
  }

  /** Loads a record for each of the first {@code count} hashes. See {@link RecordPrefetch}. */
  void prefetchRecords(int[] nameHashes, int count) {
    int mask = records.length - 1;
    int[] slots = new int[count];
    int sum = 0;
    for (int index = 0; index < count; index++) {
      int slot = nameHashes[index] & mask;
      sum += hashes[slot] + (records[slot] == null ? 0 : 1);
    }
    RecordPrefetch.keepResult(sum);
    for (int index = 0; index < count; index++) {
      int slot = nameHashes[index] & mask;
      while (records[slot] != null && hashes[slot] != nameHashes[index]) {
        slot = (slot + 1) & mask;
      }
      slots[index] = slot;
    }
    RecordPrefetch.loadRecords(records, slots, 0, count);
  }

  byte @Nullable [] getRecord(int slot) {
    return records[slot];
  }

  int getCapacity() {
    return records.length;
  }

  @Override
  public void forEachWithLowBits(int mask, int start, int end, Consumer<byte[]> action) {
    for (int slot = 0; slot < records.length; slot++) {
      // Unlike two comparisons, this one is predictable.
      if (Integer.compareUnsigned((hashes[slot] & mask) - start, end - start) < 0
          && records[slot] != null) {
        action.accept(records[slot]);
      }
    }
  }

  /** Passes {@code action} each record whose first probe is at {@code bucket}. */
  void forEachInBucket(int bucket, Consumer<byte[]> action) {
    int mask = records.length - 1;
    for (int slot = bucket; records[slot] != null; slot = (slot + 1) & mask) {
      if ((hashes[slot] & mask) == bucket) {
        action.accept(records[slot]);
      }
    }
  }

  /** Overwrites the occupied {@code slot} with a record of the same name. */
  void replaceRecord(int slot, byte[] record) {
    byte[] previous = requireNonNull(records[slot]);
    byteCount += ObjectRecords.getContentBytes(record) - ObjectRecords.getContentBytes(previous);
    records[slot] = record;
    releaseArray(slot, previous);
  }

  /**
   * Changes the value in the occupied {@code slot}. Reusing the record's array spares the garbage
   * collector a surviving object and a modified card for each write.
   */
  void replaceValue(int slot, byte[] value) {
    byte[] previous = requireNonNull(records[slot]);
    byteCount -= ObjectRecords.getContentBytes(previous);
    byte[] record = ObjectRecords.replaceValue(previous, value, !isShared(slot), pool);
    byteCount += ObjectRecords.getContentBytes(record);
    if (record != previous) {
      records[slot] = record;
      releaseArray(slot, previous);
    }
  }

  /** Overwrites the base of {@code delta} in the occupied {@code slot}, or returns false. */
  boolean tryApplyInPlace(int slot, ValueDelta delta) {
    if (isShared(slot) || !ObjectRecords.tryApplyInPlace(requireNonNull(records[slot]), delta)) {
      return false;
    }
    byteCount += delta.length() - delta.baseLength();
    return true;
  }

  /** Reuses {@code record}, which has left {@code slot}, unless a reader still has it. */
  private void releaseArray(int slot, byte[] record) {
    if (!isShared(slot)) {
      pool.addArray(record, byteCount / POOL_DIVISOR);
    }
    if (sharing != null) {
      sharing.detachRecord(slot, record);
    }
  }

  private boolean isShared(int slot) {
    return isCopy || isCaptured() || (sharing != null && sharing.isShared(slot));
  }

  private boolean isCaptured() {
    while (!captures.isEmpty()) {
      RecordCapture capture = captures.get(0).get();
      if (capture != null && !capture.isFinished()) {
        return true;
      }
      captures.remove(0);
    }
    return false;
  }

  /** Adds a record whose name is absent. Invalidates all slots. */
  void insertRecord(byte[] record) {
    if (4L * (size + 1) > 3L * records.length) {
      resizeTable(2 * records.length);
    }
    int slot = storeRecord(record, ObjectRecords.computeHash(record));
    if (sharing != null) {
      sharing.markUnshared(slot);
    }
    size++;
    byteCount += ObjectRecords.getContentBytes(record);
  }

  /** Empties the occupied {@code slot}. Invalidates all slots. */
  void removeRecord(int slot) {
    byte[] removed = requireNonNull(records[slot]);
    byteCount -= ObjectRecords.getContentBytes(removed);
    releaseArray(slot, removed);
    size--;
    int mask = records.length - 1;
    int gap = slot;
    for (int next = (gap + 1) & mask; records[next] != null; next = (next + 1) & mask) {
      // A record may move back into the gap unless that would put it before its first probe.
      if (((next - hashes[next]) & mask) >= ((next - gap) & mask)) {
        records[gap] = records[next];
        hashes[gap] = hashes[next];
        if (sharing != null) {
          sharing.moveSlot(next, gap);
        }
        gap = next;
      }
    }
    records[gap] = null;
    if (records.length > MIN_CAPACITY && size < records.length / 8) {
      resizeTable(records.length / 2);
    }
  }

  RecordCapture captureRecords() {
    captures.removeIf(reference -> reference.refersTo(null));
    RecordCapture capture = new RecordCapture(records.clone(), hashes.clone());
    captures.add(new WeakReference<>(capture));
    return capture;
  }

  /** Keeps the present records unchanged until {@link #removeView}. */
  RecordSharing.Usage addView() {
    if (sharing == null) {
      sharing = new RecordSharing(records.length);
    }
    return sharing.addView();
  }

  void removeView(RecordSharing.Usage usage) {
    if (!requireNonNull(sharing).removeView(usage)) {
      sharing = null;
    }
  }

  /** Returns a table with the same records, none of which it overwrites. */
  RecordTable createCopy() {
    RecordTable copy = new RecordTable();
    copy.records = records.clone();
    copy.hashes = hashes.clone();
    copy.size = size;
    copy.byteCount = byteCount;
    copy.isCopy = true;
    return copy;
  }

  /** Returns the slot. */
  private int storeRecord(byte[] record, int hash) {
    int mask = records.length - 1;
    int slot = hash & mask;
    while (records[slot] != null) {
      slot = (slot + 1) & mask;
    }
    records[slot] = record;
    hashes[slot] = hash;
    return slot;
  }

  private void resizeTable(int capacity) {
    byte[][] oldRecords = records;
    int[] oldHashes = hashes;
    records = new byte[capacity][];
    hashes = new int[capacity];
    // The old hashes are not needed again, so their array receives the new slots.
    for (int slot = 0; slot < oldRecords.length; slot++) {
      oldHashes[slot] =
          oldRecords[slot] == null ? -1 : storeRecord(oldRecords[slot], oldHashes[slot]);
    }
    if (sharing != null) {
      sharing.moveSlots(oldHashes, capacity);
    }
  }
}
