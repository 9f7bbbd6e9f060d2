package lockstep.shard.object;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of {@link ObjectRecords} with linear probing. A slot takes 8 bytes and an object has
 * no other node, so cloning one array captures the table.
 */
final class RecordTable {
  private static final int MIN_CAPACITY = 16;

  private byte[] @Nullable [] records = new byte[MIN_CAPACITY][];
  private int[] hashes = new int[MIN_CAPACITY];
  private int size;
  private long byteCount;

  int getSize() {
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

  byte @Nullable [] getRecord(int slot) {
    return records[slot];
  }

  /** Overwrites the occupied {@code slot} with a record of the same name. */
  void replaceRecord(int slot, byte[] record) {
    byteCount += record.length - requireNonNull(records[slot]).length;
    records[slot] = record;
  }

  /** Adds a record whose name is absent. Invalidates all slots. */
  void insertRecord(byte[] record) {
    if (4L * (size + 1) > 3L * records.length) {
      resizeTable(2 * records.length);
    }
    storeRecord(record, ObjectRecords.computeHash(record));
    size++;
    byteCount += record.length;
  }

  /** Empties the occupied {@code slot}. Invalidates all slots. */
  void removeRecord(int slot) {
    byteCount -= requireNonNull(records[slot]).length;
    size--;
    int mask = records.length - 1;
    int gap = slot;
    for (int next = (gap + 1) & mask; records[next] != null; next = (next + 1) & mask) {
      // A record may move back into the gap unless that would put it before its first probe.
      if (((next - hashes[next]) & mask) >= ((next - gap) & mask)) {
        records[gap] = records[next];
        hashes[gap] = hashes[next];
        gap = next;
      }
    }
    records[gap] = null;
    if (records.length > MIN_CAPACITY && size < records.length / 8) {
      resizeTable(records.length / 2);
    }
  }

  /** Returns a supplier of the present records in an order that does not depend on the layout. */
  Supplier<List<byte[]>> captureRecords() {
    Supplier<Stream<byte[]>> captured = captureUnorderedRecords();
    return () -> captured.get().sorted(Arrays::compare).toList();
  }

  /** Returns a supplier of the present records in any order. */
  Supplier<Stream<byte[]>> captureUnorderedRecords() {
    byte[][] slots = records.clone();
    return () -> Arrays.stream(slots).filter(Objects::nonNull);
  }

  private void storeRecord(byte[] record, int hash) {
    int mask = records.length - 1;
    int slot = hash & mask;
    while (records[slot] != null) {
      slot = (slot + 1) & mask;
    }
    records[slot] = record;
    hashes[slot] = hash;
  }

  private void resizeTable(int capacity) {
    byte[][] oldRecords = records;
    int[] oldHashes = hashes;
    records = new byte[capacity][];
    hashes = new int[capacity];
    for (int slot = 0; slot < oldRecords.length; slot++) {
      if (oldRecords[slot] != null) {
        storeRecord(oldRecords[slot], oldHashes[slot]);
      }
    }
  }
}
