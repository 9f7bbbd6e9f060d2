package lockstep.client.channel;

import clojure.lang.Util;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.function.DeliveredValues;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A channel value that this client holds. No other taker gets it until it is given back or this
 * client fails. Thread-safe.
 */
public final class Delivery<T> {
  private final RemoteChannel<T> channel;
  private final DeliveryId id;
  private final int deliveryCount;
  private final T value;

  /** Null for a placeholder. */
  private final @Nullable TakerEpoch epoch;

  /** The encoded {@link DeliveryFailure}, if a consumer has given up on the value. */
  volatile byte @Nullable [] failure;

  /** Whether its handler exceeded the consumer's timeout, and may no longer settle it. */
  volatile boolean isTimedOut;

  /** Whether the client has forgotten it as revoked. */
  volatile boolean isKnownRevoked;

  /** Whether its consumer has taken it back from a handler that failed. */
  volatile boolean isTakenBack;

  /** Whether an acknowledgement or a transaction with a claim on it threw an unknown outcome. */
  volatile boolean hadUnknownOutcome;

  /** Whether the shard has applied the application's ack or nack. */
  volatile boolean isSettledByCaller;

  /** Whether its handler runs in the last attempt of a consumer that has no dead-letter target. */
  volatile boolean discardsOnNack;

  /** Whether the shard has applied an ack that was sent in place of its handler's nack. */
  volatile boolean isDiscarded;

  /** Whether it was settled by its caller, or its handler has succeeded. */
  volatile boolean isFinished;

  /** Present if it {@link #hasUniqueValue}; guarded like {@link #claimCount}. */
  DeliveredValues.@Nullable Origin origin;

  /** The consumer's processor, while a handler runs on it. */
  volatile @Nullable DeliveryProcessor<?> runningProcessor;

  /** Whether its handler has returned a future, and ends with that. */
  volatile boolean isAwaitingResult;

  /** The outcome of the block that its handler has returned; guarded like {@link #claimCount}. */
  @Nullable CompletableFuture<@Nullable Object> blockOutcome;

  /** Whether no other delivery has the same value object. Set before it is published. */
  boolean hasUniqueValue;

  /** Acknowledgements and transactions in progress; guarded by {@link HeldDeliveries}. */
  int claimCount;

  /** Completes when {@link #claimCount} reaches 0; guarded like it. */
  @Nullable CompletableFuture<@Nullable Void> claimsEnd;

  /** Its position among all deliveries to the client, from 1; guarded like {@link #claimCount}. */
  long receiptNumber;

  /** Whether an unidentified caller has claimed or settled it; guarded like {@link #claimCount}. */
  boolean isGuessed;

  /**
   * Gets the outcome of its handler, if {@link GuessedDeliveries} gave that to another delivery.
   */
  @Nullable CompletableFuture<@Nullable Throwable> adoptedOutcome;

  /** The thread whose blocking take returned a scalar value; guarded like {@link #claimCount}. */
  CallerContext.@Nullable ThreadState taker;

  /** The thread that called {@code take!}, if a callback has received a shared object. */
  volatile RevokedSharedValues.@Nullable Requester requester;

  /** Whether its handler has not ended, even if timed out; guarded like {@link #claimCount}. */
  boolean isHandlerRunning;

  /** The estimated memory of the decoded value. */
  final long heapBytes;

  // Set by DeliveryIndex.
  long arrivalNumber;
  int valueHash;

  /** Whether the client has acknowledged it, given it back, or been told that it was revoked. */
  volatile boolean isSettled;

  /** Whether it belongs to a consumer. Set before it is published. */
  boolean isHandled;

  Delivery(
      RemoteChannel<T> channel,
      DeliveredValue delivered,
      @Nullable TakerEpoch epoch,
      T value,
      long heapBytes) {
    this.channel = channel;
    this.id = delivered.id();
    this.deliveryCount = delivered.deliveryCount();
    this.heapBytes = heapBytes;
    this.epoch = epoch;
    this.value = value;
    this.failure = parseFailure(delivered, channel);
  }

  static byte @Nullable [] parseFailure(DeliveredValue delivered, RemoteChannel<?> channel) {
    byte[] stored = Envelope.parse(delivered.value()).failure();
    return stored == null ? null : DeliveryFailure.expandFailure(stored, channel);
  }

  /**
   * Returns a delivery that every shard reports as revoked, to stand for a value that the client
   * does not hold. {@code number} distinguishes those of one transaction.
   */
  static <T> Delivery<T> createPlaceholder(RemoteChannel<T> channel, Object value, long number) {
    return createUnheldDelivery(channel, value, new DeliveryId(channel.getName(), -number, 1));
  }

  /** Returns a placeholder that every shard accepts, as it does a promise channel's delivery. */
  static <T> Delivery<T> createPromisePlaceholder(
      RemoteChannel<T> channel, Object value, long number) {
    return createUnheldDelivery(
        channel, value, new DeliveryId(channel.getName(), -number, DeliveryId.PROMISE_ATTEMPT));
  }

  private static <T> Delivery<T> createUnheldDelivery(
      RemoteChannel<T> channel, Object value, DeliveryId id) {
    Delivery<T> placeholder =
        new Delivery<>(
            channel, new DeliveredValue(id, 0, 1, new byte[0]), null, Handles.castValue(value), 0);
    placeholder.isSettled = true;
    return placeholder;
  }

  public boolean isPlaceholder() {
    return id.isPlaceholder();
  }

  boolean hasEqualValue(RemoteChannel<?> source, Object other) {
    return channel.hasSameName(source) && Util.equiv(value, other);
  }

  /** Returns whether the value is shared, or is a number, which loses its identity if unboxed. */
  boolean hasScalarValue() {
    return !hasUniqueValue || value instanceof Number;
  }

  public RemoteChannel<T> getChannel() {
    return channel;
  }

  public DeliveryId getId() {
    return id;
  }

  public T getValue() {
    return value;
  }

  /** Returns 1, plus the earlier deliveries of this value that failed or were given back. */
  public int getDeliveryCount() {
    return deliveryCount;
  }

  /** Returns why a consumer gave up on this value if it is a dead letter, and otherwise null. */
  public @Nullable DeliveryFailure getFailure() {
    byte[] encoded = failure;
    return encoded == null ? null : DeliveryFailure.decode(encoded, channel.channels.runtime);
  }

  /**
   * Returns whether the client has learned that it lost the value: it was considered failed, the
   * channel was deleted, or the handler has failed or timed out. Unlike {@link #isHeld}, it does
   * not ask the shard.
   */
  public boolean isRevoked() {
    return epoch == null
        || (epoch.hasEnded() && !isFinished)
        || isTimedOut
        || isKnownRevoked
        || isTakenBack;
  }

  /** Asks the shard whether this client still holds the value. */
  public boolean isHeld() {
    LocalTransaction.checkClusterAccess(channel);
    if (isSettled || isRevoked()) {
      channel.channels.getHeldDeliveries().markRevoked(this);
      return false;
    }
    try {
      Operation check = new Operation.CheckDelivery(id);
      return channel
          .channels
          .runtime
          .submit(check, null, () -> "checking " + this, result -> true)
          .await();
    } catch (LockstepException e) {
      if (e.getType() == ErrorType.DELIVERY_REVOKED || e.getType() == ErrorType.NOT_FOUND) {
        channel.channels.getHeldDeliveries().markRevoked(this);
        return false;
      }
      throw e;
    }
  }

  /**
   * Removes the value from the channel for good.
   *
   * @throws LockstepException of type {@code DELIVERY_REVOKED} if the client no longer holds it
   */
  public void ack() {
    claimAndSettle(new Operation.Ack(id)).await();
  }

  public CompletableFuture<@Nullable Void> ackAsync() {
    return claimAndSettle(new Operation.Ack(id)).toFuture();
  }

  /**
   * Returns the value to its position in the channel. Throws as {@link #ack} does. In the last
   * attempt of a consumer without a dead-letter target, every form of nack discards the value.
   */
  public void nack() {
    claimAndSettle(new Operation.Nack(id, true)).await();
  }

  /** Gives the value back. No taker gets it for at least {@code delay}, of at most 365 days. */
  public void nack(Duration delay) {
    claimAndSettle(new Operation.DelayedNack(id, delay)).await();
  }

  public CompletableFuture<@Nullable Void> nackAsync(Duration delay) {
    return claimAndSettle(new Operation.DelayedNack(id, delay)).toFuture();
  }

  public CompletableFuture<@Nullable Void> nackAsync() {
    return claimAndSettle(new Operation.Nack(id, true)).toFuture();
  }

  private PendingResult<@Nullable Void> claimAndSettle(Operation operation) {
    LocalTransaction.checkClusterAccess(channel);
    if (channel.channels.getHeldDeliveries().tryClaim(this)) {
      return settle(operation, () -> false);
    }
    PendingResult<@Nullable Void> pending = channel.channels.runtime.createPendingResult();
    pending.complete(
        () -> {
          throw new LockstepException(
              ErrorType.DELIVERY_REVOKED,
              this + " was given back, because its handler timed out; do not process it further");
        });
    return pending;
  }

  /**
   * Submits an ack or a nack of this delivery, and ends the caller's claim with its outcome.
   *
   * @param isAmbiguous whether the caller may mean another of its deliveries
   */
  PendingResult<@Nullable Void> settle(Operation operation, BooleanSupplier isAmbiguous) {
    // A caller that has guessed this delivery may hold an equal one with attempts left.
    boolean isDiscard =
        !(operation instanceof Operation.Ack)
            && discardsOnNack
            && runningProcessor != null
            && !isGuessed
            && !isAmbiguous.getAsBoolean();
    ClientRuntime runtime = channel.channels.runtime;
    PendingResult<@Nullable Void> pending = runtime.createPendingResult();
    ResultHandler handler =
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            Result answer = convertNotFound(result);
            endClaim(answer, isDiscard);
            pending.complete(() -> ignoreResult(runtime.requireSuccess(answer)));
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            RequestFailure reported = endClaimAfterFailure(failure, isDiscard);
            String subject = "settling a delivery of " + channel;
            pending.complete(
                () -> {
                  throw runtime.createException(reported, subject, Delivery::ignoreResult);
                });
          }
        };
    Operation submitted = isDiscard ? new Operation.Ack(id) : operation;
    runtime.getCore().submit(submitted, null, runtime.getTimeoutNanos(), handler);
    return pending;
  }

  /** Deleting a channel revokes its deliveries. */
  private Result convertNotFound(Result result) {
    return result instanceof Result.Failed failed && failed.kind() == FailureKind.NOT_FOUND
        ? new Result.Failed(
            FailureKind.DELIVERY_REVOKED, this + " was deleted with its channel; drop the value")
        : result;
  }

  /** Returns {@code failure}, with a resolution that completes only after the claim has ended. */
  private RequestFailure endClaimAfterFailure(RequestFailure failure, boolean isDiscard) {
    if (failure.resolution() == null) {
      endClaim(null, isDiscard);
      return failure;
    }
    HeldDeliveries.markOutcomeUnknown(this);
    return failure.mapResolution(
        resolution ->
            resolution
                .thenApply(this::convertNotFound)
                .whenComplete((result, error) -> endClaim(result, isDiscard)));
  }

  /** {@code result} is null if the shard will never answer. */
  private void endClaim(@Nullable Result result, boolean isDiscard) {
    HeldDeliveries held = channel.channels.getHeldDeliveries();
    if (result instanceof Result.Done) {
      isDiscarded = isDiscard;
      held.markAcknowledged(this);
    } else if (result instanceof Result.Failed failed
        && failed.kind() == FailureKind.DELIVERY_REVOKED) {
      held.markRevoked(this);
    }
    held.unclaim(this);
  }

  static @Nullable Void ignoreResult(Result result) {
    return null;
  }

  @Override
  public String toString() {
    return "delivery " + deliveryCount + " of value " + id.valueId() + " of " + channel;
  }
}
