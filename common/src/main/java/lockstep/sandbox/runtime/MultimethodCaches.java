package lockstep.sandbox.runtime;

import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import clojure.lang.MultiFn;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import clojure.lang.Symbol;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the cache of each multimethod, which outlives the calls and counts against no pool.
 *
 * <p>Only small scalars and short vectors of them are cached. Other dispatch values cost more
 * steps.
 */
public final class MultimethodCaches {
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final int MAX_ELEMENT_COUNT = 4;
  private static final int MAX_TEXT_LENGTH = 128;

  private MultimethodCaches() {}

  /**
   * Replaces the {@code assoc} with which {@code MultiFn} adds to its cache. The cache must hold
   * the method table, because only that makes an exact match win.
   */
  public static IPersistentMap assoc(
      IPersistentMap cache, @Nullable Object dispatchValue, Object method, MultiFn multimethod) {
    boolean isSmall =
        (dispatchValue instanceof PersistentVector vector && vector.meta() == null)
            ? vector.count() <= MAX_ELEMENT_COUNT && hasOnlySmallScalars(vector.toArray())
            : hasOnlySmallScalars(dispatchValue);
    if (!isSmall) {
      return cache;
    }
    IPersistentMap methodTable = multimethod.getMethodTable();
    return (cache.count() - methodTable.count() < MAX_ENTRY_COUNT ? cache : methodTable)
        .assoc(dispatchValue, method);
  }

  private static boolean hasOnlySmallScalars(@Nullable Object... values) {
    for (Object value : values) {
      boolean isSmall =
          (value instanceof String || value instanceof Keyword || value instanceof Symbol)
              ? value.toString().length() <= MAX_TEXT_LENGTH && RT.meta(value) == null
              : value == null
                  || value instanceof Class<?>
                  || value instanceof Enum<?>
                  || value instanceof Boolean
                  || value instanceof Character
                  || value instanceof Double
                  || value instanceof UUID
                  || value instanceof Byte
                  || value instanceof Short
                  || value instanceof Long
                  || value instanceof Integer;
      if (!isSmall) {
        return false;
      }
    }
    return true;
  }
}
