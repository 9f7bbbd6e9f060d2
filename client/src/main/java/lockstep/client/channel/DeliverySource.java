package lockstep.client.channel;

import lockstep.client.core.ConsumerWindow;
import lockstep.client.core.WindowHandler;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/** What a consumer needs of the object that it consumes. {@code toString} names that object. */
public interface DeliverySource<T> {
  /** Returns what the taken values are charged to. */
  ClientMemoryBudget.Share getDeliveryBudget();

  /** Opens a window of the size 0. */
  ConsumerWindow openWindow(WindowHandler handler);

  /**
   * Decodes a new copy of {@code taken}, with a new lease, for a handler.
   *
   * @param failure replaces the encoded failure that is stored with the value, unless it is null
   */
  Delivery<T> createDelivery(TakeOutcome.Taken taken, byte @Nullable [] failure);

  /**
   * Returns an operation without effect that ends in {@code Result.Closed} if the source is closed.
   */
  Operation createCloseCheck();

  /** Returns an encoded {@link DeliveryFailure} of this source. */
  byte[] encodeFailure(int attemptCount, Throwable error);

  /** Returns the failure of this source that a refused move has stored with the value, or null. */
  byte @Nullable [] findStoredFailure(DeliveredValue delivered);

  /** Throws if {@code delivered} would change its meaning on {@code target}. */
  void requireMovable(DeliveredValue delivered, RemoteChannel<?> target);

  /**
   * Puts {@code delivered} on {@code target} with {@code failure}, or throws.
   *
   * @return whether it was acknowledged in the same transaction
   */
  boolean moveValue(DeliveredValue delivered, RemoteChannel<?> target, byte[] failure);
}
