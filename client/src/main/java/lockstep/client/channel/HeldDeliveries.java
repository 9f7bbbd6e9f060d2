package lockstep.client.channel;

import clojure.lang.Util;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delivery that a plain value stands for. An acknowledgement or a transaction claims the
 * delivery while it runs, so that a concurrent one for an equal value gets another. Thread-safe.
 *
 * <p>A revoked delivery stays until it is acknowledged, so that the late acknowledgement is refused
 * instead of matching a redelivery. Revoked ones are dropped whenever the count has doubled.
 */
public final class HeldDeliveries {
  private static final int MIN_PURGE_COUNT = 65_536;

  /** The delivery whose consumer handler runs on this thread. */
  static final ThreadLocal<@Nullable Delivery<?>> CURRENT = new ThreadLocal<>();

  /** Each set is in the order of arrival. */
  private final Map<ObjectName, Set<Delivery<?>>> deliveriesByChannel = new HashMap<>();

  private final IdentityHashMap<Object, ArrayDeque<Delivery<?>>> deliveriesByValue =
      new IdentityHashMap<>();

  private int count;
  private int purgeCount = MIN_PURGE_COUNT;

  HeldDeliveries() {}

  synchronized void add(Delivery<?> delivery) {
    deliveriesByChannel
        .computeIfAbsent(delivery.getId().channel(), name -> new LinkedHashSet<>())
        .add(delivery);
    deliveriesByValue
        .computeIfAbsent(delivery.getValue(), value -> new ArrayDeque<>(1))
        .add(delivery);
    if (++count >= purgeCount) {
      deliveriesByChannel.values().stream()
          .flatMap(Set::stream)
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

  synchronized @Nullable Delivery<?> find(ObjectName channel, @Nullable Object value) {
    Delivery<?> identical = findIdentical(channel, value);
    return identical != null
        ? identical
        : select(
            deliveriesByChannel.get(channel),
            delivery ->
                delivery.getId().channel().equals(channel)
                    && Util.equiv(delivery.getValue(), value));
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Delivery<?> findIdentical(ObjectName channel, @Nullable Object value) {
    return select(
        deliveriesByValue.get(value),
        delivery -> delivery.getValue() == value && delivery.getId().channel().equals(channel));
  }

  /** Prefers this thread's current delivery, then the oldest that is unclaimed, then the oldest. */
  private static @Nullable Delivery<?> select(
      @Nullable Collection<Delivery<?>> candidates, Predicate<Delivery<?>> isMatch) {
    if (candidates == null) {
      return null;
    }
    Delivery<?> current = CURRENT.get();
    if (current != null && isMatch.test(current) && candidates.contains(current)) {
      return current;
    }
    Delivery<?> oldestClaimed = null;
    for (Delivery<?> candidate : candidates) {
      if (isMatch.test(candidate)) {
        if (candidate.claimCount == 0) {
          return candidate;
        }
        oldestClaimed = oldestClaimed == null ? candidate : oldestClaimed;
      }
    }
    return oldestClaimed;
  }

  private @Nullable Delivery<?> addClaimIfPresent(@Nullable Delivery<?> delivery) {
    if (delivery != null) {
      delivery.claimCount++;
    }
    return delivery;
  }

  synchronized void addClaim(Delivery<?> delivery) {
    delivery.claimCount++;
  }

  /** Ends a claim that left the delivery unacknowledged, or whose outcome is unknown. */
  public synchronized void unclaim(Delivery<?> delivery) {
    delivery.claimCount--;
    if (delivery.isRevoked()) {
      markAcknowledged(delivery);
    }
  }

  /** Forgets {@code delivery}, which the shard no longer counts as held. Idempotent. */
  public synchronized void markAcknowledged(Delivery<?> delivery) {
    delivery.isSettled = true;
    if (remove(deliveriesByChannel, delivery.getId().channel(), delivery)) {
      remove(deliveriesByValue, delivery.getValue(), delivery);
      count--;
    }
  }

  private static <K> boolean remove(
      Map<K, ? extends Collection<Delivery<?>>> index, K key, Delivery<?> delivery) {
    Collection<Delivery<?>> deliveries = index.get(key);
    if (deliveries == null || !deliveries.remove(delivery)) {
      return false;
    }
    if (deliveries.isEmpty()) {
      index.remove(key);
    }
    return true;
  }
}
