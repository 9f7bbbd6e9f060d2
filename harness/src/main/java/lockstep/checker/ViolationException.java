package lockstep.checker;

/** A history or a replica's state contradicts a guarantee. */
public final class ViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The message starts with {@code guarantee}, such as "linearizability". */
  public ViolationException(String guarantee, String detail) {
    super(guarantee + ": " + detail);
  }
}
