package lockstep.protocol;

import lockstep.wire.CodecField;
import org.jspecify.annotations.Nullable;

/**
 * One hand-over of a channel value to a taker.
 *
 * @param valueId increases in put order, and is never reused on the channel's shard
 * @param attempt increases each time the value is matched to a taker, from 1
 */
public record DeliveryId(
    @CodecField("INTERNING_CODEC") ObjectName channel, long valueId, int attempt) {
  /** The attempt of the copies that a promise channel hands out, which are not held. */
  public static final int PROMISE_ATTEMPT = 0;

  public boolean isPromised() {
    return attempt == PROMISE_ATTEMPT;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DeliveryId id
        && valueId == id.valueId
        && attempt == id.attempt
        && channel.equals(id.channel);
  }

  /** Consecutive values get adjacent buckets of a hash table, which saves cache misses. */
  @Override
  public int hashCode() {
    return channel.hashCode() + (int) valueId + attempt * 0x9E3779B9;
  }
}
