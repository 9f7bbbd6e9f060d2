package lockstep.client.core;

import lockstep.client.session.FailureHandler;
import lockstep.protocol.DeliveredValue;

/**
 * Receives the events of a {@link DeliveryWindow}, on the event loop. After a failure the window
 * has the size 0, until its next {@link DeliveryWindow#setSize}.
 */
public interface WindowHandler extends FailureHandler {
  /**
   * As {@link TakeHandler#handleDelivery}. Values that were under way can exceed a reduced size.
   */
  void handleDelivery(DeliveredValue delivery, TakerEpoch epoch);

  /** As {@link TakeHandler#handleDrained}. The size is 0, until the next {@code setSize}. */
  void handleDrained();

  /**
   * The channel was drained or deleted, whatever the size. A deletion has revoked the values that
   * were delivered so far. The {@link TakerEpoch} of a subscription's value tells that by itself.
   */
  default void handleEndNotice() {}

  /** The last call, after {@link DeliveryWindow#close} or the end of the client. */
  void handleClosed();
}
