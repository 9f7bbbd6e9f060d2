package lockstep.sandbox.runtime;

import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.ObjectName;
import lockstep.value.CodedValue;
import org.jspecify.annotations.Nullable;

/**
 * The decoded values of large, busy atoms and refs. A value counts only if its bytes equal the
 * stored ones, so nothing has to invalidate it. Thread-safe.
 *
 * <p>Caching a value that is not used again costs the collector more than decoding does. So the
 * cache tracks the recently used names, and keeps a value only for those that have stayed among
 * them for several uses. See journal/state-form.md.
 */
final class DecodedValueCache {
  /** A smaller value decodes in a few microseconds. */
  static final int MIN_VALUE_BYTES = 2048;

  private static final int MIN_USE_COUNT = 4;

  /** The size of a decoded value of small, nested collections, relative to its encoding. */
  private static final int DECODED_SIZE_FACTOR = 24;

  /** Encoded bytes; a larger cache would lengthen the collector's pauses. */
  private static final long MAX_TOTAL_BYTES = 8 << 20;

  private static final class Entry {
    int useCount;
    int byteCount;
    @Nullable CodedValue value;
  }

  private final Map<ObjectName, Entry> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final MemoryAccount account;
  private final long maxTotalBytes;
  private long totalBytes;

  DecodedValueCache(MemoryAccount account) {
    this.account = account;
    maxTotalBytes =
        Math.min(MAX_TOTAL_BYTES, account.getPool().getLimitBytes() / DECODED_SIZE_FACTOR);
  }

  /** Counts a use of {@code name}, and returns its cached value if that has these {@code bytes}. */
  @Nullable CodedValue find(ObjectName name, byte[] bytes) {
    CodedValue cached = recordUse(name, bytes.length);
    return cached != null && Arrays.equals(cached.bytes(), bytes) ? cached : null;
  }

  /** Returns the cached value of {@code name}, which may not be the stored one. */
  synchronized @Nullable CodedValue findLatest(ObjectName name) {
    Entry entry = entries.get(name);
    return entry == null ? null : entry.value;
  }

  private synchronized @Nullable CodedValue recordUse(ObjectName name, int byteCount) {
    Entry entry = entries.computeIfAbsent(name, unused -> new Entry());
    entry.useCount = Math.min(entry.useCount + 1, MIN_USE_COUNT);
    if (entry.byteCount != byteCount) {
      replaceValue(entry, null, byteCount);
    }
    return entry.value;
  }

  /** Keeps {@code value} if it qualifies. */
  void offer(ObjectName name, CodedValue value) {
    if (value.isPlain() && value.bytes().length >= MIN_VALUE_BYTES) {
      synchronized (this) {
        Entry entry = entries.get(name);
        if (entry != null && entry.useCount == MIN_USE_COUNT) {
          replaceValue(entry, value, value.bytes().length);
        }
      }
    }
  }

  private void replaceValue(Entry entry, @Nullable CodedValue value, int byteCount) {
    totalBytes += byteCount - entry.byteCount;
    entry.value = value;
    entry.byteCount = byteCount;
    for (Iterator<Entry> oldest = entries.values().iterator(); totalBytes > maxTotalBytes; ) {
      totalBytes -= oldest.next().byteCount;
      oldest.remove();
    }
    account.setBytes(DECODED_SIZE_FACTOR * totalBytes);
  }
}
