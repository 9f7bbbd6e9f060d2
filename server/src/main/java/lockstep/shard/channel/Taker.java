package lockstep.shard.channel;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;

/** The channel state of one session. */
public final class Taker {
  /** Bounds the demand on a promise channel, and the copies that can be sent again. */
  static final int MAX_PROMISE_COPIES = 4096;

  record PromiseCopy(long number, ObjectName channel) {}

  final long sessionId;
  final Map<ObjectName, Subscription> subscriptions = new LinkedHashMap<>();

  /** The channels that were deleted while the session had demand, until it cancels that. */
  final Set<ObjectName> deletedChannels = new LinkedHashSet<>();

  /** The latest deliveries from promise channels, which are not held but can be lost in transit. */
  final ArrayDeque<PromiseCopy> promiseCopies = new ArrayDeque<>(0);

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
