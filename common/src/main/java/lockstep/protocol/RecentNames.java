package lockstep.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The direct-mapped cache of {@link ObjectName#INTERNING_CODEC}. Threads share it with no
 * synchronization: a name is immutable, and a lost update only causes a miss.
 */
final class RecentNames {
  private static final int INDEX_BITS = 10;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final @Nullable ObjectName[] NAMES = new ObjectName[1 << INDEX_BITS];
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private RecentNames() {}

  /** Returns the name in {@code buffer} from {@code start} to {@code end}. */
  static ObjectName internName(byte[] buffer, int start, int end) {
    int slot = (int) ((computeHash(buffer, start, end) * MULTIPLIER) >>> (Long.SIZE - INDEX_BITS));
    ObjectName name = NAMES[slot];
    if (name == null
        || !Arrays.equals(name.getBytes(), 0, name.getBytes().length, buffer, start, end)) {
      name = new ObjectName(Arrays.copyOfRange(buffer, start, end));
      NAMES[slot] = name;
    }
    return name;
  }

  /** Reads only the first and the last word, in which related names usually differ. */
  private static long computeHash(byte[] buffer, int start, int end) {
    return end - start < Long.BYTES
        ? ObjectName.computeHash(buffer, start, end)
        : readWord(buffer, start) * MULTIPLIER
            + Long.reverseBytes(readWord(buffer, end - Long.BYTES));
  }

  static long readWord(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }
}
