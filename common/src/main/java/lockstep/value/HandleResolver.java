package lockstep.value;

import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;

/**
 * Recreates handles during decoding. A linked bundle keeps the handles that its Vars hold, so the
 * results must not depend on the current call or thread.
 */
public interface HandleResolver {
  Handle resolveHandle(ObjectKind kind, ObjectName name);

  /** Throws if the name of {@code handle} would resolve to another object. */
  default void requireResolvable(Handle handle) {}

  StoreMarker getStore();
}
