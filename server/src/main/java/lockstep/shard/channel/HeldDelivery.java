package lockstep.shard.channel;

import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Operation;

/** A value that was handed to a taker and is not acknowledged yet. */
final class HeldDelivery {
  /** The {@link #holderId} of a delivery whose taker expired while it was locked. */
  static final long NO_HOLDER = 0;

  final DeliveredValue delivery;

  /** These three repeat {@link #delivery}, which is rarely in the CPU cache. */
  final long valueId;

  final int attempt;
  final int valueBytes;

  /** The taker's delivery number, or 0 if the value was the result of a poll. */
  final long number;

  /** The session of the taker. */
  long holderId = NO_HOLDER;

  /** The taker's window that regains a unit when this delivery ends. */
  int windowId = Operation.SetWindow.NO_WINDOW;

  /** Whether a coordinator was told that the delivery is valid, and may have acknowledged it. */
  boolean isLocked;

  /** Whether a handler may have run on it, so that a failure of its taker counts as an attempt. */
  boolean isAttemptStarted;

  HeldDelivery(DeliveredValue delivery, long number) {
    this.delivery = delivery;
    valueId = delivery.id().valueId();
    attempt = delivery.id().attempt();
    valueBytes = delivery.value().length;
    this.number = number;
  }

  boolean hasHolder() {
    return holderId != NO_HOLDER;
  }

  boolean isHeldBy(long sessionId) {
    return holderId == sessionId;
  }
}
