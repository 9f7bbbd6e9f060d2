package lockstep.value;

import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import java.lang.reflect.Array;
import java.util.RandomAccess;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a decoded value retains, which can be 50 times its encoded size. */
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

  MeasuringReader(byte[] bytes, HandleResolver handleResolver, CodeResolver codeResolver) {
    super(bytes, handleResolver, codeResolver);
  }

  @Override
  @Nullable Object readTagged(int tag) {
    int siblingCount = partCount;
    partCount = 0;
    Object value = super.readTagged(tag);
    boolean isShared =
        tag >= Tags.SMALL_LONG
            || tag == Tags.SHARED_OBJECT
            || value instanceof Keyword
            || value instanceof Boolean;
    heapBytes += REFERENCE_BYTES + (value == null || isShared ? 0 : estimateOwnBytes(value));
    partCount = siblingCount + 1;
    return value;
  }

  private long estimateOwnBytes(Object value) {
    if (value instanceof String text) {
      return (long) STRING_BYTES + text.length();
    } else if (value instanceof Long || value instanceof Double || value instanceof Integer) {
      return BOX_BYTES;
    } else if (value instanceof RandomAccess
        || value instanceof PersistentArrayMap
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
