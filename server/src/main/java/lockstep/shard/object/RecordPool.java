package lockstep.shard.object;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of removed records, for reuse. A new array would be copied by two young collections,
 * and its slot scanned by each, so pauses would grow with the rate of creations.
 * journal/tail-latency.md has the measurements.
 */
final class RecordPool {
  /** The JVM rounds an array's size up to a multiple of this. */
  private static final int ALIGNMENT_BYTES = 8;

  private static final int MAX_POOLED_BYTES = 2048;

  /** Lengths above the required one that a reused array may have. */
  private static final int LONGER_LENGTH_COUNT = 4;

  /** By length divided by the alignment. */
  @SuppressWarnings("unchecked")
  private final @Nullable ArrayDeque<byte[]>[] arraysByLength =
      (ArrayDeque<byte[]>[])
          new ArrayDeque<?>[MAX_POOLED_BYTES / ALIGNMENT_BYTES + LONGER_LENGTH_COUNT + 1];

  private long byteCount;
  private int maxTakenLength;

  /** Returns a bound on the length of every record so far. */
  int getMaxTakenLength() {
    return maxTakenLength;
  }

  /** Returns an array of at least {@code minLength} bytes, with any content. */
  byte[] takeArray(int minLength) {
    maxTakenLength = Math.max(maxTakenLength, minLength + ObjectRecords.MAX_SPARE_BYTES);
    int first = (minLength + ALIGNMENT_BYTES - 1) / ALIGNMENT_BYTES;
    if (byteCount > 0 && minLength <= MAX_POOLED_BYTES) {
      for (int index = first; index <= first + LONGER_LENGTH_COUNT; index++) {
        ArrayDeque<byte[]> arrays = arraysByLength[index];
        if (arrays != null && !arrays.isEmpty()) {
          byteCount -= (long) index * ALIGNMENT_BYTES;
          return arrays.removeLast();
        }
      }
    }
    return new byte[first * ALIGNMENT_BYTES];
  }

  /**
   * Takes ownership of {@code array}, a result of {@link #takeArray}. A pool that would exceed
   * {@code maxBytes} is emptied instead, which drops the lengths that are no longer needed.
   */
  void addArray(byte[] array, long maxBytes) {
    int pooledBytes = array.length <= MAX_POOLED_BYTES ? array.length : 0;
    if (byteCount + pooledBytes > maxBytes) {
      clear();
    } else if (pooledBytes > 0) {
      int index = pooledBytes / ALIGNMENT_BYTES;
      ArrayDeque<byte[]> arrays = arraysByLength[index];
      if (arrays == null) {
        arrays = new ArrayDeque<>();
        arraysByLength[index] = arrays;
      }
      arrays.addLast(array);
      byteCount += pooledBytes;
    }
  }

  private void clear() {
    if (byteCount > 0) {
      Arrays.fill(arraysByLength, null);
      byteCount = 0;
    }
  }
}
