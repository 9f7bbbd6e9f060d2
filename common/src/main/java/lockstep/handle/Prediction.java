package lockstep.handle;

import clojure.lang.ArraySeq;
import clojure.lang.IFn;
import clojure.lang.IPersistentVector;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.RT;
import clojure.lang.Symbol;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction will probably use, besides the handles that its body captures. A wrong
 * prediction costs time and never changes the result.
 *
 * <p>The {@code dosync} macro evaluates parts of its body ahead with the static methods. They run
 * no application code, never throw, and return either what the body would compute or null.
 *
 * @param keys atoms and refs; other elements are ignored
 * @param putChannels the channels that the body puts on, and {@link Put}s; other elements are
 *     ignored
 */
public record Prediction(List<?> keys, List<?> putChannels) {
  public static final Prediction EMPTY = new Prediction(List.of(), List.of());

  /**
   * A put with an ordering {@code key} on a channel or a topic.
   *
   * @param isCertain false if the body may skip it. Only a put on a topic is then predicted, since
   *     that never waits for room
   */
  public record Put(@Nullable Object target, @Nullable Object key, boolean isCertain) {}

  /** Predicts {@code (get collection key)}. */
  public static @Nullable Object lookUp(@Nullable Object collection, @Nullable Object key) {
    return collection instanceof IRecord && isScalar(key)
        ? RT.get(collection, key)
        : invoke(collection, key);
  }

  /** Predicts {@code (collection key)}. */
  public static @Nullable Object invoke(@Nullable Object collection, @Nullable Object key) {
    boolean isPlainCollection =
        collection instanceof PersistentArrayMap
            || collection instanceof PersistentHashMap
            || collection instanceof IPersistentVector;
    return isPlainCollection && isScalar(key) ? RT.get(collection, key) : null;
  }

  /** Predicts {@code (nth collection index)}. */
  public static @Nullable Object getNth(@Nullable Object collection, @Nullable Object index) {
    return collection instanceof IPersistentVector ? invoke(collection, index) : null;
  }

  /** Predicts a call of {@code function}, which must terminate quickly on scalars. */
  public static @Nullable Object compute(IFn function, List<?> arguments) {
    for (Object argument : arguments) {
      if (!isScalar(argument)) {
        return null;
      }
    }
    try {
      return function.applyTo(ArraySeq.create(arguments.toArray()));
    } catch (RuntimeException e) {
      return null; // The body throws the same exception if it gets this far.
    }
  }

  /** Predicts the handle that {@code ls/atom} or, with {@code isRef}, {@code ls/ref} returns. */
  public static @Nullable Object createHandle(
      @Nullable Object client, @Nullable Object name, boolean isRef) {
    try {
      if (client instanceof Store store && name instanceof String text) {
        return isRef ? store.ref(text) : store.atom(text);
      }
      return null;
    } catch (IllegalArgumentException e) {
      return null; // As in compute.
    }
  }

  /** Returns {@code value} if it is an atom or a ref, and otherwise null. */
  public static @Nullable Object filterReference(@Nullable Object value) {
    return value instanceof ReferenceHandle<?> ? value : null;
  }

  private static boolean isScalar(@Nullable Object value) {
    return value instanceof Keyword
        || value instanceof String
        || value instanceof Long
        || value instanceof Integer
        || value instanceof UUID
        || value instanceof Symbol
        || value instanceof Character;
  }
}
