package lockstep.function;

import clojure.lang.IPersistentMap;
import clojure.lang.PersistentHashMap;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One thread's caches of shipped memoized functions. A server opens the scope for each run.
 * Elsewhere the outermost invocation opens it.
 */
public final class MemoizationScope {
  private static final ThreadLocal<MemoizationScope> CURRENT =
      ThreadLocal.withInitial(MemoizationScope::new);

  private boolean isOpen;
  private @Nullable IdentityHashMap<Object, IPersistentMap> resultsByFunction;

  private MemoizationScope() {}

  public static MemoizationScope getCurrent() {
    return CURRENT.get();
  }

  public void open() {
    isOpen = true;
  }

  public void close() {
    isOpen = false;
    resultsByFunction = null;
  }

  boolean isOpen() {
    return isOpen;
  }

  IPersistentMap getResults(Object function) {
    return resultsByFunction == null
        ? PersistentHashMap.EMPTY
        : resultsByFunction.getOrDefault(function, PersistentHashMap.EMPTY);
  }

  void addResult(Object function, @Nullable Object arguments, @Nullable Object result) {
    IPersistentMap results = getResults(function).assoc(arguments, result);
    if (resultsByFunction == null) {
      resultsByFunction = new IdentityHashMap<>(4);
    }
    resultsByFunction.put(function, results);
  }
}
