package lockstep.value;

/** A value cannot be stored or shipped. The message holds the path to it, the cause and the fix. */
public final class UnencodableValueException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_PATH_LENGTH = 2000;

  private String path = "";
  private String suffix = "";

  public UnencodableValueException(String reason) {
    super(reason);
  }

  public UnencodableValueException(String reason, Throwable cause) {
    super(reason, cause);
  }

  /** Adds {@code step} to the start of the path, and returns this exception. */
  public UnencodableValueException prependPath(String step) {
    if (!step.isEmpty() && path.length() < MAX_PATH_LENGTH) {
      path = step + " -> " + path;
    }
    return this;
  }

  /** Ends the message with {@code text} unless it has a suffix, and returns this exception. */
  public UnencodableValueException setSuffix(String text) {
    suffix = suffix.isEmpty() ? text : suffix;
    return this;
  }

  @Override
  public String getMessage() {
    return path + super.getMessage() + suffix;
  }
}
