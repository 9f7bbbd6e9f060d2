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
 *     bytes. The rest of the value is the end of the base. If either length exceeds 2,048, they are
 *     {@link ShiftedEdits} instead
 */
public record ValueDelta(int baseLength, int baseChecksum, int length, byte[] edits) {
  /** Part of the disk format. Format 1 has no delta between longer values. */
  private static final int MAX_SMALL_BYTES = 2048;

  /** The encoded size of the components other than the edits, at most. */
  private static final int HEADER_BYTES = 12;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Returns null unless the delta has at most half the size of {@code value}. */
  public static @Nullable ValueDelta compute(byte[] base, byte[] value) {
    int maxEditBytes = value.length / 2 - HEADER_BYTES;
    if (maxEditBytes < 0) {
      return null;
    }
    byte[] edits =
        isSmall(base.length, value.length)
            ? computeSmallEdits(base, value, maxEditBytes)
            : ShiftedEdits.compute(base, value, maxEditBytes);
    return edits == null
        ? null
        : new ValueDelta(
            base.length, Crc32c.computeChecksum(base, 0, base.length), value.length, edits);
  }

  private static boolean isSmall(int baseLength, int length) {
    return Math.max(baseLength, length) <= MAX_SMALL_BYTES;
  }

  private static byte @Nullable [] computeSmallEdits(byte[] base, byte[] value, int maxEditBytes) {
    int maxSuffixCount = Math.min(base.length, value.length);
    int end =
        value.length - countCommonSuffix(base, base.length, value, value.length, maxSuffixCount);
    int commonEnd = Math.min(end, base.length);
    WireWriter edits = new WireWriter(4 * Long.BYTES);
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
    return edits.toByteArray();
  }

  /** Counts the equal bytes before the two ends, in whole words, up to {@code maxCount}. */
  static int countCommonSuffix(byte[] base, int baseEnd, byte[] value, int end, int maxCount) {
    int count = Long.BYTES;
    while (count <= maxCount && getWord(base, baseEnd - count) == getWord(value, end - count)) {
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

  static long getWord(byte[] bytes, int offset) {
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
    if (isSmall(baseLength, length)) {
      System.arraycopy(source, start, value, 0, Math.min(baseLength, length));
      applySmallEdits(source, start, value, 0);
    } else {
      ShiftedEdits.apply(edits, length, source, start, value, 0);
    }
    return value;
  }

  /** Replaces the base, which is in {@code bytes} at {@code start}, by the value. */
  void applyInPlace(byte[] bytes, int start) {
    if (isSmall(baseLength, length)) {
      applySmallEdits(bytes, start, bytes, start);
    } else {
      ShiftedEdits.apply(edits, length, bytes, start, bytes, start);
    }
  }

  /** {@code target} already has the bytes that keep their offset. It may be {@code source}. */
  private void applySmallEdits(byte[] source, int sourceStart, byte[] target, int targetStart) {
    if (baseLength != length) {
      int offset = 0;
      for (WireReader reader = new WireReader(edits); reader.hasRemaining(); ) {
        offset += reader.readVarInt();
        int newCount = reader.readVarInt();
        reader.skip(newCount);
        offset += newCount;
      }
      int suffixCount = length - offset;
      System.arraycopy(
          source,
          sourceStart + baseLength - suffixCount,
          target,
          targetStart + offset,
          suffixCount);
    }
    int targetOffset = targetStart;
    for (WireReader reader = new WireReader(edits); reader.hasRemaining(); ) {
      targetOffset += reader.readVarInt();
      int newCount = reader.readVarInt();
      System.arraycopy(edits, reader.skip(newCount), target, targetOffset, newCount);
      targetOffset += newCount;
    }
  }
}
