package lockstep.shard.channel;

import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Operation;
import lockstep.shard.collection.IdTable;
import org.jspecify.annotations.Nullable;

/** A value that was handed to a taker and is not acknowledged yet. Its id is the value's. */
final class HeldDelivery extends IdTable.Entry {
  final DeliveredValue delivery;

  /** This and {@link #valueBytes} repeat {@link #delivery}, which is rarely in the CPU cache. */
  final int attempt;

  final int valueBytes;

  /** The taker's delivery number, or 0 if the value was the result of a poll. */
  final long number;

  /** Null if the taker expired while the delivery was locked. */
  @Nullable Subscription holder;

  /** The window that regains a unit when this delivery ends. */
  @Nullable Demand window;

  /** The index in the deliveries of {@link #holder}. */
  int holderIndex;

  /** Whether a coordinator was told that the delivery is valid, and may have acknowledged it. */
  boolean isLocked;

  /** Whether a handler may have run on it, so that a failure of its taker counts as an attempt. */
  boolean isAttemptStarted;

  HeldDelivery(DeliveredValue delivery, long number) {
    super(delivery.id().valueId());
    this.delivery = delivery;
    attempt = delivery.id().attempt();
    valueBytes = delivery.value().length;
    this.number = number;
  }

  int getWindowId() {
    return window == null ? Operation.SetWindow.NO_WINDOW : window.windowId;
  }

  boolean isHeldBy(long sessionId) {
    return holder != null && holder.taker.sessionId == sessionId;
  }
}
