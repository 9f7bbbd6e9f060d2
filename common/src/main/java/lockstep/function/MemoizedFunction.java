package lockstep.function;

import clojure.lang.IFn;
import clojure.lang.IMapEntry;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.PersistentHashMap;
import clojure.lang.RestFn;
import java.util.Objects;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;

/**
 * A shipped result of {@code memoize}. Its cache lasts for one outermost invocation, so recursion
 * keeps its complexity while calls share no state.
 */
final class MemoizedFunction extends RestFn {
  private static final long serialVersionUID = 1;
  private static final String CLOSURE_CLASS_PREFIX = "clojure.core$memoize$fn__";

  private final transient IFn function;

  @SuppressWarnings("ThreadLocalUsage") // Each invocation removes what it sets.
  private final transient ThreadLocal<@Nullable IPersistentMap> cache = new ThreadLocal<>();

  MemoizedFunction(IFn function) {
    this.function = function;
  }

  /** Returns the function that {@code value} memoizes, or null if it is not memoized. */
  static @Nullable Object findWrappedFunction(Object value) {
    if (value instanceof MemoizedFunction memoized) {
      return memoized.function;
    }
    return value.getClass().getName().startsWith(CLOSURE_CLASS_PREFIX)
        ? Reflection.getValue(Reflection.getField(value.getClass(), "f"), value)
        : null;
  }

  @Override
  public int getRequiredArity() {
    return 0;
  }

  @Override
  protected @Nullable Object doInvoke(@Nullable Object arguments) {
    IPersistentMap results = cache.get();
    if (results == null) {
      cache.set(PersistentHashMap.EMPTY);
      try {
        return function.applyTo((ISeq) arguments);
      } finally {
        cache.remove();
      }
    }
    IMapEntry entry = results.entryAt(arguments);
    if (entry != null) {
      return entry.val();
    }
    Object result = function.applyTo((ISeq) arguments);
    // The function may have added results by recursion.
    cache.set(Objects.requireNonNull(cache.get()).assoc(arguments, result));
    return result;
  }
}
