package lockstep.sandbox.guard;

/** Keeps the operations that are allowed on atoms and refs away from Vars and namespaces. */
public final class VarGuards {
  private VarGuards() {}

  /** Only {@code with-local-vars} may make this call. Its Vars need a repeatable hash. */
  @Precheck(owners = "clojure.lang.Var", methods = "setDynamic")
  public static void recordLocalVar(Object variable) {
    if (Meter.getCurrent().isRunning()) {
      RunEnvironment.getCurrent().addLocalVar(variable);
    }
  }

  @Precheck(
      owners = {"clojure.lang.IRef", "clojure.lang.IReference"},
      methods = {"addWatch", "alterMeta", "removeWatch", "resetMeta", "setValidator"})
  public static void checkModifiedReference(Object reference) {
    String className = reference.getClass().getName();
    if ((className.equals("clojure.lang.Var") || className.equals("clojure.lang.Namespace"))
        && Meter.getCurrent().isRunning()) {
      throw Guard.refuse(
          "Changing the metadata, watches or validator of "
              + reference
              + " is refused because other calls share it. Change it in the client.");
    }
  }
}
