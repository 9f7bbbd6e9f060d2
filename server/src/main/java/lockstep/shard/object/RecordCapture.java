package lockstep.shard.object;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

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
    int[] order = IntStream.range(0, slots.length).filter(slot -> slots[slot] != null).toArray();
    IntArrays.quickSort(order, this::compareSlots);
    return Arrays.stream(order).mapToObj(slot -> slots[slot]).toList();
  }

  /** Lets the table overwrite the records again. */
  void finish() {
    isFinished = true;
  }

  private int compareSlots(int first, int second) {
    return hashes[first] != hashes[second]
        ? Integer.compare(hashes[first], hashes[second])
        : ObjectRecords.compareNames(slots[first], slots[second]);
  }

  private void requireUnfinished() {
    if (isFinished) {
      throw new IllegalStateException("the captured records have already been read");
    }
  }
}
