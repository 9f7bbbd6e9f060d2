package lockstep.value;

import clojure.lang.Named;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * A reference to an atom, a ref or a channel. It is encoded as its kind, name and auto-ack flag.
 */
public interface Handle extends Named {
  ObjectName getObjectName();

  /** Returns the name as text. That of a subscription is {@code topic/subscription}. */
  @Override
  default String getName() {
    return getObjectName().toString();
  }

  /** Returns null, because a slash in a name has no meaning. */
  @Override
  default @Nullable String getNamespace() {
    return null;
  }

  ObjectKind getKind();

  /** Returns whether this is a channel handle that acknowledges each value as it is taken. */
  default boolean isAutoAck() {
    return false;
  }

  /** Returns a handle to the same channel for which {@link #isAutoAck} holds. */
  default Handle withAutoAck() {
    throw new MalformedDataException("only a channel has auto-ack, but the kind is " + getKind());
  }

  /** Returns what this handle delegates to, or null if it is only a name. */
  default @Nullable StoreMarker getStore() {
    return null;
  }
}
