package lockstep.function;

import clojure.lang.IFn;
import clojure.lang.IMapEntry;
import clojure.lang.ISeq;
import clojure.lang.RestFn;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;

/**
 * A shipped result of {@code memoize}. Its cache lasts for one {@link MemoizationScope}, so calls
 * share no state.
 */
final class MemoizedFunction extends RestFn {
  private static final long serialVersionUID = 1;
  private static final String CLOSURE_CLASS_PREFIX = "clojure.core$memoize$fn__";

  private final transient IFn function;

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
    MemoizationScope scope = MemoizationScope.getCurrent();
    if (!scope.isOpen()) {
      scope.open();
      try {
        return doInvoke(arguments);
      } finally {
        scope.close();
      }
    }
    IMapEntry entry = scope.getResults(this).entryAt(arguments);
    if (entry != null) {
      return entry.val();
    }
    Object result = function.applyTo((ISeq) arguments);
    scope.addResult(this, arguments, result);
    return result;
  }
}
