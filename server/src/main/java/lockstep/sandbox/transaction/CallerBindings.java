package lockstep.sandbox.transaction;

import clojure.lang.Associative;
import clojure.lang.IMapEntry;
import clojure.lang.IPersistentMap;
import clojure.lang.ISeq;
import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import clojure.lang.Var;
import lockstep.function.DecodedCall;
import org.jspecify.annotations.Nullable;

/** Finds the caller's dynamic bindings that a run has changed with {@code set!}. */
final class CallerBindings {
  private CallerBindings() {}

  /**
   * Returns the new values by index in {@link DecodedCall#settableVars}, or null if there is none.
   *
   * @throws IllegalStateException as in Clojure, if the caller's thread cannot set such a binding
   */
  static @Nullable IPersistentMap findAssignments(DecodedCall call) {
    Associative bindings = call.bindings();
    IPersistentMap assignments = null;
    for (ISeq rest = RT.seq(bindings); rest != null; rest = rest.next()) {
      IMapEntry binding = (IMapEntry) rest.first();
      Var variable = (Var) binding.key();
      if (ObjectState.isSame(variable.deref(), binding.val())) {
        continue;
      }
      long index = call.settableVars().indexOf(variable);
      if (index < 0) {
        throw new IllegalStateException(
            "Can't set!: "
                + variable
                + " from non-binding thread; use a blocking call in the thread that bound it");
      }
      assignments =
          (assignments == null ? PersistentArrayMap.EMPTY : assignments)
              .assoc(index, variable.deref());
    }
    return assignments;
  }
}
