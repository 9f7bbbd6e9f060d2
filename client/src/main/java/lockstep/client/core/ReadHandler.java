package lockstep.client.core;

import lockstep.client.session.FailureHandler;
import lockstep.protocol.StoredObject;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of one read. Exactly one method is called, once, on the event loop. */
public interface ReadHandler extends FailureHandler {
  /** The shard answered; {@code object} is null if the name is absent. */
  void handleObject(@Nullable StoredObject object);
}
