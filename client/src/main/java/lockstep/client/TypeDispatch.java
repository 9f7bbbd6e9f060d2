package lockstep.client;

import clojure.java.api.Clojure;
import clojure.lang.MultiFn;
import clojure.lang.Var;
import java.util.Set;

/**
 * Recognizes the lookups of {@code :type} metadata by which Clojure selects a print method. A
 * handle's metadata is remote, and printing must neither block nor fail, so they get no metadata.
 */
final class TypeDispatch {
  /** Covers the frames from here through {@code clojure.core/meta} to its caller. */
  private static final int MAX_FRAME_COUNT = 8;

  private static final Set<String> DISPATCH_CLASS_NAMES =
      Set.of(
          ((MultiFn) getRoot("print-method")).dispatchFn.getClass().getName(),
          getRoot("type").getClass().getName());

  private TypeDispatch() {}

  /** Returns whether the current call of {@code meta} comes from a type dispatch. */
  static boolean isCaller() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .limit(MAX_FRAME_COUNT)
                    .anyMatch(frame -> DISPATCH_CLASS_NAMES.contains(frame.getClassName())));
  }

  private static Object getRoot(String name) {
    return ((Var) Clojure.var("clojure.core", name)).getRawRoot();
  }
}
