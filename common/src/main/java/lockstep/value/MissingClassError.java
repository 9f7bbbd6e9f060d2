package lockstep.value;

/**
 * An operation on a value needs an application class that is absent. On a server this ends the
 * call, and the client repeats the call with the class if it has that class.
 */
public final class MissingClassError extends NoClassDefFoundError {
  private static final long serialVersionUID = 1;

  private final String className;

  /** {@code operation} is the subject of the message, such as "calling compareTo". */
  public MissingClassError(String className, String operation) {
    super(operation + " needs the class " + className + ", which is absent");
    this.className = className;
  }

  public String getClassName() {
    return className;
  }
}
