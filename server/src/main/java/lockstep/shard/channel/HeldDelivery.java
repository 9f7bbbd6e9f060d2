package lockstep.shard.channel;

import lockstep.protocol.DeliveredValue;
import org.jspecify.annotations.Nullable;

/** A value that was handed to a taker and is not acknowledged yet. */
final class HeldDelivery {
  final DeliveredValue delivery;

  /** The taker's delivery number, or 0 if the value was the result of a poll. */
  final long number;

  /** Null if the taker expired while the delivery was locked. */
  @Nullable Subscription holder;

  /** Whether a coordinator was told that the delivery is valid, and may have acknowledged it. */
  boolean isLocked;

  HeldDelivery(DeliveredValue delivery, long number) {
    this.delivery = delivery;
    this.number = number;
  }

  long getValueId() {
    return delivery.id().valueId();
  }
}
