package lockstep.shard.channel;

import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;

/** Observes the channels of a shard. It must not change the state. */
public interface ChannelListener {
  ChannelListener NONE = new ChannelListener() {};

  default void onDelivered(
      long sessionId, long deliveryNumber, int windowId, DeliveredValue delivery) {}

  default void onDrained(long sessionId, ObjectName channel, long nextSequence) {}

  default void onTakerExpired(long sessionId, long takerEpoch) {}

  /** Reports that {@link DelaySchedule#needsReading} holds. */
  default void onClockNeeded() {}

  /** Reports that {@code channel} may have more or less room, or was closed or deleted. */
  default void onSettled(Channel channel) {}
}
