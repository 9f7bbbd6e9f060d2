package lockstep.function;

import clojure.lang.IPersistentMap;
import clojure.lang.PersistentHashMap;
import clojure.lang.Var;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The dynamic Vars with which a client conveys its own state between threads. A {@code bound-fn}
 * captures their bindings, which are not shipped. Thread-safe.
 */
public final class ClientVars {
  private static final List<Var> VARS = new CopyOnWriteArrayList<>();

  private ClientVars() {}

  /** Returns a new such Var, for a static field. */
  public static Var createVar(@Nullable Object root) {
    Var var = Var.create(root).setDynamic();
    VARS.add(var);
    return var;
  }

  /** Returns {@code bindings} without these Vars; the same object if it has none of them. */
  static IPersistentMap removeBindings(PersistentHashMap bindings) {
    IPersistentMap remaining = bindings;
    for (Var var : VARS) {
      remaining = remaining.containsKey(var) ? remaining.without(var) : remaining;
    }
    return remaining;
  }
}
