package lockstep.function.verifier;

/** Shipped code uses something that the allowlist refuses, or is malformed. */
public final class VerificationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /**
   * Creates an exception whose message names the path, the cause and the fix.
   *
   * @param path the functions through which the call reaches the cause; may be empty
   */
  public VerificationException(String path, String refusal) {
    super(path.isEmpty() ? refusal : refusal + " Reached through: " + path);
  }
}
