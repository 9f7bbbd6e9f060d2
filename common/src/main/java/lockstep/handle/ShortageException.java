package lockstep.handle;

/** A quota, a disk or a heap has no room for a write, which can succeed later as it is. */
public final class ShortageException extends LockstepException {
  private static final long serialVersionUID = 1;

  ShortageException(String message) {
    super(ErrorType.LIMIT_EXCEEDED, message);
  }
}
