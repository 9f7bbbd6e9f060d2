package lockstep.client.channel;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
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

  /** Acknowledgements and transactions in progress; guarded by {@link HeldDeliveries}. */
  int claimCount;

  /** The estimated memory of the decoded value. */
  final long heapBytes;

  // Set by DeliveryIndex.
  long arrivalNumber;
  int valueHash;

  /** Whether the client has acknowledged it, given it back, or been told that it was revoked. */
  volatile boolean isSettled;

  /** Whether it belongs to a consumer. Set before the handler gets it. */
  boolean isHandled;

  /** Whether its handler has failed on an unreachable shard. Set before the verdict. */
  boolean isPostponed;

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
    byte[] storedFailure = Envelope.parse(delivered.value()).failure();
    if (storedFailure != null) {
      failure = DeliveryFailure.expandFailure(storedFailure, channel);
    }
  }

  /**
   * Returns a delivery that every shard reports as revoked, to stand for a value that the client
   * does not hold. {@code number} distinguishes those of one transaction.
   */
  static <T> Delivery<T> createPlaceholder(RemoteChannel<T> channel, Object value, long number) {
    DeliveryId id = new DeliveryId(channel.getName(), -number, 1);
    Delivery<T> placeholder =
        new Delivery<>(
            channel, new DeliveredValue(id, 0, 1, new byte[0]), null, Handles.castValue(value), 0);
    placeholder.isSettled = true;
    return placeholder;
  }

  boolean isPlaceholder() {
    return id.valueId() < 0;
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
   * Returns whether the client has learned that it was considered failed while holding this, or the
   * handler has timed out. Unlike {@link #isHeld}, it does not ask the shard.
   */
  public boolean isRevoked() {
    return epoch == null || epoch.hasEnded() || isTimedOut;
  }

  /** Asks the shard whether this client still holds the value. */
  public boolean isHeld() {
    LocalTransaction.checkClusterAccess(channel);
    if (isSettled || isRevoked()) {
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

  /** Returns the value to its position in the channel. Throws as {@link #ack} does. */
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
    channel.channels.getHeldDeliveries().addClaim(this);
    return settle(operation);
  }

  /** Submits an ack or a nack of this delivery, and ends the caller's claim with its outcome. */
  PendingResult<@Nullable Void> settle(Operation operation) {
    ClientRuntime runtime = channel.channels.runtime;
    HeldDeliveries held = channel.channels.getHeldDeliveries();
    PendingResult<@Nullable Void> pending = runtime.createPendingResult();
    if (isTimedOut) {
      pending.complete(
          () -> {
            throw new LockstepException(
                ErrorType.DELIVERY_REVOKED,
                this + " was given back, because its handler timed out; do not process it further");
          });
      return pending;
    }
    ResultHandler handler =
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            held.markAcknowledged(Delivery.this);
            pending.complete(() -> ignoreResult(runtime.requireSuccess(result)));
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            held.unclaim(Delivery.this);
            String subject = "settling a delivery of " + channel;
            pending.complete(
                () -> {
                  throw runtime.createException(failure, subject, Delivery::ignoreResult);
                });
          }
        };
    runtime.getCore().submit(operation, null, runtime.getTimeoutNanos(), handler);
    return pending;
  }

  static @Nullable Void ignoreResult(Result result) {
    return null;
  }

  @Override
  public String toString() {
    return "delivery " + deliveryCount + " of value " + id.valueId() + " of " + channel;
  }
}
