package lockstep.client.runtime;

import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;

/** A fail-fast operation had no effect, because it needs a shard that has no leader. */
public final class ShardUnreachableException extends LockstepException {
  private static final long serialVersionUID = 1;

  ShardUnreachableException(String message) {
    super(ErrorType.UNAVAILABLE, message);
  }
}
