package lockstep.shard.object;

import java.util.ArrayDeque;
import java.util.Arrays;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The edits of a {@link ValueDelta} between large values, in which unchanged bytes may move. Each
 * edit is a string of new bytes, then the offset and the length of a range of the base. Padding
 * follows the edit that completes the value.
 *
 * <p>The search removes the common ends of two ranges, finds a piece from the middle of the new one
 * in the old one, and continues on both sides of it.
 */
final class ShiftedEdits {
  /**
   * Bytes of value per byte of edits, at most. Applying edits takes time in proportion to the
   * value, while batches, backpressure and the time to replay the log are bounded by size.
   */
  static final int MAX_EXPANSION = 128;

  private static final int ANCHOR_BYTES = 32;

  /** How far an anchor may have moved, beyond the difference between the lengths of the ranges. */
  private static final int MAX_SHIFT = 1024;

  /** The offsets of the anchors to try, in quarters of the new range. */
  private static final int[] ANCHOR_QUARTERS = {2, 1, 3};

  private record Copy(byte[] source, int sourceOffset, int targetOffset, int byteCount) {
    void copyTo(byte[] target) {
      System.arraycopy(source, sourceOffset, target, targetOffset, byteCount);
    }
  }

  private final byte[] base;
  private final byte[] value;
  private final WireWriter edits = new WireWriter();

  /** Keeps the search linear in the length of the value. */
  private int remainingProbeCount;

  /** The end of the part of the value that {@link #edits} produces. */
  private int encodedEnd;

  private ShiftedEdits(byte[] base, byte[] value) {
    this.base = base;
    this.value = value;
    remainingProbeCount = value.length;
  }

  /** Returns null if the edits would exceed {@code maxBytes}. */
  static byte @Nullable [] compute(byte[] base, byte[] value, int maxBytes) {
    ShiftedEdits search = new ShiftedEdits(base, value);
    search.matchRanges(0, base.length, 0, value.length);
    WireWriter edits = search.edits;
    if (edits.size() + value.length - search.encodedEnd > maxBytes) {
      return null;
    }
    if (search.encodedEnd < value.length) {
      search.writeEdit(0, value.length, 0);
    }
    int length = Math.max(edits.size(), value.length / MAX_EXPANSION);
    return length > maxBytes ? null : Arrays.copyOf(edits.toByteArray(), length);
  }

  /**
   * Writes the value, of {@code length} bytes, to {@code target}. That may be where the base is in
   * {@code source}: kept ranges are in the order of the base, so none is overwritten before it
   * moves if those that move toward the end are copied last, in reverse.
   */
  static void apply(
      byte[] edits, int length, byte[] source, int sourceStart, byte[] target, int targetStart) {
    ArrayDeque<Copy> deferredCopies = new ArrayDeque<>();
    WireReader reader = new WireReader(edits);
    for (int offset = targetStart; offset < targetStart + length; ) {
      int newCount = reader.readVarInt();
      deferredCopies.addFirst(new Copy(edits, reader.skip(newCount), offset, newCount));
      offset += newCount;
      Copy kept = new Copy(source, sourceStart + reader.readVarInt(), offset, reader.readVarInt());
      if (source != target || offset < kept.sourceOffset()) {
        kept.copyTo(target);
      } else if (offset > kept.sourceOffset()) {
        deferredCopies.addFirst(kept);
      }
      offset += kept.byteCount();
    }
    deferredCopies.forEach(copy -> copy.copyTo(target));
  }

  private void matchRanges(int baseStart, int baseEnd, int start, int end) {
    int mismatch = Arrays.mismatch(base, baseStart, baseEnd, value, start, end);
    int prefixCount = mismatch < 0 ? end - start : mismatch;
    keepRange(baseStart, start, prefixCount);
    int maxSuffixCount = Math.min(baseEnd - baseStart, end - start) - prefixCount;
    int suffixCount = ValueDelta.countCommonSuffix(base, baseEnd, value, end, maxSuffixCount);
    splitAtAnchor(
        baseStart + prefixCount, baseEnd - suffixCount, start + prefixCount, end - suffixCount);
    keepRange(baseEnd - suffixCount, end - suffixCount, suffixCount);
  }

  private void splitAtAnchor(int baseStart, int baseEnd, int start, int end) {
    if (end - start < 4 * ANCHOR_BYTES || baseEnd - baseStart < ANCHOR_BYTES) {
      return;
    }
    int maxShift = MAX_SHIFT + Math.abs((baseEnd - baseStart) - (end - start));
    for (int quarter : ANCHOR_QUARTERS) {
      int anchor = start + (end - start) / 4 * quarter;
      int found = findAnchor(anchor, baseStart + anchor - start, maxShift, baseStart, baseEnd);
      if (found >= 0) {
        matchRanges(baseStart, found, start, anchor);
        matchRanges(found, baseEnd, anchor, end);
        return;
      }
    }
  }

  /** Returns the offset nearest to {@code expected} at which the base has the anchor, or -1. */
  private int findAnchor(int anchor, int expected, int maxShift, int baseStart, int baseEnd) {
    long firstWord = ValueDelta.getWord(value, anchor);
    for (int probe = 0; probe <= 2 * maxShift && remainingProbeCount > 0; probe++) {
      remainingProbeCount--;
      int offset = expected + (probe % 2 == 0 ? probe / 2 : -(probe + 1) / 2);
      if (offset >= baseStart
          && offset <= baseEnd - ANCHOR_BYTES
          && ValueDelta.getWord(base, offset) == firstWord
          && Arrays.equals(
              base, offset, offset + ANCHOR_BYTES, value, anchor, anchor + ANCHOR_BYTES)) {
        return offset;
      }
    }
    return -1;
  }

  private void keepRange(int baseOffset, int offset, int count) {
    if (count >= Long.BYTES) {
      writeEdit(baseOffset, offset, count);
    }
  }

  private void writeEdit(int baseOffset, int offset, int keptCount) {
    edits.writeVarInt(offset - encodedEnd);
    edits.writeRaw(value, encodedEnd, offset - encodedEnd);
    edits.writeVarInt(baseOffset);
    edits.writeVarInt(keptCount);
    encodedEnd = offset + keptCount;
  }
}
