package lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Reads what {@link WireWriter} wrote. Every length is checked against the remaining input before
 * allocation, and bad input throws {@link MalformedDataException}. Not thread-safe.
 *
 * <p>Servers compile branches that have never run too. So separate methods create the exceptions,
 * which keeps the others small enough to be inlined.
 */
public final class WireReader {
  private final byte[] buffer;
  private final int limit;
  private int offset;
  private int maxListLength = Integer.MAX_VALUE;

  public WireReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public WireReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = offset;
    this.limit = offset + length;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the index in {@link #getBuffer} of the next byte. */
  public int getOffset() {
    return offset;
  }

  /** Returns a reader of a copy of the unread bytes, which outlives this reader's buffer. */
  public WireReader copyRemainder() {
    return new WireReader(Arrays.copyOfRange(buffer, offset, limit));
  }

  public int getRemainingBytes() {
    return limit - offset;
  }

  public boolean hasRemaining() {
    return offset < limit;
  }

  /** Consumes {@code length} bytes and returns the index of the first in {@link #getBuffer}. */
  public int skip(int length) {
    requireRemaining(length);
    offset += length;
    return offset - length;
  }

  /** Returns the next byte, from 0 to 255. */
  public int readByte() {
    int index = offset;
    if (index >= limit) {
      throw createTruncationException(1);
    }
    offset = index + 1;
    return buffer[index] & 0xFF;
  }

  /** Consumes the next byte if it is {@code expected}, and returns whether it was. */
  public boolean trySkipByte(int expected) {
    boolean isExpected = offset < limit && buffer[offset] == (byte) expected;
    offset += isExpected ? 1 : 0;
    return isExpected;
  }

  /**
   * Returns the unsigned byte that follows the next {@code index} bytes, or -1 if there is none.
   */
  public int peekByte(int index) {
    return index < limit - offset ? buffer[offset + index] & 0xff : -1;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw createValueException("boolean 0 or 1", value);
    }
    return value == 1;
  }

  public long readVarLong() {
    int first = readByte();
    return first < 0x80 ? first : readSeveralBytes();
  }

  /** Returns the variable-length integer whose first byte was the last one read. */
  private long readSeveralBytes() {
    int start = offset - 1;
    if (start > limit - Long.BYTES) {
      return readRemainingGroups(buffer[start] & 0x7F, 7);
    }
    long word = (long) VarLongs.LONG_VIEW.get(buffer, start);
    long endBits = ~word & VarLongs.CONTINUATION_BITS;
    long value = VarLongs.compressGroups(word & (endBits ^ (endBits - 1)));
    if (endBits == 0) {
      offset = start + Long.BYTES;
      return readRemainingGroups(value, VarLongs.WORD_VALUE_BITS);
    }
    offset = start + (Long.numberOfTrailingZeros(endBits) >>> 3) + 1;
    return value;
  }

  private long readRemainingGroups(long value, int shift) {
    for (; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-length integer exceeds 10 bytes");
  }

  public int readVarInt() {
    int first = readByte();
    return first < 0x80 ? first : convertToInt(readSeveralBytes());
  }

  private static int convertToInt(long value) {
    if (value >>> Integer.SIZE != 0) {
      throw createValueException("a 32-bit integer", value);
    }
    return (int) value;
  }

  /** Reads a count of items that each take at least one byte of the remaining input. */
  public int readLength() {
    int length = readVarInt();
    requireRemaining(length);
    return length;
  }

  /** Makes longer lists malformed. Decoded, a list can take 30 times the size of its input. */
  public void setMaxListLength(int length) {
    maxListLength = length;
  }

  int readListLength() {
    return trySkipByte(0) ? 0 : readNonemptyListLength();
  }

  private int readNonemptyListLength() {
    int length = readLength();
    if (length > maxListLength) {
      throw createListLengthException(length);
    }
    return length;
  }

  public long readFixedLong() {
    return (long) VarLongs.LONG_VIEW.get(buffer, skip(Long.BYTES));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readFixedLong());
  }

  public byte[] readBytes() {
    int length = readVarInt();
    int start = skip(length);
    byte[] bytes = new byte[length];
    System.arraycopy(buffer, start, bytes, 0, length);
    return bytes;
  }

  /** Reads what {@link #readBytes} does, but returns a view of this reader's buffer. */
  public WireReader readSlice() {
    int start = skip(readVarInt());
    return new WireReader(buffer, start, offset - start);
  }

  public String readString() {
    int start = skip(readVarInt());
    return new String(buffer, start, offset - start, UTF_8);
  }

  private void requireRemaining(int length) {
    if (length < 0 || length > limit - offset) {
      throw createTruncationException(length);
    }
  }

  private MalformedDataException createTruncationException(int length) {
    return new MalformedDataException(
        "expected " + Integer.toUnsignedLong(length) + " bytes, found " + (limit - offset));
  }

  private MalformedDataException createListLengthException(int length) {
    return new MalformedDataException(
        "a list has " + length + " elements, and the limit is " + maxListLength);
  }

  private static MalformedDataException createValueException(String expected, long value) {
    return new MalformedDataException("expected " + expected + ", found " + value);
  }
}
