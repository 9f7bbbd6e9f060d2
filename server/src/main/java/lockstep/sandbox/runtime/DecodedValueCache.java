package lockstep.sandbox.runtime;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import lockstep.protocol.ObjectName;
import lockstep.value.CodedValue;
import org.jspecify.annotations.Nullable;

/**
 * The decoded values of recently used atoms and refs. An entry counts only if its bytes equal the
 * stored ones, so nothing has to invalidate it. Thread-safe.
 */
final class DecodedValueCache {
  private static final int SLOT_COUNT = 4096;

  /** Encoded bytes; the decoded objects take several times as much. */
  private static final long MAX_TOTAL_BYTES = 8 << 20;

  static final int MIN_VALUE_BYTES = Integer.getInteger("lockstep.cache.minBytes", 0);

  private final AtomicReferenceArray<@Nullable CodedValue> slots =
      new AtomicReferenceArray<>(SLOT_COUNT);
  private final AtomicLong totalBytes = new AtomicLong();
  private final AtomicInteger evictionIndex = new AtomicInteger();

  @Nullable CodedValue find(ObjectName name, byte[] bytes) {
    CodedValue entry = slots.get(name.hashCode() & (SLOT_COUNT - 1));
    return entry != null && Arrays.equals(entry.bytes(), bytes) ? entry : null;
  }

  void add(ObjectName name, CodedValue value) {
    if (value.isPlain() && value.bytes().length >= MIN_VALUE_BYTES) {
      replaceSlot(name.hashCode(), value);
      while (totalBytes.get() > MAX_TOTAL_BYTES) {
        replaceSlot(evictionIndex.getAndIncrement(), null);
      }
    }
  }

  private void replaceSlot(int hash, @Nullable CodedValue value) {
    CodedValue previous = slots.getAndSet(hash & (SLOT_COUNT - 1), value);
    int addedBytes = countBytes(value) - countBytes(previous);
    if (addedBytes != 0) {
      totalBytes.addAndGet(addedBytes);
    }
  }

  private static int countBytes(@Nullable CodedValue value) {
    return value == null ? 0 : value.bytes().length;
  }
}
