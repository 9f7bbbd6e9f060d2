package lockstep.handle;

import java.time.Duration;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/** The operations on a channel that a shipped function can name. */
public interface ChannelHandle extends Handle {
  /**
   * Finishes the delivery that {@code value} identifies: a {@link DeliveryHandle}, the very object
   * that was taken, or on the thread of a consumer's handler a value equal to that handler's.
   *
   * @throws LockstepException {@code FUNCTION_REJECTED} if {@code value} identifies no delivery,
   *     and {@code DELIVERY_REVOKED} if its delivery is no longer held
   */
  void acknowledge(@Nullable Object value);

  /**
   * Puts {@code value} when the running transaction commits, or outside a transaction at once,
   * waiting while the buffer is full. If the channel is closed, it throws {@code NOT_FOUND} inside
   * a transaction, and returns false outside one.
   */
  default boolean putInTransaction(Object value) {
    return putInTransaction(value, PutOptions.DEFAULTS);
  }

  boolean putInTransaction(Object value, PutOptions options);

  /**
   * Returns whether the client still holds the delivery that {@link #acknowledge} would finish. In
   * a transaction, true means that no other taker gets the value before the commit.
   */
  boolean isHeld(@Nullable Object value);

  /** Removes the channel with its values. A shipped function cannot do this. */
  void delete();

  /** As {@link ReferenceHandle#setTtl}. A shipped function cannot do this. */
  void setTtl(@Nullable Duration ttl);
}
