package lockstep.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.nio.ByteOrder;
import java.util.Arrays;
import lockstep.wire.VarLongs;

/** A size-limited buffer that each thread reuses. Close it after use. Not thread-safe. */
public final class ValueOutput implements AutoCloseable {
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int INITIAL_CAPACITY = 2048;
  private static final int MAX_RETAINED_CAPACITY = 128 << 10;

  /** Largest number of bytes that a method reserves beyond those that it writes. */
  private static final int MAX_UNUSED_RESERVATION = 32;

  private static final ThreadLocal<ValueOutput> REUSED = ThreadLocal.withInitial(ValueOutput::new);

  private byte[] buffer = new byte[INITIAL_CAPACITY];

  /** The last buffer that was too large to retain. A series of large values shares it. */
  private WeakReference<byte[]> largeBuffer = new WeakReference<>(null);

  private int size;
  private int maxSize;
  private boolean isInUse;

  private ValueOutput() {}

  /** Returns an empty buffer that throws {@link ValueLimitException} beyond {@code maxSize}. */
  public static ValueOutput open(int maxSize) {
    ValueOutput output = REUSED.get();
    if (output.isInUse) {
      // Realizing a lazy sequence or embedding a comparator starts a nested encoding.
      output = new ValueOutput();
    }
    output.isInUse = true;
    output.size = 0;
    output.maxSize = maxSize;
    return output;
  }

  @Override
  public void close() {
    isInUse = false;
    if (buffer.length > MAX_RETAINED_CAPACITY) {
      largeBuffer = new WeakReference<>(buffer);
      buffer = new byte[INITIAL_CAPACITY];
    }
  }

  public int getSize() {
    return size;
  }

  public byte[] toByteArray() {
    if (size > maxSize) {
      throw createLimitException();
    }
    return Arrays.copyOf(buffer, size);
  }

  public void writeByte(int value) {
    reserve(1)[size++] = (byte) value;
  }

  /** Writes a tag and a variable-length integer. */
  public void writeHeader(int tag, long number) {
    writeByte(tag);
    writeVarLong(number);
  }

  /** Writes 7 bits per byte, least significant first. */
  public void writeVarLong(long value) {
    size = VarLongs.write(reserve(VarLongs.MAX_BYTES), size, value);
  }

  /** Writes {@code value} in zigzag form, so that a small negative number is short too. */
  void writeSignedLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  void writeFixedLong(long value) {
    LONG_VIEW.set(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  /** Writes the length of {@code bytes}, then its content. */
  public void writeBytes(byte[] bytes) {
    writeVarLong(bytes.length);
    writeRaw(bytes);
  }

  void writeRaw(byte[] bytes) {
    writeRaw(bytes, 0, bytes.length);
  }

  void writeRaw(byte[] bytes, int offset, int length) {
    System.arraycopy(bytes, offset, reserve(length), size, length);
    size += length;
  }

  /** Writes the first {@code length} bytes of two little-endian words. */
  void writeWords(long firstWord, long secondWord, int length) {
    byte[] target = reserve(2 * Long.BYTES);
    LONG_VIEW.set(target, size, firstWord);
    LONG_VIEW.set(target, size + Long.BYTES, secondWord);
    size += length;
  }

  /** Writes {@code text} as a value, with its tag. */
  @SuppressWarnings("deprecation") // This getBytes copies Latin-1 text with no temporary array.
  public void writeString(String text) {
    int length = text.length();
    if (!isLatin1(text)) {
      writeWideString(text);
      return;
    }
    if (length <= Tags.MAX_INLINE) {
      writeByte(Tags.SHORT_STRING + length);
    } else {
      writeHeader(Tags.LATIN1_STRING, length);
    }
    text.getBytes(0, length, reserve(length), size);
    size += length;
  }

  private static boolean isLatin1(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return false;
      }
    }
    return true;
  }

  private void writeWideString(String text) {
    reserve(text.length());
    if (!hasUnpairedSurrogate(text)) {
      writeByte(Tags.UTF8_STRING);
      writeBytes(text.getBytes(UTF_8));
      return;
    }
    writeHeader(Tags.UTF16_STRING, text.length());
    for (int index = 0; index < text.length(); index++) {
      writeVarLong(text.charAt(index));
    }
  }

  private static boolean hasUnpairedSurrogate(String text) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return true;
      }
      index += Character.charCount(codePoint);
    }
    return false;
  }

  byte[] reserve(int length) {
    if (buffer.length - size < length) {
      growBuffer((long) size + length);
    }
    return buffer;
  }

  private void growBuffer(long requiredCapacity) {
    long maxCapacity = (long) maxSize + MAX_UNUSED_RESERVATION;
    if (requiredCapacity > maxCapacity) {
      throw createLimitException();
    }
    byte[] reused = requiredCapacity > MAX_RETAINED_CAPACITY ? largeBuffer.get() : null;
    if (reused != null && reused.length >= requiredCapacity && reused.length <= maxCapacity) {
      System.arraycopy(buffer, 0, reused, 0, size);
      buffer = reused;
      return;
    }
    long capacity = Math.min(maxCapacity, Math.max(requiredCapacity, 2L * buffer.length));
    buffer = Arrays.copyOf(buffer, (int) capacity);
  }

  private ValueLimitException createLimitException() {
    return new ValueLimitException(
        "the encoded value exceeds the limit of "
            + maxSize
            + " bytes; split it over several objects, and check for an infinite sequence");
  }
}
