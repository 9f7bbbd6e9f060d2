package lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Appends primitives to a growing byte array. {@link RecordCodecGenerator} finds methods by name.
 * Not thread-safe.
 */
public final class WireWriter {
  private static final int MAX_VAR_INT_BYTES = 5;
  private static final int RESERVED_LENGTH_BYTES = 2;
  private static final int INITIAL_CAPACITY = 256;
  private static final int MAX_RETAINED_CAPACITY = 1 << 20;

  private byte[] buffer;
  private int size;

  public WireWriter() {
    this(INITIAL_CAPACITY);
  }

  public WireWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, valid up to {@link #size} until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Discards the content, and the backing array too if it has grown beyond 1 MiB. */
  public void clear() {
    size = 0;
    if (buffer.length > MAX_RETAINED_CAPACITY) {
      buffer = new byte[INITIAL_CAPACITY];
    }
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes 7 bits per byte, least significant first. A negative value takes 10 bytes. */
  public void writeVarLong(long value) {
    ensureCapacity(VarLongs.MAX_BYTES);
    size = VarLongs.write(buffer, size, value);
  }

  /** Writes 7 bits per byte, least significant first. A negative value takes 5 bytes. */
  public void writeVarInt(int value) {
    writeVarLong(Integer.toUnsignedLong(value));
  }

  public void writeFixedLong(long value) {
    ensureCapacity(Long.BYTES);
    VarLongs.LONG_VIEW.set(buffer, size, value);
    size += Long.BYTES;
  }

  public void writeDouble(double value) {
    writeFixedLong(Double.doubleToRawLongBits(value));
  }

  /** Writes {@code length} bytes with no length prefix. */
  public void writeRaw(byte[] source, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
  }

  /** Writes the length of {@code bytes}, then its content. */
  public void writeBytes(byte[] bytes) {
    writeVarInt(bytes.length);
    writeRaw(bytes, 0, bytes.length);
  }

  /** Starts content that is preceded by its length. Pass the result to {@link #finishBytes}. */
  public int startBytes() {
    ensureCapacity(RESERVED_LENGTH_BYTES);
    size += RESERVED_LENGTH_BYTES;
    return size;
  }

  /** Writes the length of what was written since {@link #startBytes} returned {@code offset}. */
  public void finishBytes(int offset) {
    int length = size - offset;
    int lengthBytes =
        length < 1 << (7 * RESERVED_LENGTH_BYTES) ? RESERVED_LENGTH_BYTES : MAX_VAR_INT_BYTES;
    if (lengthBytes > RESERVED_LENGTH_BYTES) {
      ensureCapacity(lengthBytes - RESERVED_LENGTH_BYTES);
      System.arraycopy(
          buffer, offset, buffer, offset + lengthBytes - RESERVED_LENGTH_BYTES, length);
      size += lengthBytes - RESERVED_LENGTH_BYTES;
    }
    // A variable-length integer may end in groups of zeros.
    for (int index = 0; index < lengthBytes; index++) {
      int continuation = index < lengthBytes - 1 ? 0x80 : 0;
      buffer[offset - RESERVED_LENGTH_BYTES + index] =
          (byte) (((length >>> (7 * index)) & 0x7F) | continuation);
    }
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(UTF_8));
  }

  private void ensureCapacity(int extraBytes) {
    if (buffer.length - size < extraBytes) {
      growBuffer(extraBytes);
    }
  }

  private void growBuffer(int extraBytes) {
    buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, extraBytes)));
  }
}
