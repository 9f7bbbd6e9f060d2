package lockstep.client.channel;

import clojure.lang.Util;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The held deliveries of one channel, by value. Among equal values a search prefers the oldest that
 * is unclaimed, then the oldest. Not thread-safe.
 */
final class DeliveryIndex {
  /** Up to this many deliveries, comparing a value with each is cheaper than hashing them all. */
  private static final int MAX_SCANNED_COUNT = 32;

  private static final Comparator<Delivery<?>> UNCLAIMED_THEN_OLDEST =
      Comparator.<Delivery<?>>comparingInt(delivery -> delivery.claimCount == 0 ? 0 : 1)
          .thenComparingLong(delivery -> delivery.arrivalNumber);

  /** Selects the deliveries of one thread, or those of all if {@code taker} is null. */
  private record GroupKey(int valueHash, CallerContext.@Nullable ThreadState taker) {}

  /** In the order of arrival. */
  final Set<Delivery<?>> deliveries = new LinkedHashSet<>(2);

  private final IdentityHashMap<Object, Delivery<?>> byIdentity = new IdentityHashMap<>(2);

  /** Present once a search has needed it. */
  private @Nullable Map<GroupKey, Set<Delivery<?>>> groups;

  private long arrivalCount;

  void add(Delivery<?> delivery) {
    delivery.arrivalNumber = arrivalCount++;
    deliveries.add(delivery);
    if (delivery.hasUniqueValue) {
      byIdentity.put(delivery.getValue(), delivery);
    }
    addToGroups(delivery);
  }

  /** Returns whether {@code delivery} was present. */
  boolean remove(Delivery<?> delivery) {
    if (!deliveries.remove(delivery)) {
      return false;
    }
    byIdentity.remove(delivery.getValue());
    removeFromGroups(delivery);
    return true;
  }

  /** Runs {@code change}, which sets the claim count or the taker of a present delivery. */
  void updateDelivery(Delivery<?> delivery, Runnable change) {
    removeFromGroups(delivery);
    change.run();
    addToGroups(delivery);
  }

  @Nullable Delivery<?> findIdentical(Object value) {
    return byIdentity.get(value);
  }

  /** Searches the deliveries of {@code taker}, or all if it is null. */
  @Nullable Delivery<?> findEqual(
      Object value, CallerContext.@Nullable ThreadState taker, Predicate<Delivery<?>> isEligible) {
    Delivery<?> found =
        deliveries.size() > MAX_SCANNED_COUNT
            ? select(getGroup(new GroupKey(Util.hasheq(value), taker)), value, taker, isEligible)
            : null;
    // A Java collection can equal a Clojure one that has another hash. A search of all finds it.
    return found != null || (taker != null && deliveries.size() > MAX_SCANNED_COUNT)
        ? found
        : select(deliveries, value, taker, isEligible);
  }

  private Set<Delivery<?>> getGroup(GroupKey key) {
    Map<GroupKey, Set<Delivery<?>>> present = groups;
    if (present == null) {
      present = new HashMap<>();
      groups = present;
      deliveries.forEach(this::addToGroups);
    }
    return present.getOrDefault(key, Set.of());
  }

  private static @Nullable Delivery<?> select(
      Collection<Delivery<?>> candidates,
      Object value,
      CallerContext.@Nullable ThreadState taker,
      Predicate<Delivery<?>> isEligible) {
    Delivery<?> oldestClaimed = null;
    for (Delivery<?> candidate : candidates) {
      if ((taker == null || taker.equals(candidate.taker))
          && isEligible.test(candidate)
          && Util.equiv(candidate.getValue(), value)) {
        if (candidate.claimCount == 0) {
          return candidate;
        }
        oldestClaimed = oldestClaimed == null ? candidate : oldestClaimed;
      }
    }
    return oldestClaimed;
  }

  private static List<GroupKey> listGroupKeys(Delivery<?> delivery) {
    List<GroupKey> keys = new ArrayList<>(2);
    keys.add(new GroupKey(delivery.valueHash, null));
    if (delivery.taker != null) {
      keys.add(new GroupKey(delivery.valueHash, delivery.taker));
    }
    return keys;
  }

  private void addToGroups(Delivery<?> delivery) {
    if (groups != null) {
      delivery.valueHash = Util.hasheq(delivery.getValue());
      for (GroupKey key : listGroupKeys(delivery)) {
        groups.computeIfAbsent(key, unused -> new TreeSet<>(UNCLAIMED_THEN_OLDEST)).add(delivery);
      }
    }
  }

  private void removeFromGroups(Delivery<?> delivery) {
    if (groups != null) {
      for (GroupKey key : listGroupKeys(delivery)) {
        Set<Delivery<?>> group = groups.get(key);
        if (group != null && group.remove(delivery) && group.isEmpty()) {
          groups.remove(key);
        }
      }
    }
  }
}
