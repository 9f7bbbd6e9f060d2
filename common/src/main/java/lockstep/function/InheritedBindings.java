package lockstep.function;

import clojure.lang.Associative;
import clojure.lang.RT;
import clojure.lang.Var;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The bindings of a loaded comparator: its stored ones, and otherwise those of its caller, whose
 * bundle has other Vars of the same names. Thread-safe.
 */
final class InheritedBindings {
  private record Conversion(@Nullable Object original, @Nullable Object converted) {}

  private final @Nullable Associative storedBindings;
  private final Supplier<Set<Var>> readableVars;
  private final UnaryOperator<@Nullable Object> converter;
  private final Map<Var, Conversion> latestConversions = new ConcurrentHashMap<>();

  /** Is null until a caller has a binding, because the search of a large bundle is slow. */
  private volatile @Nullable List<Var> inheritedVars;

  /** {@code converter} gives a value of the caller the classes of the comparator. */
  InheritedBindings(
      @Nullable Associative storedBindings,
      Supplier<Set<Var>> readableVars,
      UnaryOperator<@Nullable Object> converter) {
    this.storedBindings = storedBindings;
    this.readableVars = readableVars;
    this.converter = converter;
  }

  /** Returns the bindings to push for a comparison in this thread, or null if there are none. */
  @Nullable Associative resolveBindings() {
    Associative bindings = storedBindings;
    for (Var var : listInheritedVars()) {
      Var callerVar = var.getThreadBinding() == null ? OmittedBindings.findBoundVar(var) : null;
      if (callerVar != null) {
        bindings = RT.assoc(bindings, var, convertValue(var, callerVar.deref()));
      }
    }
    return bindings;
  }

  private List<Var> listInheritedVars() {
    List<Var> vars = inheritedVars;
    if (vars == null && OmittedBindings.hasCallerBindings()) {
      vars =
          readableVars.get().stream()
              .filter(
                  var ->
                      var.ns != null
                          && (storedBindings == null || !storedBindings.containsKey(var)))
              .toList();
      inheritedVars = vars;
    }
    return vars == null ? List.of() : vars;
  }

  private @Nullable Object convertValue(Var var, @Nullable Object value) {
    Conversion conversion = latestConversions.get(var);
    if (conversion == null || conversion.original() != value) {
      conversion = new Conversion(value, converter.apply(value));
      latestConversions.put(var, conversion);
    }
    return conversion.converted();
  }
}
