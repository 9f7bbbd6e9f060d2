package lockstep.value;

import clojure.lang.Named;

/**
 * An operation on a value needs an application class that is absent. On a server this ends the
 * call, and the client repeats the call with the class if it has that class.
 */
public final class MissingClassError extends NoClassDefFoundError {
  private static final long serialVersionUID = 1;

  /** Precedes the namespace in {@link #getClassName} if the missing code is a group of specs. */
  public static final String SPEC_PREFIX = ":";

  private final String className;

  /** {@code operation} is the subject of the message, such as "calling compareTo". */
  public MissingClassError(String className, String operation) {
    super(operation + " needs the class " + className + ", which is absent");
    this.className = className;
  }

  private MissingClassError(Named specName) {
    super("it needs the spec " + specName + ", which is absent");
    this.className = SPEC_PREFIX + specName.getNamespace();
  }

  public static MissingClassError forSpec(Named specName) {
    return new MissingClassError(specName);
  }

  public boolean isSpec() {
    return className.startsWith(SPEC_PREFIX);
  }

  public String getClassName() {
    return className;
  }
}
