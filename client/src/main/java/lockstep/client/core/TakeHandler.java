package lockstep.client.core;

import lockstep.protocol.DeliveredValue;

/**
 * Receives the outcome of one take. Exactly one {@code handle} method is called, once, on the event
 * loop.
 */
public interface TakeHandler {
  /** The client holds {@code delivery} until it submits an ack or a nack, or {@code epoch} ends. */
  void handleDelivery(DeliveredValue delivery, TakerEpoch epoch);

  /** The channel is absent, or closed with no value left for this client. */
  void handleDrained();

  /** Nothing was taken: a poll would have had to wait, or a take was cancelled. */
  void handleEmpty();

  /** Nothing was taken. The kind is never {@code OUTCOME_UNKNOWN}. */
  void handleFailure(RequestFailure failure);

  /**
   * Offers the value of a poll that has timed out. With the result false, it is given back. With
   * true, the channel's later takes and polls wait until the handler has used the value or given it
   * back, and has then run {@code onSettled}, on any thread.
   */
  default boolean tryKeepLateDelivery(
      DeliveredValue delivery, TakerEpoch epoch, Runnable onSettled) {
    return false;
  }
}
