package lockstep.function;

import clojure.lang.IFn;
import clojure.lang.RT;
import clojure.lang.Var;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The built-in multimethods and protocols that an application can extend, and that built-in
 * functions call. A server shares them between applications, so each call brings its own table.
 */
public final class ExtensionPoints {
  public static final List<Var> MULTIMETHODS =
      List.of(BuiltIns.getCoreVar("print-method"), BuiltIns.getCoreVar("print-dup"));

  public static final List<Var> PROTOCOLS =
      List.of(
          BuiltIns.getCoreVar("Inst"),
          RT.var("clojure.core.protocols", "CollReduce"),
          RT.var("clojure.core.protocols", "IKVReduce"),
          RT.var("clojure.core.protocols", "InternalReduce"));

  private ExtensionPoints() {}

  /**
   * Returns the running call's extensions of {@code point}, or null if it has none. The map has the
   * {@linkplain #getDispatchName names} of dispatch values as keys. Each value is a function, or a
   * string that says why the function was not shipped.
   */
  public static @Nullable Map<?, ?> findExtensions(Var point) {
    return BuiltIns.EXTENSION_TABLE.deref() instanceof Var table
        ? (Map<?, ?>) RT.get(table.getRawRoot(), point.sym.getName())
        : null;
  }

  /**
   * Adds the functions of {@code storedTable} that {@code callerTable} lacks. Returns {@code
   * callerTable} itself if there are none.
   */
  @SuppressWarnings("ReferenceEquality")
  static Var mergeTables(Var callerTable, @Nullable Var storedTable) {
    Object merged = callerTable.getRawRoot();
    for (Var point : MULTIMETHODS) {
      String name = point.sym.getName();
      if (storedTable != null
          && RT.get(storedTable.getRawRoot(), name) instanceof Map<?, ?> stored) {
        for (Map.Entry<?, ?> entry : stored.entrySet()) {
          Object extensions = RT.get(merged, name);
          if (entry.getValue() instanceof IFn
              && !(RT.get(extensions, entry.getKey()) instanceof IFn)) {
            merged = RT.assoc(merged, name, RT.assoc(extensions, entry.getKey(), entry.getValue()));
          }
        }
      }
    }
    return merged == callerTable.getRawRoot() ? callerTable : Var.create(merged);
  }

  /** Names a class, a keyword or nil in the same way in every process. */
  public static String getDispatchName(@Nullable Object dispatchValue) {
    return dispatchValue instanceof Class<?> type ? type.getName() : String.valueOf(dispatchValue);
  }
}
