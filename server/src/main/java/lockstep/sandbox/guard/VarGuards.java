package lockstep.sandbox.guard;

/** Keeps the operations that are allowed on atoms and refs away from Vars and namespaces. */
public final class VarGuards {
  private VarGuards() {}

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
