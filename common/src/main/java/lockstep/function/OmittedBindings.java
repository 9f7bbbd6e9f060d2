package lockstep.function;

import clojure.lang.AFn;
import clojure.lang.IFn;
import clojure.lang.IKVReduce;
import clojure.lang.IPersistentVector;
import clojure.lang.PersistentVector;
import clojure.lang.Var;
import java.util.ArrayList;
import java.util.List;
import lockstep.value.MissingClassError;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;

/**
 * The bindings of application Vars that a call omits because its own code does not read them. The
 * call lists their digests, so that a stored comparator requests only a binding that exists.
 */
final class OmittedBindings {
  private static final IFn APPLICATION_VAR_COLLECTOR =
      new AFn() {
        @Override
        public Object invoke(Object vars, Object key, Object binding) {
          Var var = (Var) key;
          return var.ns != null && !var.ns.name.getName().startsWith("clojure.")
              ? ((PersistentVector) vars).cons(var)
              : vars;
        }
      };

  private OmittedBindings() {}

  /** Returns the digests of this thread's bindings, except those of {@code includedVars}. */
  static IPersistentVector listDigests(List<Var> includedVars) {
    IPersistentVector digests = PersistentVector.EMPTY;
    List<Var> boundVars = listBoundVars();
    for (int index = 0; index < boundVars.size(); index++) {
      Var var = boundVars.get(index);
      if (var.deref() != var.getRawRoot() && !includedVars.contains(var)) {
        digests = digests.cons(computeDigest(var));
      }
    }
    return digests;
  }

  /** Returns the Vars that this thread binds, and that one of {@code requests} names. */
  static List<Var> listRequestedVars(List<RequestedClass> requests) {
    List<Var> vars = new ArrayList<>(listBoundVars());
    vars.removeIf(
        var ->
            !requests.contains(
                new RequestedClass(MissingClassError.BINDING_PREFIX + var.toSymbol())));
    return vars;
  }

  /** Returns whether the running call has or omits the binding of any application Var. */
  static boolean hasCallerBindings() {
    return !((List<?>) BuiltIns.OMITTED_BINDINGS.deref()).isEmpty() || !listBoundVars().isEmpty();
  }

  /**
   * Returns the bound Var that has the name of {@code var} in any bundle, or null if there is none.
   *
   * @throws MissingClassError if the running call omits that binding
   */
  static @Nullable Var findBoundVar(Var var) {
    for (Var bound : listBoundVars()) {
      if (bound.sym.equals(var.sym) && bound.ns.name.equals(var.ns.name)) {
        return bound;
      }
    }
    if (((List<?>) BuiltIns.OMITTED_BINDINGS.deref()).contains(computeDigest(var))) {
      throw MissingClassError.forBinding(var);
    }
    return null;
  }

  /** Returns the named Vars outside Clojure's own namespaces that this thread binds. */
  @SuppressWarnings("unchecked")
  static List<Var> listBoundVars() {
    IKVReduce bindings =
        (IKVReduce)
            Reflection.getRequiredValue(BuiltIns.FRAME_BINDINGS, Var.getThreadBindingFrame());
    return (List<Var>) bindings.kvreduce(APPLICATION_VAR_COLLECTOR, PersistentVector.EMPTY);
  }

  private static Long computeDigest(Var var) {
    return ((long) var.ns.name.hasheq() << Integer.SIZE) + var.sym.hasheq();
  }
}
