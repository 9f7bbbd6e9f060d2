package lockstep.client.core;

import lockstep.client.session.FailureHandler;
import lockstep.protocol.DeliveredValue;

/** Receives the outcome of one take. Exactly one method is called, once, on the event loop. */
public interface TakeHandler extends FailureHandler {
  /** The client holds {@code delivery} until it submits an ack or a nack, or {@code epoch} ends. */
  void handleDelivery(DeliveredValue delivery, TakerEpoch epoch);

  /** The channel is absent, or closed with no value left for this client. */
  void handleDrained();

  /** Nothing was taken: a poll would have had to wait, or a take was cancelled. */
  void handleEmpty();
}
