package lockstep.shard.object;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import lockstep.wire.Crc32c;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An encoded value as its difference from the previous one, the base. journal/value-deltas.md has
 * the measurements.
 *
 * @param baseChecksum the CRC-32C of the base
 * @param length the length of the value
 * @param edits pairs of a count of bytes that the base has at the same offset, and a string of new
 *     bytes. The rest of the value is the end of the base
 */
public record ValueDelta(int baseLength, int baseChecksum, int length, byte[] edits) {
  /**
   * Above this length, applying a delta would take much longer than its size suggests. Batches,
   * backpressure and the time to replay the log are all bounded by size.
   */
  private static final int MAX_VALUE_BYTES = 2048;

  /** The encoded size of the components other than the edits, at most. */
  private static final int HEADER_BYTES = 12;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Returns null unless the delta has at most half the size of {@code value}. */
  public static @Nullable ValueDelta compute(byte[] base, byte[] value) {
    int maxEditBytes = value.length / 2 - HEADER_BYTES;
    if (maxEditBytes < 0 || Math.max(base.length, value.length) > MAX_VALUE_BYTES) {
      return null;
    }
    int end = value.length - countCommonSuffix(base, value);
    int commonEnd = Math.min(end, base.length);
    WireWriter edits = new WireWriter(Long.SIZE);
    for (int offset = 0; offset < end; ) {
      int mismatch = Arrays.mismatch(base, offset, commonEnd, value, offset, commonEnd);
      int start = mismatch < 0 ? commonEnd : offset + mismatch;
      edits.writeVarInt(start - offset);
      offset = findCommonWord(base, value, start, commonEnd, end);
      if (edits.size() + offset - start > maxEditBytes) {
        return null;
      }
      edits.writeVarInt(offset - start);
      edits.writeRaw(value, start, offset - start);
    }
    return new ValueDelta(
        base.length,
        Crc32c.computeChecksum(base, 0, base.length),
        value.length,
        edits.toByteArray());
  }

  /** Counts in whole words. */
  private static int countCommonSuffix(byte[] base, byte[] value) {
    int count = Long.BYTES;
    while (count <= Math.min(base.length, value.length)
        && getWord(base, base.length - count) == getWord(value, value.length - count)) {
      count += Long.BYTES;
    }
    return count - Long.BYTES;
  }

  /** Returns an offset from {@code start} at which both have the same word, or else {@code end}. */
  private static int findCommonWord(byte[] base, byte[] value, int start, int commonEnd, int end) {
    for (int offset = start; offset + Long.BYTES <= commonEnd; offset += Integer.BYTES) {
      if (getWord(base, offset) == getWord(value, offset)) {
        return offset;
      }
    }
    return end;
  }

  private static long getWord(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }

  /** Returns whether the range of {@code source} is the base. */
  boolean hasBase(byte[] source, int start, int end) {
    return end - start == baseLength
        && Crc32c.computeChecksum(source, start, baseLength) == baseChecksum;
  }

  /** Returns the value. The base must be in {@code source} at {@code start}. */
  byte[] applyTo(byte[] source, int start) {
    byte[] value = new byte[length];
    int offset = 0;
    for (WireReader reader = new WireReader(edits); reader.hasRemaining(); ) {
      int keptCount = reader.readVarInt();
      System.arraycopy(source, start + offset, value, offset, keptCount);
      offset += keptCount;
      int newCount = reader.readVarInt();
      System.arraycopy(edits, reader.skip(newCount), value, offset, newCount);
      offset += newCount;
    }
    int suffixCount = length - offset;
    System.arraycopy(source, start + baseLength - suffixCount, value, offset, suffixCount);
    return value;
  }
}
