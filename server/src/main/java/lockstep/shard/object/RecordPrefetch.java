package lockstep.shard.object;

import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * A batch of objects that are about to be used. One lookup waits for memory three times in a row:
 * for the slot, the record's start and the value. Here each of these steps is a short loop over the
 * batch, whose loads the processor overlaps. It has no effect on any state. Not thread-safe.
 */
public final class RecordPrefetch {
  /** The lines of this many records fit in the first-level cache. */
  public static final int BATCH_SIZE = 32;

  private static final int CACHE_LINE_BYTES = 64;

  /** The processor's own prefetcher follows a longer read. */
  private static final int MAX_LOADED_BYTES = 768;

  /** Java has no prefetch instruction, and the JIT removes a load whose result is unused. */
  @SuppressWarnings("unused")
  private static int unusedResult;

  private final int[] hashes = new int[BATCH_SIZE];
  private int size;

  public boolean isFull() {
    return size == BATCH_SIZE;
  }

  /** Ignores {@code name} if the batch is full. */
  public void addName(ObjectName name) {
    if (!isFull()) {
      hashes[size++] = name.hashCode();
    }
  }

  /** Loads the objects of {@code table} that were added, and empties the batch. */
  public void loadObjects(ObjectTable table) {
    if (size > 1) {
      table.records.prefetchRecords(hashes, size);
    }
    size = 0;
  }

  /** Loads the records whose indexes are in {@code slots} from {@code start} to {@code end}. */
  static void loadRecords(byte[] @Nullable [] records, int[] slots, int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      byte[] record = records[slots[index]];
      sum += record == null ? 0 : record.length;
    }
    for (int index = start; index < end; index++) {
      byte[] record = records[slots[index]];
      int length = record == null ? 0 : Math.min(record.length, MAX_LOADED_BYTES);
      for (int offset = length - 1; record != null && offset >= 0; offset -= CACHE_LINE_BYTES) {
        sum += record[offset];
      }
    }
    keepResult(sum);
  }

  /** Makes {@code result} appear used, and hardly ever writes to shared memory. */
  static void keepResult(int result) {
    if (result == Integer.MIN_VALUE) {
      unusedResult = result;
    }
  }
}
