package lockstep.value;

import clojure.lang.Named;
import clojure.lang.Var;

/**
 * An operation on a value needs an application class that is absent. On a server this ends the
 * call, and the client repeats the call with the class if it has that class.
 */
public final class MissingClassError extends NoClassDefFoundError {
  private static final long serialVersionUID = 1;

  /** Precedes the namespace in {@link #getClassName} if the missing code is a group of specs. */
  public static final String SPEC_PREFIX = ":";

  /** Precedes the name of a Var in {@link #getClassName} if its binding is missing. */
  public static final String BINDING_PREFIX = "#'";

  /** Separates a class from the name of its missing method in {@link #getClassName}. */
  public static final String METHOD_SEPARATOR = "::";

  /** The {@link #getClassName} that asks for the caller's order of protocol extensions. */
  public static final String EXTENSION_ORDER = "(extension order)";

  private final String className;

  /** {@code operation} is the subject of the message, such as "calling compareTo". */
  public MissingClassError(String className, String operation) {
    super(
        operation
            + (className.contains(METHOD_SEPARATOR) ? " needs the method " : " needs the class ")
            + className
            + ", which is absent");
    this.className = className;
  }

  private MissingClassError(Named specName) {
    super("it needs the spec " + specName + ", which is absent");
    this.className = SPEC_PREFIX + specName.getNamespace();
  }

  private MissingClassError(Var var) {
    super("a stored comparator needs the binding of " + var + ", which is absent");
    this.className = BINDING_PREFIX + var.toSymbol();
  }

  public static MissingClassError forBinding(Var var) {
    return new MissingClassError(var);
  }

  public static MissingClassError forMethod(String className, String methodName) {
    return new MissingClassError(
        className + METHOD_SEPARATOR + methodName, "a stored validator or comparator");
  }

  public static MissingClassError forSpec(Named specName) {
    return new MissingClassError(specName);
  }

  /** Returns the cause and the fix, for a call whose client cannot supply what is missing. */
  public String describeRefusal() {
    if (className.startsWith(SPEC_PREFIX)) {
      return getMessage()
          + ". A stored validator has only the specs that it was set with: name a spec of that namespace in it, and set it again.";
    }
    return getMessage()
        + " or cannot be shipped. "
        + (className.startsWith(BINDING_PREFIX)
            ? "Bind the Var to data or to a pure function."
            : "Load a version of the class whose methods are pure and whose fields can hold the stored value."
                + " If a stored validator or comparator needs it, store that again with the class loaded.");
  }

  public String getClassName() {
    return className;
  }
}
