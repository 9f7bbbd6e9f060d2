package lockstep.protocol;

/**
 * One hand-over of a channel value to a taker.
 *
 * @param valueId increases in put order, and is never reused on the channel's shard
 * @param attempt increases each time the value is matched to a taker, from 1. It is 0 for the
 *     copies that a promise channel hands out, which are not held.
 */
public record DeliveryId(ObjectName channel, long valueId, int attempt) {}
