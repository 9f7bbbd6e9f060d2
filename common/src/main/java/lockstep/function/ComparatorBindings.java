package lockstep.function;

import clojure.lang.IPersistentMap;
import clojure.lang.PersistentArrayMap;
import clojure.lang.Var;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Selects the dynamic bindings that a stored comparator keeps. A collection may have been ordered
 * outside the bindings of the call that stores it, so only its order shows which of them apply.
 */
final class ComparatorBindings {
  private ComparatorBindings() {}

  /**
   * Returns this thread's bindings of those {@code vars} without which {@code keys} do not ascend.
   */
  static IPersistentMap selectBindings(Comparator<?> comparator, Iterable<?> keys, List<Var> vars) {
    IPersistentMap bindings = PersistentArrayMap.EMPTY;
    IPersistentMap roots = PersistentArrayMap.EMPTY;
    for (Var var : vars) {
      roots = roots.assoc(var, var.getRawRoot());
    }
    if (vars.isEmpty()
        || isAscending(comparator, keys, roots)
        || !isAscending(comparator, keys, PersistentArrayMap.EMPTY)) {
      return bindings;
    }
    IPersistentMap omitted = PersistentArrayMap.EMPTY;
    for (Var var : vars) {
      IPersistentMap overrides = omitted.assoc(var, var.getRawRoot());
      if (isAscending(comparator, keys, overrides)) {
        omitted = overrides;
      } else {
        bindings = bindings.assoc(var, var.deref());
      }
    }
    return bindings;
  }

  @SuppressWarnings("unchecked")
  private static boolean isAscending(
      Comparator<?> comparator, Iterable<?> keys, IPersistentMap overrides) {
    Var.pushThreadBindings(overrides);
    try {
      Iterator<?> iterator = keys.iterator();
      Object previous = iterator.hasNext() ? iterator.next() : null;
      while (iterator.hasNext()) {
        Object key = iterator.next();
        if (((Comparator<Object>) comparator).compare(previous, key) >= 0) {
          return false;
        }
        previous = key;
      }
      return true;
    } catch (RuntimeException | AssertionError e) {
      return false;
    } finally {
      Var.popThreadBindings();
    }
  }
}
