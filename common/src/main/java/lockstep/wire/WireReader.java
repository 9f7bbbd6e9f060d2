package lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Reads what {@link WireWriter} wrote. Every length is checked against the remaining input before
 * allocation, and bad input throws {@link MalformedDataException}. Not thread-safe.
 */
public final class WireReader {
  private final byte[] buffer;
  private final int limit;
  private int offset;
  private int listElementCount;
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
    return buffer[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedDataException("expected boolean 0 or 1, found " + value);
    }
    return value == 1;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-length integer exceeds 10 bytes");
  }

  public int readVarInt() {
    long value = readVarLong();
    if (value >>> Integer.SIZE != 0) {
      throw new MalformedDataException("expected a 32-bit integer, found " + value);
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

  /** Returns the sum of the lengths of the lists that have been read. */
  public int getListElementCount() {
    return listElementCount;
  }

  int readListLength() {
    int length = readLength();
    if (length > maxListLength) {
      throw new MalformedDataException(
          "a list has " + length + " elements, and the limit is " + maxListLength);
    }
    listElementCount += length;
    return length;
  }

  public long readFixedLong() {
    return (long) WireWriter.LONG_VIEW.get(buffer, skip(Long.BYTES));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readFixedLong());
  }

  public byte[] readBytes() {
    int start = skip(readVarInt());
    return Arrays.copyOfRange(buffer, start, offset);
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
      throw new MalformedDataException(
          "expected " + Integer.toUnsignedLong(length) + " bytes, found " + (limit - offset));
    }
  }
}
