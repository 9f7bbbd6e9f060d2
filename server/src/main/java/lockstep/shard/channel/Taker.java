package lockstep.shard.channel;

import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;

/** The channel state of one session. */
public final class Taker {
  final long sessionId;
  final Map<ObjectName, Subscription> subscriptions = new LinkedHashMap<>();

  /**
   * The channels that were deleted with demand or numbered deliveries of the session, until it
   * cancels its demand. Each maps to the session's next sequence number at the deletion.
   */
  final Map<ObjectName, Long> deletedChannels = new LinkedHashMap<>();

  long epoch = ChannelTable.FIRST_TAKER_EPOCH;
  long lastDeliveryNumber;

  /** Demand plus held deliveries. */
  int outstandingCount;

  Taker(long sessionId) {
    this.sessionId = sessionId;
  }

  public long getSessionId() {
    return sessionId;
  }

  /** Returns whether the session has demand, deliveries or reservations. */
  public boolean hasExpirableState() {
    return outstandingCount > 0
        || (!subscriptions.isEmpty()
            && subscriptions.values().stream().anyMatch(Subscription::hasExpirableState));
  }

  /** Returns the subscription to {@code channel}; the caller must add something to a new one. */
  Subscription subscribe(Channel channel) {
    Subscription subscription = subscriptions.get(channel.name);
    if (subscription == null) {
      subscription = new Subscription(this, channel);
      subscriptions.put(channel.name, subscription);
      channel.subscriptions.put(sessionId, subscription);
    }
    return subscription;
  }
}
