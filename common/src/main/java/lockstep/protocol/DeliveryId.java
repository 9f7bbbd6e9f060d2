package lockstep.protocol;

/**
 * One hand-over of a channel value to a taker.
 *
 * @param valueId increases in put order, and is never reused on the channel's shard
 * @param attempt increases each time the value is matched to a taker
 */
public record DeliveryId(ObjectName channel, long valueId, int attempt) {}
