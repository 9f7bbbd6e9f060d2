package lockstep.protocol;

/**
 * A channel value that a session now holds.
 *
 * @param takerEpoch the session's taker epoch at the match; a later epoch revokes the delivery
 * @param deliveryCount 1 plus the number of earlier deliveries that were given back, or whose taker
 *     failed
 */
public record DeliveredValue(DeliveryId id, long takerEpoch, int deliveryCount, byte[] value) {}
