package lockstep.client;

import clojure.lang.Util;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import lockstep.client.channel.CallerContext;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.HeldDeliveries;
import lockstep.client.channel.RemoteChannel;
import lockstep.function.CapturedCall;
import lockstep.handle.LockstepException;
import lockstep.handle.Procedure;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries that one transaction may acknowledge or check. One thread at a time uses it.
 *
 * <p>A delivery is found from an {@code ack!} that the macro saw, else from a delivered object that
 * the body captures together with its channel. If the body uses any other value, the run has no
 * effect and reports the value, and the transaction is submitted again with that value's delivery.
 */
final class TransactionClaims {
  /** Beyond this many, a captured delivery is claimed only if the body does use it. */
  private static final int MAX_CAPTURED_DELIVERY_COUNT = 256;

  /** The predicted values, for the arguments of {@link Procedure#DOSYNC}. */
  final List<Object> predictedValues = new ArrayList<>(1);

  /** The values of the other deliveries, as {@link Procedure#RESUBMIT} has them. */
  final List<Object> furtherValues = new ArrayList<>();

  private final HeldDeliveries heldDeliveries;
  private final long startCount;
  private final CallerContext caller = CallerContext.captureContext();
  private final List<Delivery<?>> deliveries = new ArrayList<>(1);
  private final Set<Delivery<?>> claimedDeliveries = new HashSet<>(2);

  /** What is submitted in place of each claimed delivery that is known not to be held. */
  private final Map<Delivery<?>, Delivery<?>> placeholders = new HashMap<>(0);

  TransactionClaims(HeldDeliveries heldDeliveries) {
    this.heldDeliveries = heldDeliveries;
    startCount = heldDeliveries.getReceivedCount();
  }

  List<DeliveryId> listDeliveryIds() {
    List<DeliveryId> ids = new ArrayList<>(deliveries.size());
    deliveries.forEach(delivery -> ids.add(placeholders.getOrDefault(delivery, delivery).getId()));
    return ids;
  }

  boolean isEmpty() {
    return deliveries.isEmpty();
  }

  /** Returns whether a consumer's handler is working on one of the deliveries. */
  boolean includesHandledValue() {
    return HeldDeliveries.includesHandledValue(deliveries);
  }

  /** Returns whether the client holds values of {@code channel}, and none is claimed yet. */
  boolean mayClaimLater(ObjectName channel) {
    return heldDeliveries.holdsAny(channel)
        && deliveries.stream().noneMatch(delivery -> delivery.getId().channel().equals(channel));
  }

  /** Claims a delivery for each channel and value in {@code pairs}. */
  void claimPredictedValues(List<?> pairs) {
    for (int index = 0; index + 1 < pairs.size(); index += 2) {
      Object value = pairs.get(index + 1);
      try {
        // Branches of a body may each acknowledge the same value.
        if (pairs.get(index) instanceof RemoteChannel<?> channel
            && value != null
            && !isPredicted(channel.getName(), value)
            && claimUnlessFinished(channel, value)) {
          predictedValues.add(value);
        }
      } catch (LockstepException expected) {
        // The claim is refused again if the body gets this far.
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isPredicted(ObjectName channel, Object value) {
    for (int index = 0; index < predictedValues.size(); index++) {
      if (predictedValues.get(index) == value
          && deliveries.get(index).getId().channel().equals(channel)) {
        return true;
      }
    }
    return false;
  }

  /** Claims the deliveries whose value objects and channels {@code call} captures. */
  void claimCapturedValues(CapturedCall call) {
    List<Object> values = call.markedValues();
    for (int index = 0; index < Math.min(values.size(), MAX_CAPTURED_DELIVERY_COUNT); index++) {
      Object value = values.get(index);
      ObjectName source = heldDeliveries.findSourceChannel(value);
      RemoteChannel<?> channel =
          source == null || isPredicted(source, value) ? null : findChannel(call, source);
      if (channel != null && claimUnlessFinished(channel, value)) {
        furtherValues.add((long) index);
      }
    }
  }

  private static @Nullable RemoteChannel<?> findChannel(CapturedCall call, ObjectName name) {
    for (Handle handle : call.handles()) {
      if (handle instanceof RemoteChannel<?> channel && channel.getName().equals(name)) {
        return channel;
      }
    }
    return null;
  }

  /** A reported channel is a new handle, so only one that {@code call} captures knows its kind. */
  private static boolean isPromise(CapturedCall call, RemoteChannel<?> reportedChannel) {
    RemoteChannel<?> captured = findChannel(call, reportedChannel.getName());
    return captured != null && captured.isKnownPromise();
  }

  /**
   * Replaces each delivery that a run has found not to be held, with an equal one or else with a
   * placeholder. Returns whether any was replaced.
   *
   * @param revokedIndexes as in {@link lockstep.protocol.CallResult#endedDeliveries}
   */
  boolean replaceEndedDeliveries(List<Integer> revokedIndexes) {
    boolean isChanged = false;
    for (int revokedIndex : revokedIndexes) {
      Delivery<?> ended = deliveries.get(~revokedIndex);
      if (!ended.isPlaceholder() && !placeholders.containsKey(ended)) {
        isChanged = true;
        Delivery<?> replacement =
            heldDeliveries.replaceClaim(ended, caller, claimedDeliveries, startCount);
        if (replacement == null) {
          placeholders.put(
              ended, heldDeliveries.createPlaceholder(ended.getChannel(), ended.getValue()));
        } else {
          deliveries.set(~revokedIndex, replacement);
          claimedDeliveries.remove(ended);
          claimedDeliveries.add(replacement);
        }
      }
    }
    return isChanged;
  }

  /**
   * Claims the values that a run of {@code call} has reported; returns whether another run can
   * differ. A checked value that the client does not hold gets a placeholder.
   *
   * @param hasLookahead whether to assume a loop that ends at its first unmatched check, and so
   *     would need a submission for each value
   */
  boolean claimReportedValues(
      CapturedCall call,
      List<?> acknowledgements,
      List<?> checks,
      boolean hasLookahead,
      Function<Object, byte[]> encoder) {
    List<Object> uses = new ArrayList<>(acknowledgements);
    uses.addAll(checks);
    Set<List<?>> claimedUses = new HashSet<>();
    Map<List<?>, Integer> checkCounts = new HashMap<>();
    for (int offset = 0; offset < checks.size(); offset += Procedure.REPORTED_USE_LENGTH) {
      checkCounts.merge(
          checks.subList(offset, offset + Procedure.REPORTED_USE_LENGTH), 1, Integer::sum);
    }
    Set<List<?>> exhaustedUses = new HashSet<>();
    Map<List<?>, Long> remainingClaimCounts = new HashMap<>();
    boolean isComplete = true;
    for (int offset = 0; offset < uses.size(); offset += Procedure.REPORTED_USE_LENGTH) {
      List<?> use = uses.subList(offset, offset + Procedure.REPORTED_USE_LENGTH);
      boolean isCheck = offset >= acknowledgements.size();
      if (isCheck ? claimedUses.contains(use) : exhaustedUses.contains(use)) {
        continue;
      }
      RemoteChannel<?> channel = (RemoteChannel<?>) use.get(0);
      Object markedIndex = use.get(2);
      Object value =
          markedIndex instanceof Long index
              ? call.markedValues().get(index.intValue())
              : findOriginal(call, channel, use.get(1), encoder);
      if (value != null
          && claimedUses.contains(use)
          && checkCounts.containsKey(use)
          && !remainingClaimCounts.containsKey(use)
          && heldDeliveries.hasClaimedAllOwnDeliveries(channel, value, caller, claimedDeliveries)) {
        remainingClaimCounts.put(use, countUnclaimedOccurrences(call, channel, value));
      }
      if (remainingClaimCounts.containsKey(use)
          && remainingClaimCounts.merge(use, -1L, Long::sum) < 0) {
        // The run guessed that its checks are true. The next reports what it still acknowledges.
        exhaustedUses.add(use);
        continue;
      }
      if (value != null && !isCheck && checkCounts.containsKey(use)) {
        // The check will use the delivery of this acknowledgement.
        heldDeliveries.requireUnambiguousCheck(channel, value, caller, claimedDeliveries);
      }
      boolean followsAcknowledgement =
          isCheck && markedIndex == null && hasClaimedEqualValue(channel, value);
      boolean isClaimed =
          value != null
              && (isCheck
                  ? claimCheckedValue(call, channel, value, checkCounts.getOrDefault(use, 0) > 1)
                  : claimValue(channel, value, /* isCheck= */ false));
      // A check of a promise channel's value is false, and needs the other kind of placeholder.
      if (!isClaimed
          && value != null
          && !checkCounts.containsKey(use)
          && isPromise(call, channel)) {
        isClaimed = deliveries.add(heldDeliveries.createPromisePlaceholder(channel, value));
      }
      if (!isClaimed) {
        TransactionClients.requireNoOtherHolder(call, channel);
      }
      if (value == null || !(isClaimed || (isCheck && addPlaceholder(channel, value)))) {
        isComplete = false;
        exhaustedUses.add(use);
      } else {
        claimedUses.add(use);
        furtherValues.add(markedIndex != null ? markedIndex : encoder.apply(value));
        if (followsAcknowledgement && isClaimed) {
          int checkCount = hasLookahead ? Integer.MAX_VALUE : checkCounts.getOrDefault(use, 1);
          claimEqualValues(call, channel, value, checkCount - 1, encoder);
        } else if (hasLookahead
            && !isClaimed
            && markedIndex instanceof Long index
            && checks.size() == Procedure.REPORTED_USE_LENGTH) {
          addNearbyFinishedValues(call, channel, index.intValue());
        }
      }
    }
    return isComplete || !checks.isEmpty();
  }

  private boolean hasClaimedEqualValue(RemoteChannel<?> channel, @Nullable Object value) {
    return claimedDeliveries.stream()
        .anyMatch(
            delivery ->
                delivery.getId().channel().equals(channel.getName())
                    && Util.equiv(delivery.getValue(), value));
  }

  /**
   * A further element of a batch can stand for the delivery of any taker. A caller that took none
   * has a batch if it captures {@code value} in a sequence, or if {@code isRepeated}.
   *
   * @param isRepeated whether the run has reported several checks of {@code value}
   */
  private boolean claimCheckedValue(
      CapturedCall call, RemoteChannel<?> channel, Object value, boolean isRepeated) {
    if (hasClaimedEqualValue(channel, value)
        && (countUnclaimedOccurrences(call, channel, value) > 0
            || ((isRepeated
                    || call.payloadObjects().stream()
                        .anyMatch(other -> Util.identical(other, value)))
                && heldDeliveries.hasOnlyGuessed(channel, value, caller, claimedDeliveries)))) {
      heldDeliveries.requireUnambiguousCheck(channel, value, caller, claimedDeliveries);
      return claimValue(channel, value, /* isCheck= */ false);
    }
    return claimUnlessFinished(channel, value);
  }

  /** Claims up to {@code maxCount} deliveries for further checks of {@code value}. */
  private void claimEqualValues(
      CapturedCall call,
      RemoteChannel<?> channel,
      Object value,
      int maxCount,
      Function<Object, byte[]> encoder) {
    for (int count = 0;
        count < Math.min(maxCount, MAX_CAPTURED_DELIVERY_COUNT)
            && claimCheckedValue(call, channel, value, /* isRepeated= */ true);
        count++) {
      furtherValues.add(encoder.apply(value));
    }
  }

  /** Adds placeholders for the finished objects on both sides of the one at {@code markedIndex}. */
  private void addNearbyFinishedValues(
      CapturedCall call, RemoteChannel<?> channel, int markedIndex) {
    List<Object> values = call.markedValues();
    int endIndex = Math.min(values.size(), markedIndex + MAX_CAPTURED_DELIVERY_COUNT);
    for (int index = Math.max(0, markedIndex - MAX_CAPTURED_DELIVERY_COUNT);
        index < endIndex;
        index++) {
      Object value = values.get(index);
      if (channel.getName().equals(heldDeliveries.findSourceChannel(value))
          && heldDeliveries.isFinished(channel, value, caller)
          && !hasIdenticalValue(value)) {
        addPlaceholder(channel, value);
        furtherValues.add((long) index);
      }
    }
  }

  private boolean hasIdenticalValue(Object value) {
    return deliveries.stream().anyMatch(claimed -> Util.identical(claimed.getValue(), value));
  }

  /**
   * Returns how often {@code call} captures the shared object {@code value} in a sequence, less its
   * claims. A batch has one occurrence for each delivery, also for those that other takers passed
   * on.
   */
  private long countUnclaimedOccurrences(
      CapturedCall call, RemoteChannel<?> channel, Object value) {
    return call.payloadObjects().stream().filter(other -> Util.identical(other, value)).count()
        - deliveries.stream()
            .filter(delivery -> delivery.getId().channel().equals(channel.getName()))
            .filter(delivery -> Util.identical(delivery.getValue(), value))
            .count();
  }

  /**
   * Returns an unclaimed delivered object of {@code call} that equals {@code copy}, or else that.
   */
  private @Nullable Object findOriginal(
      CapturedCall call,
      RemoteChannel<?> channel,
      @Nullable Object copy,
      Function<Object, byte[]> encoder) {
    // A copy of a value that holds an array or NaN is not equal to it.
    return copy == null
        ? null
        : Stream.concat(
                call.markedValues().stream().filter(value -> Util.equiv(value, copy)),
                call.bundledDeliveredValues().stream()
                    .filter(
                        value ->
                            Util.equiv(value, copy)
                                || Arrays.equals(encoder.apply(value), encoder.apply(copy))))
            .filter(value -> channel.getName().equals(heldDeliveries.findSourceChannel(value)))
            .filter(value -> !hasIdenticalValue(value))
            .findFirst()
            .orElse(copy);
  }

  /** Only an acknowledgement can use a value that was already settled for an equal one. */
  private boolean claimUnlessFinished(RemoteChannel<?> channel, Object value) {
    return !heldDeliveries.isFinished(channel, value, caller)
        && claimValue(channel, value, /* isCheck= */ true);
  }

  private boolean claimValue(RemoteChannel<?> channel, Object value, boolean isCheck) {
    Delivery<?> delivery = heldDeliveries.claim(channel, value, caller, claimedDeliveries, isCheck);
    if (delivery != null) {
      deliveries.add(delivery);
      claimedDeliveries.add(delivery);
    }
    return delivery != null;
  }

  private boolean addPlaceholder(RemoteChannel<?> channel, Object value) {
    return deliveries.add(heldDeliveries.createPlaceholder(channel, value));
  }

  void markOutcomeUnknown() {
    deliveries.forEach(HeldDeliveries::markOutcomeUnknown);
  }

  /**
   * Ends all claims.
   *
   * @param endedIndexes as {@link lockstep.protocol.CallResult#endedDeliveries}
   */
  void releaseDeliveries(@Nullable List<Integer> endedIndexes) {
    if (endedIndexes == null) {
      deliveries.forEach(heldDeliveries::markAcknowledged);
    } else {
      for (int index : endedIndexes) {
        if (index < 0) {
          heldDeliveries.markRevoked(deliveries.get(~index));
        } else {
          heldDeliveries.markAcknowledged(deliveries.get(index));
        }
      }
    }
    deliveries.forEach(heldDeliveries::unclaim);
    deliveries.clear();
  }
}
