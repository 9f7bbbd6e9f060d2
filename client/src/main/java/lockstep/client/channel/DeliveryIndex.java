package lockstep.client.channel;

import clojure.lang.Util;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The held deliveries of one channel, by value. Among several matches a search prefers the calling
 * thread's current delivery, then the oldest that is unclaimed, then the oldest. Not thread-safe.
 */
final class DeliveryIndex {
  /** Up to this many deliveries, comparing a value with each is cheaper than hashing them all. */
  private static final int MAX_SCANNED_COUNT = 32;

  private static final Comparator<Delivery<?>> UNCLAIMED_THEN_OLDEST =
      Comparator.<Delivery<?>>comparingInt(delivery -> delivery.claimCount == 0 ? 0 : 1)
          .thenComparingLong(delivery -> delivery.arrivalNumber);

  /** In the order of arrival. */
  final Set<Delivery<?>> deliveries = new LinkedHashSet<>(2);

  private final IdentityHashMap<Object, Set<Delivery<?>>> byIdentity = new IdentityHashMap<>(2);

  /** Present once a search has needed it. */
  private @Nullable Map<Integer, Set<Delivery<?>>> byHash;

  private long arrivalCount;

  void add(Delivery<?> delivery) {
    delivery.arrivalNumber = arrivalCount++;
    deliveries.add(delivery);
    addToGroup(byIdentity, delivery.getValue(), delivery);
    if (byHash != null) {
      addByHash(byHash, delivery);
    }
  }

  /** Returns whether {@code delivery} was present. */
  boolean remove(Delivery<?> delivery) {
    if (!deliveries.remove(delivery)) {
      return false;
    }
    removeFromGroup(byIdentity, delivery.getValue(), delivery);
    if (byHash != null) {
      removeFromGroup(byHash, delivery.valueHash, delivery);
    }
    return true;
  }

  /** Changes the claim count of a present delivery, and with it its position in its groups. */
  void addClaims(Delivery<?> delivery, int count) {
    Set<Delivery<?>> identical = byIdentity.get(delivery.getValue());
    Set<Delivery<?>> sameHash = byHash == null ? null : byHash.get(delivery.valueHash);
    boolean movesInIdentical = leaveSharedGroup(identical, delivery);
    boolean movesInSameHash = leaveSharedGroup(sameHash, delivery);
    delivery.claimCount += count;
    if (movesInIdentical && identical != null) {
      identical.add(delivery);
    }
    if (movesInSameHash && sameHash != null) {
      sameHash.add(delivery);
    }
  }

  private static boolean leaveSharedGroup(@Nullable Set<Delivery<?>> group, Delivery<?> delivery) {
    return group != null && group.size() > 1 && group.remove(delivery);
  }

  @SuppressWarnings("ReferenceEquality")
  @Nullable Delivery<?> findIdentical(@Nullable Object value) {
    return select(byIdentity.get(value), delivery -> delivery.getValue() == value);
  }

  @Nullable Delivery<?> findEqual(@Nullable Object value) {
    Predicate<Delivery<?>> isEqual = delivery -> Util.equiv(delivery.getValue(), value);
    Delivery<?> found =
        deliveries.size() > MAX_SCANNED_COUNT
            ? select(getByHash().get(Util.hasheq(value)), isEqual)
            : null;
    // A Java collection can equal a Clojure one that has another hash.
    return found != null ? found : select(deliveries, isEqual);
  }

  private Map<Integer, Set<Delivery<?>>> getByHash() {
    if (byHash == null) {
      Map<Integer, Set<Delivery<?>>> groups = new HashMap<>();
      deliveries.forEach(delivery -> addByHash(groups, delivery));
      byHash = groups;
    }
    return byHash;
  }

  private static void addByHash(Map<Integer, Set<Delivery<?>>> groups, Delivery<?> delivery) {
    delivery.valueHash = Util.hasheq(delivery.getValue());
    addToGroup(groups, delivery.valueHash, delivery);
  }

  private @Nullable Delivery<?> select(
      @Nullable Collection<Delivery<?>> candidates, Predicate<Delivery<?>> isMatch) {
    if (candidates == null) {
      return null;
    }
    Delivery<?> current = HeldDeliveries.CURRENT.get();
    if (current != null && deliveries.contains(current) && isMatch.test(current)) {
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

  private static <K> void addToGroup(Map<K, Set<Delivery<?>>> groups, K key, Delivery<?> delivery) {
    groups.computeIfAbsent(key, unused -> new TreeSet<>(UNCLAIMED_THEN_OLDEST)).add(delivery);
  }

  private static <K> void removeFromGroup(
      Map<K, Set<Delivery<?>>> groups, K key, Delivery<?> delivery) {
    Set<Delivery<?>> group = groups.get(key);
    if (group != null && group.remove(delivery) && group.isEmpty()) {
      groups.remove(key);
    }
  }
}
