package lockstep.sandbox.runtime;

import java.util.Arrays;
import lockstep.protocol.ObjectName;
import lockstep.value.CodedValue;
import org.jspecify.annotations.Nullable;

/**
 * The last few values that one thread has written, of those too small for {@link
 * DecodedValueCache}. The calls on a busy object run in a series, so each but the first finds the
 * value decoded. As there, a value counts only if its bytes equal the stored ones.
 */
final class RecentWrites {
  private static final int SLOT_COUNT = 8;

  /** A smaller value is decoded faster than it is found. */
  private static final int MIN_VALUE_BYTES = 24;

  private static final ThreadLocal<@Nullable CodedValue[]> SLOTS =
      ThreadLocal.withInitial(() -> new CodedValue[SLOT_COUNT]);

  private RecentWrites() {}

  static @Nullable CodedValue findValue(ObjectName name, byte[] bytes) {
    CodedValue recent = bytes.length < MIN_VALUE_BYTES ? null : SLOTS.get()[getSlot(name)];
    return recent != null && Arrays.equals(recent.bytes(), bytes) ? recent : null;
  }

  /** Keeps {@code value} if it qualifies. */
  static void offerValue(ObjectName name, CodedValue value) {
    int length = value.bytes().length;
    if (value.isPlain()
        && length >= MIN_VALUE_BYTES
        && length < DecodedValueCache.MIN_VALUE_BYTES) {
      SLOTS.get()[getSlot(name)] = value;
    }
  }

  private static int getSlot(ObjectName name) {
    return name.hashCode() & (SLOT_COUNT - 1);
  }
}
