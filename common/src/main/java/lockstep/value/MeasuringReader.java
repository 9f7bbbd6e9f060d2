package lockstep.value;

import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a decoded value retains, which can be 50 times its encoded size, and
 * describes its {@link PlainEncoding}.
 */
final class MeasuringReader extends ValueReader {
  private static final int REFERENCE_BYTES = 4;
  private static final int BOX_BYTES = 24;
  private static final int STRING_BYTES = 48;
  private static final int OBJECT_BYTES = 80;

  /** For each element of a linked, hashed or sorted collection. */
  private static final int NODE_BYTES = 40;

  /** For an exception or a pattern. */
  private static final int LARGE_OBJECT_BYTES = 2048;

  long heapBytes;

  /** The values read so far as direct parts of the current one. */
  private int partCount;

  private int maxPartCount;
  private int depth;
  private int maxDepth;
  private final List<Handle> handles = new ArrayList<>();

  MeasuringReader(byte[] bytes, HandleResolver handleResolver, CodeResolver codeResolver) {
    super(bytes, handleResolver, codeResolver);
  }

  @Override
  @Nullable Object readTagged(int tag) {
    int siblingCount = partCount;
    partCount = 0;
    maxDepth = Math.max(maxDepth, ++depth);
    Object value = super.readTagged(tag);
    depth--;
    maxPartCount = Math.max(maxPartCount, partCount);
    if (tag == Tags.HANDLE) {
      handles.add(requireType(value, Handle.class));
    }
    boolean isShared =
        tag >= Tags.SMALL_LONG
            || tag == Tags.SHARED_OBJECT
            || value instanceof Keyword
            || value instanceof Boolean;
    heapBytes += REFERENCE_BYTES + (value == null || isShared ? 0 : estimateOwnBytes(value));
    partCount = siblingCount + 1;
    return value;
  }

  /** Returns null unless the value, which was read from {@code bytes}, is plain. */
  @Nullable PlainEncoding findPlainEncoding(byte[] bytes) {
    return hasOnlyPlainValues() ? new PlainEncoding(bytes, handles, maxDepth, maxPartCount) : null;
  }

  @Override
  @Nullable Object readKeywordKey(int tag) {
    return readTagged(tag);
  }

  private long estimateOwnBytes(Object value) {
    if (value instanceof String text) {
      return (long) STRING_BYTES + text.length();
    } else if (value instanceof Long || value instanceof Double || value instanceof Integer) {
      return BOX_BYTES;
    } else if (value instanceof PersistentArrayMap
        || value instanceof RandomAccess
        || value instanceof Object[]) {
      return OBJECT_BYTES;
    } else if (value.getClass().isArray()) {
      return OBJECT_BYTES + Array.getLength(value) * (value instanceof byte[] ? 1L : Long.BYTES);
    } else if (value instanceof Throwable || value instanceof Pattern) {
      return LARGE_OBJECT_BYTES;
    }
    return OBJECT_BYTES + (long) NODE_BYTES * partCount;
  }
}
