package lockstep.checker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the history of a topic whose subscriptions have been drained. */
public final class TopicChecker {
  private static final Comparator<TopicHistory.Delivery> BY_VALUE_ID =
      Comparator.comparingLong(delivery -> delivery.valueId);

  private TopicChecker() {}

  public static void checkHistory(TopicHistory history) {
    checkHistory(history, false);
  }

  /** With {@code allowsGaps}, a subscription may lack values without the report of a gap. */
  public static void checkHistory(TopicHistory history, boolean allowsGaps) {
    Map<Integer, List<Long>> longestOrders = new HashMap<>();
    for (TopicHistory.Subscription subscription : history.subscriptions) {
      Map<Long, List<TopicHistory.Delivery>> deliveriesByValue = new LinkedHashMap<>();
      for (TopicHistory.Delivery delivery : subscription.deliveries) {
        deliveriesByValue
            .computeIfAbsent(delivery.value, unused -> new ArrayList<>())
            .add(delivery);
      }
      checkContent(history, subscription, deliveriesByValue);
      boolean mayHaveGaps = allowsGaps || subscription.missedCount > 0;
      if (!mayHaveGaps) {
        checkCompleteness(history, subscription, deliveriesByValue);
      }
      if (!subscription.isRewound) {
        deliveriesByValue.values().forEach(deliveries -> checkOnce(subscription, deliveries));
      }
      checkKeys(history, subscription, deliveriesByValue, longestOrders, mayHaveGaps);
    }
  }

  /**
   * Checks the size of the gap of a subscription that has taken nothing, against the values that
   * {@code reader} got from the earliest one on. It reported {@code earlierMissedCount} before the
   * start of that reader, and {@code laterMissedCount} after its end.
   */
  public static void checkGap(
      TopicHistory history,
      TopicHistory.Subscription reader,
      long earlierMissedCount,
      long laterMissedCount) {
    long readCount = reader.deliveries.stream().map(delivery -> delivery.value).distinct().count();
    Collection<TopicHistory.Put> puts = history.puts.values();
    long minCount = puts.stream().filter(put -> put.commitTime != TopicHistory.NEVER).count();
    long maxCount = puts.stream().filter(put -> !put.isNotApplied).count();
    if (earlierMissedCount + readCount > maxCount || laterMissedCount + readCount < minCount) {
      throw createViolation(
          reader,
          "got %d of %d to %d values, but the gap before them had %d to %d"
              .formatted(readCount, minCount, maxCount, earlierMissedCount, laterMissedCount));
    }
  }

  /** It gets no value outside its range. */
  private static void checkContent(
      TopicHistory history,
      TopicHistory.Subscription subscription,
      Map<Long, List<TopicHistory.Delivery>> deliveriesByValue) {
    for (long value : deliveriesByValue.keySet()) {
      TopicHistory.Put put = history.puts.get(value);
      if (put == null
          || put.isNotApplied
          || hasArrivedBefore(history, put, subscription.excludedUntilTime)
          || put.startTime > subscription.excludedFromTime) {
        throw createViolation(subscription, "got value " + value + ", which it must not have");
      }
    }
    if (subscription.missedCount > history.puts.size()) {
      throw createViolation(
          subscription, "reported " + subscription.missedCount + " missed values");
    }
  }

  /** It gets every value of its range. */
  private static void checkCompleteness(
      TopicHistory history,
      TopicHistory.Subscription subscription,
      Map<Long, List<TopicHistory.Delivery>> deliveriesByValue) {
    for (TopicHistory.Put put : history.puts.values()) {
      if (put.commitTime < subscription.includedUntilTime
          && put.startTime > subscription.includedFromTime
          && deliveriesByValue.getOrDefault(put.value, List.of()).stream()
              .allMatch(delivery -> delivery.ackStartTime == TopicHistory.NEVER)) {
        throw createViolation(subscription, "lost " + put + " before any acknowledgement");
      }
    }
  }

  /**
   * Returns whether {@code put} is known to have reached its partition before {@code time}. That of
   * a transaction can arrive after the reply, but precedes its deliveries and the later plain puts
   * with its key.
   */
  private static boolean hasArrivedBefore(TopicHistory history, TopicHistory.Put put, long time) {
    if (put.startTime >= time) {
      return false;
    }
    return (put.clientId >= 0 && put.commitTime < time)
        || history.subscriptions.stream()
            .flatMap(subscription -> subscription.deliveries.stream())
            .anyMatch(delivery -> delivery.value == put.value && delivery.time < time)
        || history.puts.values().stream()
            .filter(later -> put.key != 0 && later.key == put.key && later.clientId >= 0)
            .anyMatch(later -> later.startTime > put.commitTime && later.commitTime < time);
  }

  private static void checkOnce(
      TopicHistory.Subscription subscription, List<TopicHistory.Delivery> deliveries) {
    TopicHistory.Delivery first = deliveries.get(0);
    if (deliveries.stream().anyMatch(delivery -> delivery.valueId != first.valueId)
        || deliveries.stream().filter(any -> any.ackCommitTime != TopicHistory.NEVER).count() > 1) {
      throw createViolation(subscription, "has value " + first.value + " twice");
    }
  }

  /** The values of a key come one at a time, in one order that agrees with that of the commits. */
  private static void checkKeys(
      TopicHistory history,
      TopicHistory.Subscription subscription,
      Map<Long, List<TopicHistory.Delivery>> deliveriesByValue,
      Map<Integer, List<Long>> longestOrders,
      boolean mayHaveGaps) {
    Map<Integer, List<TopicHistory.Put>> putsByKey = new TreeMap<>();
    deliveriesByValue.values().stream()
        .map(deliveries -> Collections.min(deliveries, BY_VALUE_ID))
        .sorted(BY_VALUE_ID)
        .map(delivery -> requireNonNull(history.puts.get(delivery.value)))
        .filter(put -> put.key != 0)
        .forEachOrdered(
            put -> putsByKey.computeIfAbsent(put.key, unused -> new ArrayList<>()).add(put));
    putsByKey.forEach(
        (key, puts) -> {
          checkCommitOrder(subscription, puts);
          List<Long> order = puts.stream().map(put -> put.value).toList();
          if (!mayHaveGaps || !subscription.isRewound) {
            checkPredecessors(subscription, order, deliveriesByValue);
          }
          List<Long> other = longestOrders.getOrDefault(key, List.of());
          if (!filterCommon(order, other).equals(filterCommon(other, order))) {
            throw createViolation(subscription, "has " + order + ", and another has " + other);
          }
          longestOrders.put(key, order.size() > other.size() ? order : other);
        });
  }

  /**
   * A seek can return to an earlier value of {@code order}. Any other delivery has the next one,
   * and follows the acknowledgement of its predecessor.
   */
  private static void checkPredecessors(
      TopicHistory.Subscription subscription,
      List<Long> order,
      Map<Long, List<TopicHistory.Delivery>> deliveriesByValue) {
    Map<Long, List<TopicHistory.Delivery>> deliveriesById = new TreeMap<>();
    Map<Long, Integer> indexesByValue = new HashMap<>();
    for (long value : order) {
      indexesByValue.put(value, indexesByValue.size());
      for (TopicHistory.Delivery delivery : requireNonNull(deliveriesByValue.get(value))) {
        deliveriesById.computeIfAbsent(delivery.valueId, unused -> new ArrayList<>()).add(delivery);
      }
    }
    int previousIndex = -1;
    long previousAckStartTime = Long.MIN_VALUE;
    for (List<TopicHistory.Delivery> deliveries : deliveriesById.values()) {
      TopicHistory.Delivery first = deliveries.get(0);
      int index = requireNonNull(indexesByValue.get(first.value));
      if (index > previousIndex + 1
          || (index > previousIndex && previousAckStartTime > first.time)) {
        throw createViolation(
            subscription,
            "got value " + first.value + " while its predecessor was not acknowledged");
      }
      previousIndex = index;
      previousAckStartTime =
          deliveries.stream().mapToLong(delivery -> delivery.ackStartTime).min().orElseThrow();
    }
  }

  private static List<Long> filterCommon(List<Long> values, List<Long> others) {
    return values.stream().filter(Set.copyOf(others)::contains).toList();
  }

  private static void checkCommitOrder(
      TopicHistory.Subscription subscription, List<TopicHistory.Put> puts) {
    long latestStartTime = 0;
    long latestVersion = 0;
    Map<Integer, Long> startTimesByClient = new HashMap<>();
    for (TopicHistory.Put put : puts) {
      boolean isKnown = put.commitTime != TopicHistory.NEVER;
      Long earlierStartTime =
          put.clientId < 0 || !isKnown ? null : startTimesByClient.put(put.clientId, put.startTime);
      if (put.commitTime < latestStartTime
          || (put.version != 0 && put.version <= latestVersion)
          || (earlierStartTime != null && earlierStartTime > put.startTime)) {
        throw createViolation(subscription, "has " + put + " after a later one, in " + puts);
      }
      latestStartTime = Math.max(latestStartTime, put.startTime);
      latestVersion = Math.max(latestVersion, put.version);
    }
  }

  private static ViolationException createViolation(
      TopicHistory.Subscription subscription, String problem) {
    return new ViolationException("topic", "subscription " + subscription.name + " " + problem);
  }
}
