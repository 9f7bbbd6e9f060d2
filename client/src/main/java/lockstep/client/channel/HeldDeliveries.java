package lockstep.client.channel;

import clojure.lang.Util;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.client.core.ClientMemoryBudget;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delivery that a plain value stands for. An acknowledgement or a transaction claims the
 * delivery while it runs, so that a concurrent one for an equal value gets another. Thread-safe.
 *
 * <p>A revoked delivery stays until it is acknowledged, so that the late acknowledgement is refused
 * instead of matching a redelivery. Revoked ones are dropped whenever the count has doubled or the
 * budget has filled. Their value objects then stand for a placeholder.
 */
public final class HeldDeliveries {
  private static final int MIN_PURGE_COUNT = 65_536;

  /** The delivery whose consumer handler runs on this thread. */
  static final ThreadLocal<@Nullable Delivery<?>> CURRENT = new ThreadLocal<>();

  private final Map<ObjectName, DeliveryIndex> deliveriesByChannel = new HashMap<>();
  private final RevokedValues revokedValues = new RevokedValues();
  private long placeholderCount;
  private int count;
  private int purgeCount = MIN_PURGE_COUNT;

  private final ClientMemoryBudget.Share memory;
  private long chargedBytes;
  private boolean hasRevokedValue;
  private boolean isClosed;

  HeldDeliveries(ClientMemoryBudget.Share memory) {
    this.memory = memory;
  }

  /** Returns whether this thread runs a consumer's handler, whose value could be given back. */
  public static boolean isHandlingUnsettledValue() {
    Delivery<?> delivery = CURRENT.get();
    return delivery != null && !delivery.isSettled;
  }

  /** Returns whether a consumer's handler is working on one of {@code deliveries}. */
  public static boolean includesHandledValue(List<Delivery<?>> deliveries) {
    for (int index = 0; index < deliveries.size(); index++) {
      if (deliveries.get(index).isHandled) {
        return true;
      }
    }
    return false;
  }

  private void addUsage(Delivery<?> delivery, int sign) {
    if (!isClosed) {
      long byteCount = sign * (ClientMemoryBudget.OVERHEAD_BYTES + delivery.heapBytes);
      chargedBytes += byteCount;
      memory.addUsage(byteCount);
    }
  }

  /** Stops charging the budget, which outlives the client. */
  synchronized void close() {
    isClosed = true;
    memory.addUsage(-chargedBytes);
    chargedBytes = 0;
  }

  synchronized void add(Delivery<?> delivery) {
    deliveriesByChannel
        .computeIfAbsent(delivery.getId().channel(), name -> new DeliveryIndex())
        .add(delivery);
    boolean wasFull = memory.isFull();
    addUsage(delivery, 1);
    if (++count >= purgeCount || (!wasFull && memory.isFull())) {
      deliveriesByChannel.values().stream()
          .flatMap(index -> index.deliveries.stream())
          .filter(Delivery::isRevoked)
          .toList()
          .forEach(this::markAcknowledged);
      purgeCount = Math.max(MIN_PURGE_COUNT, 2 * count);
    }
  }

  public synchronized boolean holdsAny(ObjectName channel) {
    return deliveriesByChannel.containsKey(channel);
  }

  /**
   * Claims the delivery of {@code value} itself, or else the oldest one of an equal value. The
   * caller must later call {@link #markAcknowledged} or {@link #unclaim}.
   */
  public synchronized @Nullable Delivery<?> claim(ObjectName channel, @Nullable Object value) {
    return addClaimIfPresent(find(channel, value));
  }

  /** Like {@link #claim}, but never compares values. */
  public synchronized @Nullable Delivery<?> claimIdentical(
      ObjectName channel, @Nullable Object value) {
    return addClaimIfPresent(findIdentical(channel, value));
  }

  /** Like {@link #claim}, but returns a revoked placeholder if the client holds no such value. */
  public synchronized Delivery<?> claimOrCreatePlaceholder(RemoteChannel<?> channel, Object value) {
    Delivery<?> delivery = claim(channel.getName(), value);
    return delivery != null ? delivery : createPlaceholder(channel, value);
  }

  private Delivery<?> createPlaceholder(RemoteChannel<?> channel, Object value) {
    return Delivery.createPlaceholder(channel, value, ++placeholderCount);
  }

  /** On the thread of a handler whose delivery was revoked, an equal value stands for that one. */
  private @Nullable Delivery<?> findIdentical(ObjectName channel, @Nullable Object value) {
    if (value == null) {
      return null;
    }
    Delivery<?> current = hasRevokedValue ? CURRENT.get() : null;
    if (current != null
        && current.isSettled
        && current.isRevoked()
        && current.getId().channel().equals(channel)
        && Util.equiv(current.getValue(), value)) {
      return createPlaceholder(current.getChannel(), value);
    }
    DeliveryIndex index = deliveriesByChannel.get(channel);
    Delivery<?> identical = index == null ? null : index.findIdentical(value);
    RemoteChannel<?> source = identical == null ? revokedValues.findChannel(channel, value) : null;
    return source == null ? identical : createPlaceholder(source, value);
  }

  synchronized @Nullable Delivery<?> find(ObjectName channel, @Nullable Object value) {
    Delivery<?> identical = findIdentical(channel, value);
    DeliveryIndex index = identical == null ? deliveriesByChannel.get(channel) : null;
    return index == null ? identical : index.findEqual(value);
  }

  private void addClaims(Delivery<?> delivery, int claimCount) {
    DeliveryIndex index = deliveriesByChannel.get(delivery.getId().channel());
    if (index != null && index.deliveries.contains(delivery)) {
      index.addClaims(delivery, claimCount);
    }
  }

  private @Nullable Delivery<?> addClaimIfPresent(@Nullable Delivery<?> delivery) {
    if (delivery != null) {
      addClaims(delivery, 1);
    }
    return delivery;
  }

  synchronized void addClaim(Delivery<?> delivery) {
    addClaims(delivery, 1);
  }

  /** Ends a claim that left the delivery unacknowledged, or whose outcome is unknown. */
  public synchronized void unclaim(Delivery<?> delivery) {
    addClaims(delivery, -1);
    if (delivery.isRevoked()) {
      markAcknowledged(delivery);
    }
  }

  /** Forgets {@code delivery}, which the shard no longer counts as held. Idempotent. */
  public synchronized void markAcknowledged(Delivery<?> delivery) {
    if (delivery.isRevoked()) {
      markRevoked(delivery);
    } else {
      removeDelivery(delivery);
    }
  }

  /** Forgets {@code delivery}, and keeps its value object from matching a redelivery. */
  public synchronized void markRevoked(Delivery<?> delivery) {
    if (!delivery.isPlaceholder()) {
      hasRevokedValue = true;
      revokedValues.addValue(delivery);
      removeDelivery(delivery);
    }
  }

  private void removeDelivery(Delivery<?> delivery) {
    delivery.isSettled = true;
    ObjectName channel = delivery.getId().channel();
    DeliveryIndex index = deliveriesByChannel.get(channel);
    if (index != null && index.remove(delivery)) {
      count--;
      addUsage(delivery, -1);
      if (index.deliveries.isEmpty()) {
        deliveriesByChannel.remove(channel);
      }
    }
  }
}
