package lockstep.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Variable-length integers: 7 bits per byte, least significant first, and the high bit set in all
 * bytes but the last. Eight bytes are converted as one word, because the exit of a loop over bytes
 * is a branch that the processor cannot predict.
 */
public final class VarLongs {
  /** The room that {@link #write} needs, whatever the value. */
  public static final int MAX_BYTES = 10;

  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  /** The bits of a value that one word holds. */
  static final int WORD_VALUE_BITS = 7 * Long.BYTES;

  private VarLongs() {}

  /**
   * Writes {@code value} at {@code offset} and returns the offset after it. The rest of the {@link
   * #MAX_BYTES} at {@code offset} may be overwritten too.
   */
  public static int write(byte[] target, int offset, long value) {
    if ((value & ~0x7FL) == 0) {
      target[offset] = (byte) value;
      return offset + 1;
    }
    return writeSeveralBytes(target, offset, value);
  }

  private static int writeSeveralBytes(byte[] target, int offset, long value) {
    int lastIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value)) / 7;
    long continuations = CONTINUATION_BITS;
    if (lastIndex < Long.BYTES) {
      continuations &= (1L << (Byte.SIZE * lastIndex)) - 1;
    } else {
      // Bit 63 is also the continuation bit of the ninth byte.
      target[offset + Long.BYTES] = (byte) (value >>> WORD_VALUE_BITS);
      target[offset + Long.BYTES + 1] = 1;
    }
    LONG_VIEW.set(target, offset, expandGroups(value) | continuations);
    return offset + lastIndex + 1;
  }

  /** Moves each of the low eight groups of 7 bits into a byte of its own. */
  private static long expandGroups(long value) {
    long word = (value & 0x0FFF_FFFFL) | ((value & 0x00FF_FFFF_F000_0000L) << 4);
    word = (word & 0x0000_3FFF_0000_3FFFL) | ((word & 0x0FFF_C000_0FFF_C000L) << 2);
    return (word & 0x007F_007F_007F_007FL) | ((word & 0x3F80_3F80_3F80_3F80L) << 1);
  }

  /** The inverse of {@link #expandGroups}. It ignores the continuation bits. */
  static long compressGroups(long word) {
    long value = (word & 0x007F_007F_007F_007FL) | ((word & 0x7F00_7F00_7F00_7F00L) >>> 1);
    value = (value & 0x0000_3FFF_0000_3FFFL) | ((value & 0x3FFF_0000_3FFF_0000L) >>> 2);
    return (value & 0x0FFF_FFFFL) | ((value & 0x0FFF_FFFF_0000_0000L) >>> 4);
  }
}
