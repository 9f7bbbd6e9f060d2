package lockstep.shard.object;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * The records of a {@link RecordTable} at one instant, for one reader on any thread. The table
 * overwrites no record until the reader has finished, or has dropped the capture.
 */
final class RecordCapture {
  private final byte[][] slots;
  private final int[] hashes;
  private volatile boolean isFinished;

  RecordCapture(byte[][] slots, int[] hashes) {
    this.slots = slots;
    this.hashes = hashes;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns {@code mapper}'s result for each record, in any order. */
  <T> List<T> mapRecords(Function<byte[], T> mapper) {
    requireUnfinished();
    List<T> results = Arrays.stream(slots).filter(Objects::nonNull).map(mapper).toList();
    finish();
    return results;
  }

  /**
   * Returns the records in an order that does not depend on the table's layout. They stay unchanged
   * until {@link #finish}.
   */
  List<byte[]> sortRecords() {
    requireUnfinished();
    long[] order = new long[slots.length];
    int count = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      order[count] = (long) hashes[slot] << Integer.SIZE | slot;
      count += slots[slot] == null ? 0 : 1;
    }
    LongArrays.radixSort(order, 0, count);
    int[] sortedSlots = new int[count];
    int runStart = 0;
    for (int index = 0; index < count; index++) {
      sortedSlots[index] = (int) order[index];
      if (index + 1 == count || (order[index] ^ order[index + 1]) >>> Integer.SIZE != 0) {
        if (index > runStart) {
          IntArrays.quickSort(sortedSlots, runStart, index + 1, this::compareNames);
        }
        runStart = index + 1;
      }
    }
    return new PrefetchingList(sortedSlots);
  }

  /** Lets the table overwrite the records again. */
  void finish() {
    isFinished = true;
  }

  private int compareNames(int firstSlot, int secondSlot) {
    return ObjectRecords.compareNames(slots[firstSlot], slots[secondSlot]);
  }

  /** Prefetches the records for a reader that goes through them in order. */
  private final class PrefetchingList extends AbstractList<byte[]> {
    private final int[] order;

    PrefetchingList(int[] order) {
      this.order = order;
    }

    @Override
    public byte[] get(int index) {
      if (index % RecordPrefetch.BATCH_SIZE == 0) {
        RecordPrefetch.loadRecords(
            slots, order, index, Math.min(index + RecordPrefetch.BATCH_SIZE, order.length));
      }
      return slots[order[index]];
    }

    @Override
    public int size() {
      return order.length;
    }
  }

  private void requireUnfinished() {
    if (isFinished) {
      throw new IllegalStateException("the captured records have already been read");
    }
  }
}
