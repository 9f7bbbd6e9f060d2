package lockstep.value;

/** A value exceeds the limit on encoded size or nesting depth. */
public final class ValueLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ValueLimitException(String message) {
    super(message);
  }
}
