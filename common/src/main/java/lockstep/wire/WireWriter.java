package lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Appends primitives to a growing byte array. {@link RecordCodec} finds methods by name. Not
 * thread-safe.
 */
public final class WireWriter {
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_VAR_LONG_BYTES = 10;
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
    ensureCapacity(MAX_VAR_LONG_BYTES);
    byte[] target = buffer;
    int offset = size;
    while ((value & ~0x7FL) != 0) {
      target[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    target[offset++] = (byte) value;
    size = offset;
  }

  /** Writes 7 bits per byte, least significant first. A negative value takes 5 bytes. */
  public void writeVarInt(int value) {
    writeVarLong(Integer.toUnsignedLong(value));
  }

  public void writeFixedLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG_VIEW.set(buffer, size, value);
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

  public void writeString(String value) {
    writeBytes(value.getBytes(UTF_8));
  }

  private void ensureCapacity(int extraBytes) {
    if (buffer.length - size < extraBytes) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, extraBytes)));
    }
  }
}
