package lockstep.client.channel;

import clojure.lang.Util;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ClientMemoryBudget;
import lockstep.function.DeliveredValues;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delivery that a plain value stands for. An acknowledgement or a transaction claims the
 * delivery until its outcome is known, so that a concurrent one for an equal value gets another.
 * Thread-safe.
 *
 * <p>A value stands for the first of these, whether that delivery is held or revoked:
 *
 * <ol>
 *   <li>the delivery of that very object;
 *   <li>an equal one that the calling handler has, or that the calling thread, go block or callback
 *       took;
 *   <li>the oldest equal one. This is a guess, which {@link GuessedDeliveries} can correct.
 * </ol>
 *
 * <p>After its own ack or nack, an object or a handler holds nothing. A further ack or nack selects
 * only an equal delivery that is not known to belong to another thread or handler.
 *
 * <p>A revoked delivery stays until a caller was refused for it, so that a late acknowledgement
 * does not match a redelivery. Revoked ones are also dropped whenever the count has doubled or the
 * budget has filled. Their value objects then stand for a placeholder.
 */
public final class HeldDeliveries {
  private static final int MIN_PURGE_COUNT = 65_536;

  /** Each weak reference lengthens a garbage collection, so a consumer keeps only this many. */
  private static final int MAX_HANDLED_ORIGIN_COUNT = 1024;

  /** The memory of the deliveries at which {@link DeletionDetector} first checks them. */
  private static final long MIN_ROUND_BYTES = 1 << 20;

  private final Object clientToken;
  private final Map<ObjectName, DeliveryIndex> deliveriesByChannel = new HashMap<>();
  private final GuessedDeliveries guessedDeliveries = new GuessedDeliveries();

  /** The revoked deliveries whose handlers are still running, and may yet acknowledge. */
  private final Set<Delivery<?>> revokedInHandlers = new LinkedHashSet<>();

  private final RevokedSharedValues revokedSharedValues = new RevokedSharedValues();

  /** The latest values of handlers that have succeeded. */
  private final ArrayDeque<DeliveredValues.Origin> handledOrigins = new ArrayDeque<>();

  private long placeholderCount;
  private volatile long receivedCount;
  private int count;
  private int purgeCount = MIN_PURGE_COUNT;

  private final ClientMemoryBudget.Share memory;
  private long chargedBytes;
  private boolean isClosed;

  private final DeletionDetector deletionDetector;
  private long nextRoundBytes = MIN_ROUND_BYTES;
  private boolean isTimerRunning;

  HeldDeliveries(Object clientToken, ClientCore core) {
    this.clientToken = clientToken;
    memory = core.getBudget().deliveries;
    deletionDetector = new DeletionDetector(core, this);
  }

  /** Returns whether this thread runs a consumer's handler, whose value could be given back. */
  public static boolean isHandlingUnsettledValue() {
    Delivery<?> delivery = CallerContext.getThreadState().handledDelivery;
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

  /** Records that the holder of a claim on {@code delivery} has stopped waiting for its outcome. */
  public static void markOutcomeUnknown(Delivery<?> delivery) {
    delivery.hadUnknownOutcome = true;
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
    delivery.receiptNumber = receivedCount + 1;
    receivedCount = delivery.receiptNumber;
    ObjectName channel = delivery.getId().channel();
    deliveriesByChannel.computeIfAbsent(channel, name -> new DeliveryIndex()).add(delivery);
    if (delivery.hasUniqueValue) {
      delivery.origin = DeliveredValues.addValue(delivery.getValue(), clientToken, channel);
    }
    boolean wasFull = memory.isFull();
    addUsage(delivery, 1);
    if (++count >= purgeCount || (!wasFull && memory.isFull())) {
      deliveriesByChannel.values().stream()
          .flatMap(index -> index.deliveries.stream())
          .filter(Delivery::isRevoked)
          .toList()
          .forEach(this::dropUnlessClaimed);
      purgeCount = Math.max(MIN_PURGE_COUNT, 2 * count);
    }
    // A consumer forgets its deliveries by itself.
    if (!delivery.isHandled && chargedBytes >= nextRoundBytes) {
      nextRoundBytes = Long.MAX_VALUE;
      deletionDetector.requestRound();
    }
    if (!delivery.isHandled && !isTimerRunning) {
      isTimerRunning = true;
      deletionDetector.startTimer();
    }
  }

  synchronized boolean shouldContinueTimer() {
    isTimerRunning = count > 0 && !isClosed;
    return isTimerRunning;
  }

  synchronized void recordRoundEnd() {
    nextRoundBytes = Math.max(MIN_ROUND_BYTES, 2 * chargedBytes);
  }

  synchronized List<ObjectName> listChannels() {
    return List.copyOf(deliveriesByChannel.keySet());
  }

  synchronized List<Delivery<?>> listDeliveries(ObjectName channel) {
    DeliveryIndex index = deliveriesByChannel.get(channel);
    return index == null ? List.of() : List.copyOf(index.deliveries);
  }

  synchronized @Nullable Delivery<?> findOldest(ObjectName channel) {
    DeliveryIndex index = deliveriesByChannel.get(channel);
    return index == null ? null : index.deliveries.iterator().next();
  }

  /**
   * Forgets a revoked {@code delivery} whose holder has not been told, and returns whether it did.
   * The outcome of a claim decides on a claimed one.
   */
  synchronized boolean dropUnlessClaimed(Delivery<?> delivery) {
    if (delivery.claimCount > 0) {
      return false;
    }
    if (delivery.taker != null && delivery.hasScalarValue() && !delivery.isSettled) {
      delivery.taker.selectedDelivery = delivery;
    }
    markRevoked(delivery);
    return true;
  }

  /** Records that a blocking take returns {@code delivery} to the calling thread. */
  <T> @Nullable Delivery<T> assignToCallingThread(@Nullable Delivery<T> delivery) {
    if (delivery != null && !delivery.isSettled) {
      CallerContext.ThreadState thread = CallerContext.getThreadState();
      Delivery<?> selected = thread.selectedDelivery;
      if (selected != null && selected.getChannel().hasSameName(delivery.getChannel())) {
        thread.selectedDelivery = null;
      }
      updateDelivery(delivery, () -> delivery.taker = thread);
    }
    return delivery;
  }

  /** As {@link #assignToCallingThread}, for the {@code value} that another thread has decoded. */
  synchronized void assignValueToCallingThread(RemoteChannel<?> channel, Object value) {
    DeliveryIndex index = deliveriesByChannel.get(channel.getName());
    Delivery<?> identical = index == null ? null : index.findIdentical(value);
    Delivery<?> delivery =
        identical != null ? identical : findEqual(channel, value, HeldDeliveries::hasNoKnownHolder);
    assignToCallingThread(delivery);
  }

  /**
   * Wraps the {@code callback} of a {@code take!}, to record the calling thread in its delivery.
   */
  public static PortCallback recordRequester(RemoteChannel<?> channel, PortCallback callback) {
    CallerContext caller = CallerContext.captureContext();
    // A callback or a go block shares its thread with unrelated ones.
    if (!caller.takenDeliveries.isEmpty()) {
      return callback;
    }
    RevokedSharedValues.Requester requester =
        channel.channels.getHeldDeliveries().createRequester(caller);
    return new PortCallback() {
      @Override
      public void handleResult(@Nullable Object result) {
        if (result instanceof Delivery<?> delivery && !delivery.hasUniqueValue) {
          delivery.requester = requester;
        }
        callback.handleResult(result);
      }

      @Override
      public void handleError(Throwable error) {
        callback.handleError(error);
      }
    };
  }

  private synchronized RevokedSharedValues.Requester createRequester(CallerContext caller) {
    return revokedSharedValues.createRequester(caller.thread);
  }

  private static boolean hasNoKnownHolder(Delivery<?> delivery) {
    return delivery.taker == null && !delivery.isHandled;
  }

  /** Returns whether {@code value} stands for a delivery that its holder has already settled. */
  public synchronized boolean isFinished(
      RemoteChannel<?> channel, Object value, CallerContext caller) {
    DeliveredValues.Origin origin = findOrigin(value);
    if (origin != null && origin.channel.equals(channel.getName())) {
      return origin.isFinished;
    }
    Delivery<?> handled = filterEqual(caller.handledDelivery, channel, value);
    return handled != null
        && handled.isHandlerRunning
        && handled.isFinished
        && !handled.isGuessed
        && !handled.isRevoked()
        && findEqual(channel, value, other -> isAvailableTo(other, caller)) == null;
  }

  private static boolean isAvailableTo(Delivery<?> delivery, CallerContext caller) {
    return hasNoKnownHolder(delivery) || caller.thread.equals(delivery.taker);
  }

  /** Returns how many deliveries this client has received to hold. */
  public long getReceivedCount() {
    return receivedCount;
  }

  public synchronized boolean holdsAny(ObjectName channel) {
    return deliveriesByChannel.containsKey(channel);
  }

  /** Returns whether the caller is a handler of one of this client's consumers. */
  public boolean isCallerHandler() {
    Delivery<?> handled = CallerContext.captureContext().handledDelivery;
    return handled != null && handled.getChannel().channels.token.equals(clientToken);
  }

  /** Returns the channel if this very object stands for a delivery to this client. */
  public @Nullable ObjectName findSourceChannel(Object value) {
    DeliveredValues.Origin origin = findOrigin(value);
    return origin == null ? null : origin.channel;
  }

  private DeliveredValues.@Nullable Origin findOrigin(Object value) {
    DeliveredValues.Origin origin = DeliveredValues.findOrigin(value);
    return origin != null && origin.clientToken.equals(clientToken) ? origin : null;
  }

  /**
   * Claims the delivery that {@code value} stands for, other than those in {@code excluded}. The
   * caller must later call {@link #unclaim}.
   *
   * @param isCheck whether the caller may use the delivery without settling it
   * @throws LockstepException if the caller may be a holder whose delivery was revoked
   */
  public synchronized @Nullable Delivery<?> claim(
      RemoteChannel<?> channel,
      @Nullable Object value,
      CallerContext caller,
      Set<Delivery<?>> excluded,
      boolean isCheck) {
    if (value == null) {
      return null;
    }
    Predicate<Delivery<?>> isEligible = delivery -> !excluded.contains(delivery);
    boolean isFinished = isFinished(channel, value, caller);
    Delivery<?> own =
        isFinished
            ? findEqual(channel, value, isEligible.and(other -> isAvailableTo(other, caller)))
            : findOwnDelivery(channel, value, caller, isEligible);
    Delivery<?> delivery = own;
    if (own == null && !isFinished) {
      if (isCheck && excluded.stream().anyMatch(other -> other.hasEqualValue(channel, value))) {
        // A check after the acknowledgement of an equal value must not find another holder's.
        if (excluded.stream()
            .anyMatch(
                other -> caller.ownsSharedValue(other) && other.hasEqualValue(channel, value))) {
          return null;
        }
        isEligible = isEligible.and(other -> isAvailableTo(other, caller));
      }
      delivery = guessDelivery(channel, value, caller, isEligible, isCheck);
    }
    if (delivery != null) {
      addClaim(delivery);
      delivery.isGuessed |= own == null;
    }
    return delivery;
  }

  /**
   * Moves a claim from {@code ended}, which a check has found not to be held, to the equal delivery
   * that the caller would select now. Returns null, and keeps the claim, unless another call of
   * this client has settled {@code ended} although the caller may not have meant that one.
   *
   * @param startCount the {@link #getReceivedCount} at the start of the transaction
   */
  public synchronized @Nullable Delivery<?> replaceClaim(
      Delivery<?> ended, CallerContext caller, Set<Delivery<?>> excluded, long startCount) {
    // The call that settled it may still be in flight.
    if (ended.hasUniqueValue
        || !(ended.isFinished || (ended.claimCount > 1 && !ended.isRevoked()))) {
      return null;
    }
    RemoteChannel<?> channel = ended.getChannel();
    Predicate<Delivery<?>> isEligible = delivery -> !excluded.contains(delivery);
    Predicate<Delivery<?>> isEarlier = isEligible.and(other -> other.receiptNumber <= startCount);
    Delivery<?> own = findOwnDelivery(channel, ended.getValue(), caller, isEarlier);
    Predicate<Delivery<?>> isGuessable =
        isEligible.and(other -> other.getId().valueId() != ended.getId().valueId());
    Delivery<?> replacement =
        own == null && ended.isGuessed
            ? guessDelivery(channel, ended.getValue(), caller, isGuessable, /* isCheck= */ true)
            : own;
    if (replacement == null || replacement.isPlaceholder()) {
      return null;
    }
    addClaim(replacement);
    replacement.isGuessed |= own == null;
    unclaim(ended);
    return replacement;
  }

  /** Returns whether {@code value} could also stand for another delivery of {@code caller}. */
  synchronized boolean ownsOtherDelivery(
      Delivery<?> delivery, @Nullable Object value, CallerContext caller) {
    if (value == null || (delivery.hasUniqueValue && Util.identical(delivery.getValue(), value))) {
      return false;
    }
    Delivery<?> other =
        findOwnEqualDelivery(delivery.getChannel(), value, caller, own -> !own.equals(delivery));
    return other != null && !other.isPlaceholder();
  }

  /** Returns whether the equal deliveries in {@code claimed} are all guesses of a shared object. */
  public synchronized boolean hasOnlyGuessed(
      RemoteChannel<?> channel, Object value, CallerContext caller, Set<Delivery<?>> claimed) {
    return claimed.stream()
        .filter(delivery -> delivery.hasEqualValue(channel, value))
        .noneMatch(delivery -> delivery.hasUniqueValue || caller.ownsDelivery(delivery));
  }

  /** Throws as {@link #claim} does for a check, if the caller may be a revoked holder. */
  public synchronized void requireUnambiguousCheck(
      RemoteChannel<?> channel, Object value, CallerContext caller, Set<Delivery<?>> excluded) {
    Predicate<Delivery<?>> isEligible = delivery -> !excluded.contains(delivery);
    if (!isFinished(channel, value, caller)
        && findOwnDelivery(channel, value, caller, isEligible) == null) {
      guessDelivery(channel, value, caller, isEligible, /* isCheck= */ true);
    }
  }

  /**
   * Returns whether the equal deliveries in {@code claimed}, of which there must be one, are all
   * that {@code caller} took or handles, and no others.
   */
  public synchronized boolean hasClaimedAllOwnDeliveries(
      RemoteChannel<?> channel, Object value, CallerContext caller, Set<Delivery<?>> claimed) {
    Predicate<Delivery<?>> isEligible = delivery -> !claimed.contains(delivery);
    Delivery<?> own = findOwnDelivery(channel, value, caller, isEligible);
    return (own == null || own.isPlaceholder())
        && claimed.stream()
            .filter(delivery -> delivery.hasEqualValue(channel, value))
            .allMatch(delivery -> delivery.isPlaceholder() || caller.ownsDelivery(delivery))
        && findEvictedDelivery(channel, value, caller, isEligible) == null;
  }

  private @Nullable Delivery<?> findEvictedDelivery(
      RemoteChannel<?> channel,
      Object value,
      CallerContext caller,
      Predicate<Delivery<?>> isEligible) {
    return caller.hasEvictedAny()
        ? findEqual(channel, value, isEligible.and(caller::hasEvicted))
        : null;
  }

  /** Returns the delivery that {@link #claim} would select for the calling thread. */
  synchronized @Nullable Delivery<?> find(RemoteChannel<?> channel, @Nullable Object value) {
    CallerContext caller = CallerContext.captureContext();
    if (value == null || isFinished(channel, value, caller)) {
      return null;
    }
    Delivery<?> own = findOwnDelivery(channel, value, caller, any -> true);
    return own != null
        ? own
        : guessDelivery(channel, value, caller, any -> true, /* isCheck= */ false);
  }

  /** Asks the shard whether the delivery that {@code value} stands for is held. */
  boolean isHeld(RemoteChannel<?> channel, Object value) {
    CallerContext caller = CallerContext.captureContext();
    while (true) {
      Delivery<?> own;
      Delivery<?> delivery;
      synchronized (this) {
        if (isFinished(channel, value, caller)) {
          return false;
        }
        own = findOwnDelivery(channel, value, caller, any -> true);
        delivery =
            own != null
                ? own
                : guessDelivery(channel, value, caller, any -> true, /* isCheck= */ true);
      }
      if (delivery == null || delivery.isHeld()) {
        return delivery != null;
      }
      // A go block that the caller inherited from may have settled the selected one.
      synchronized (this) {
        if (own != null
            && (own.isFinished || own.claimCount > 0)
            && ownsOtherDelivery(own, value, caller)) {
          continue;
        }
      }
      // A guess may be the delivery of another caller. Only a copy is refused for a revoked one.
      if (own != null || (delivery.hasUniqueValue && !delivery.isFinished && !delivery.isHandled)) {
        return false;
      }
    }
  }

  /** Returns a revoked delivery, for a value that the client does not hold. */
  public synchronized Delivery<?> createPlaceholder(RemoteChannel<?> channel, Object value) {
    return Delivery.createPlaceholder(channel, value, ++placeholderCount);
  }

  /** Returns a delivery whose acknowledgement has no effect, for the value of a promise channel. */
  public synchronized Delivery<?> createPromisePlaceholder(RemoteChannel<?> channel, Object value) {
    return Delivery.createPromisePlaceholder(channel, value, ++placeholderCount);
  }

  private @Nullable Delivery<?> findOwnDelivery(
      RemoteChannel<?> channel,
      Object value,
      CallerContext caller,
      Predicate<Delivery<?>> isEligible) {
    DeliveryIndex index = deliveriesByChannel.get(channel.getName());
    Delivery<?> identical = index == null ? null : index.findIdentical(value);
    if (identical != null && isEligible.test(identical)) {
      return identical;
    } else if (identical == null && channel.getName().equals(findSourceChannel(value))) {
      return createPlaceholder(channel, value);
    }
    // A transaction that repeats an object stands for further takes of that object's taker.
    Delivery<?> sibling =
        index == null || identical == null || identical.taker == null
            ? null
            : index.findEqual(value, identical.taker, isEligible);
    Delivery<?> own =
        sibling != null ? sibling : findOwnEqualDelivery(channel, value, caller, isEligible);
    // A call that repeats one with an unknown outcome must get the same delivery.
    if (own == null || own.claimCount == 0 || own.isRevoked() || own.hadUnknownOutcome) {
      return own;
    }
    Delivery<?> unclaimed =
        findOwnEqualDelivery(
            channel, value, caller, isEligible.and(other -> other.claimCount == 0));
    return unclaimed != null ? unclaimed : own;
  }

  private @Nullable Delivery<?> findOwnEqualDelivery(
      RemoteChannel<?> channel,
      Object value,
      CallerContext caller,
      Predicate<Delivery<?>> isEligible) {
    DeliveryIndex index = deliveriesByChannel.get(channel.getName());
    Delivery<?> handled = filterEqual(caller.handledDelivery, channel, value);
    if (handled != null && !handled.isSettled && isEligible.test(handled)) {
      return handled;
    }
    Delivery<?> taken = index == null ? null : index.findEqual(value, caller.thread, isEligible);
    if (taken != null) {
      caller.thread.selectedDelivery = taken.hasScalarValue() ? taken : null;
      return taken;
    }
    Delivery<?> latest = handled;
    for (Delivery<?> conveyed : caller.takenDeliveries) {
      if (filterEqual(conveyed, channel, value) != null) {
        if (!conveyed.isSettled && isEligible.test(conveyed)) {
          return conveyed;
        }
        latest = latest != null ? latest : conveyed;
      }
    }
    latest = latest != null ? latest : filterEqual(caller.thread.selectedDelivery, channel, value);
    if (latest != null && latest.isRevoked()) {
      return createPlaceholder(channel, value);
    }
    return findEvictedDelivery(channel, value, caller, isEligible);
  }

  private @Nullable Delivery<?> filterEqual(
      @Nullable Delivery<?> delivery, RemoteChannel<?> channel, Object value) {
    return delivery != null
            && delivery.getChannel().channels.token.equals(clientToken)
            && delivery.hasEqualValue(channel, value)
        ? delivery
        : null;
  }

  private @Nullable Delivery<?> guessDelivery(
      RemoteChannel<?> channel,
      Object value,
      CallerContext caller,
      Predicate<Delivery<?>> isEligible,
      boolean isCheck) {
    Delivery<?> oldest = findEqual(channel, value, isEligible);
    while (oldest != null && oldest.isHandlerRunning && oldest.isRevoked()) {
      markRevoked(oldest);
      oldest = findEqual(channel, value, isEligible);
    }
    if (oldest != null
        && revokedInHandlers.stream().anyMatch(revoked -> revoked.hasEqualValue(channel, value))) {
      // "Not held" would make the rightful handler skip its work and succeed.
      throw new LockstepException(
          ErrorType.DELIVERY_REVOKED,
          "a handler whose delivery of an equal value from "
              + channel
              + " was revoked is still running, and may be the caller; pass the very object that"
              + " was taken, and for a keyword or another shared object call from the handler's"
              + " thread, a future, a go block or a bound-fn");
    } else if (oldest != null
        && isCheck
        && !oldest.hasUniqueValue
        && (revokedSharedValues.isAmbiguous(oldest, caller.thread)
            || (oldest.isRevoked()
                && findEqual(channel, value, other -> !other.isRevoked()) != null))) {
      throw new LockstepException(
          ErrorType.DELIVERY_REVOKED,
          "an earlier delivery of "
              + value
              + " from "
              + channel
              + " was revoked, and its taker may be the caller; check a keyword or another shared"
              + " object in the handler, thread, go block or callback that took it, or put it in"
              + " a map or a vector");
    }
    return oldest;
  }

  private @Nullable Delivery<?> findEqual(
      RemoteChannel<?> channel, Object value, Predicate<Delivery<?>> isEligible) {
    DeliveryIndex index = deliveriesByChannel.get(channel.getName());
    return index == null ? null : index.findEqual(value, null, isEligible);
  }

  private synchronized void updateDelivery(Delivery<?> delivery, Runnable change) {
    DeliveryIndex index =
        delivery.isSettled ? null : deliveriesByChannel.get(delivery.getId().channel());
    if (index == null) {
      change.run();
    } else {
      index.updateDelivery(delivery, change);
    }
  }

  /** Returns false, with no claim, if the handler of {@code delivery} has timed out. */
  synchronized boolean tryClaim(Delivery<?> delivery) {
    if (!delivery.isTimedOut) {
      addClaim(delivery);
    }
    return !delivery.isTimedOut;
  }

  private void addClaim(Delivery<?> delivery) {
    updateDelivery(delivery, () -> delivery.claimCount++);
  }

  /** Ends a claim, after {@link #markAcknowledged} or {@link #markRevoked} if either applies. */
  public synchronized void unclaim(Delivery<?> delivery) {
    updateDelivery(delivery, () -> delivery.claimCount--);
    if (delivery.isRevoked()) {
      markRevoked(delivery);
    }
    if (delivery.claimCount == 0) {
      delivery.isGuessed &= delivery.isSettledByCaller;
      if (delivery.claimsEnd != null) {
        delivery.claimsEnd.complete(null);
        delivery.claimsEnd = null;
      }
    }
  }

  /** Forgets {@code delivery}, which a caller has acknowledged or given back. Idempotent. */
  public synchronized void markAcknowledged(Delivery<?> delivery) {
    // A caller that was not told the outcome may repeat the acknowledgement.
    if (!delivery.isSettled
        && !delivery.isRevoked()
        && !delivery.hadUnknownOutcome
        && delivery.origin != null) {
      delivery.origin.isFinished = true;
    }
    delivery.isFinished = true;
    if (!delivery.isSettledByCaller && delivery.isGuessed && delivery.isHandled) {
      guessedDeliveries.addDelivery(delivery);
    }
    delivery.isSettledByCaller = true;
    removeDelivery(delivery);
    if (delivery.blockOutcome != null) {
      completeOnSettlement(delivery, delivery.blockOutcome);
    }
  }

  synchronized void completeOnSettlement(
      Delivery<?> delivery, CompletableFuture<@Nullable Object> blockOutcome) {
    delivery.blockOutcome = blockOutcome;
    // After a guess, the block's outcome may decide on another delivery.
    if (delivery.isFinished && delivery.isSettledByCaller && !delivery.isGuessed) {
      blockOutcome.complete(null);
    }
  }

  /** Forgets {@code delivery}, and keeps its holder from using a redelivery. Idempotent. */
  public synchronized void markRevoked(Delivery<?> delivery) {
    if (!delivery.isSettled) {
      delivery.isKnownRevoked = true;
      if (delivery.isHandlerRunning) {
        revokedInHandlers.add(delivery);
      }
      removeDelivery(delivery);
    }
    // A check also fails after an acknowledgement in flight, so the end of its claim decides.
    if (delivery.isKnownRevoked
        && delivery.claimCount == 0
        && !delivery.isFinished
        && !delivery.isHandled
        && !delivery.hasUniqueValue) {
      revokedSharedValues.addValue(delivery.getId().channel(), delivery.getValue());
    }
  }

  /** Refuses further claims. Returns a future for the end of those that have begun. */
  synchronized CompletableFuture<?> markTimedOut(Delivery<?> delivery) {
    delivery.isTimedOut = true;
    markRevoked(delivery);
    if (delivery.isGuessed && delivery.isHandlerRunning) {
      revokedInHandlers.add(delivery);
    }
    return observeClaimsEnd(delivery);
  }

  private static CompletableFuture<?> observeClaimsEnd(Delivery<?> delivery) {
    if (delivery.claimCount == 0) {
      return CompletableFuture.completedFuture(null);
    } else if (delivery.claimsEnd == null) {
      delivery.claimsEnd = new CompletableFuture<>();
    }
    return delivery.claimsEnd;
  }

  synchronized void markHandlerEnded(Delivery<?> delivery) {
    delivery.isHandlerRunning = false;
    delivery.runningProcessor = null;
    revokedInHandlers.remove(delivery);
  }

  /**
   * Takes {@code delivery} back from a handler that has failed with {@code error}, or succeeded.
   *
   * @return null if the consumer now decides, unless {@link Delivery#isSettledByCaller}; otherwise
   *     a future of the error with which to call this again. It may complete under this monitor.
   */
  synchronized @Nullable CompletableFuture<@Nullable Throwable> endAttempt(
      Delivery<?> delivery, @Nullable Throwable error) {
    if (delivery.claimCount > 0) {
      return observeClaimsEnd(delivery).thenApply(unused -> error);
    }
    CompletableFuture<@Nullable Throwable> adoptedOutcome =
        error == null && !delivery.isSettled ? guessedDeliveries.adoptOutcome(delivery) : null;
    if (adoptedOutcome == null) {
      // What a failed handler has left running must not use the redelivery.
      delivery.isTakenBack = error != null && !delivery.isSettled;
      if (!delivery.isRevoked()) {
        finishHandledDelivery(delivery);
      }
      removeDelivery(delivery);
      guessedDeliveries.recordOutcome(delivery, error, this::isEqualValueHandled);
    }
    return adoptedOutcome;
  }

  private void finishHandledDelivery(Delivery<?> delivery) {
    delivery.isFinished = true;
    if (delivery.origin != null) {
      delivery.origin.isFinished = true;
      handledOrigins.add(delivery.origin);
      if (handledOrigins.size() > MAX_HANDLED_ORIGIN_COUNT) {
        DeliveredValues.removeValue(handledOrigins.remove());
      }
    }
  }

  private boolean isEqualValueHandled(Delivery<?> delivery) {
    return findEqual(delivery.getChannel(), delivery.getValue(), other -> other.isHandled) != null;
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
