package lockstep.client.channel;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lockstep.client.delivery.DeliveryLease;
import lockstep.handle.DeliveryHandle;
import lockstep.handle.LockstepException;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A channel value that this client holds. No other taker gets it until it is given back or this
 * client fails. Thread-safe.
 */
public final class Delivery<T> implements DeliveryHandle<T> {
  private final RemoteChannel<T> channel;
  private final DeliveryLease lease;

  private final T value;

  /** The estimated memory of {@link #value}, or 0 unless this object was made by its take. */
  final long heapBytes;

  Delivery(RemoteChannel<T> channel, DeliveryLease lease, T value, long heapBytes) {
    this.heapBytes = heapBytes;
    this.channel = channel;
    this.lease = lease;

    this.value = value;
  }

  public RemoteChannel<T> getChannel() {
    return channel;
  }

  public DeliveryId getId() {
    return lease.getId();
  }

  public DeliveryLease getLease() {
    return lease;
  }

  /** Returns what a core.async take yields: this delivery for a deliveries port, else its value. */
  public Object toPortValue() {
    return channel.yieldsDeliveries() ? this : value;
  }

  @Override
  public T getValue() {
    return value;
  }

  /** Returns 1, plus the earlier deliveries of this value that failed or were given back. */
  public int getDeliveryCount() {
    return lease.getDetails().deliveryCount();
  }

  /** Returns why a consumer gave up on this value if it is a dead letter, and otherwise null. */
  public @Nullable DeliveryFailure getFailure() {
    byte[] encoded = lease.getDetails().failure();
    return encoded == null ? null : DeliveryFailure.decode(encoded, channel.channels.runtime);
  }

  /**
   * Returns whether the client has learned that it lost the value: it was considered failed, the
   * channel was deleted, or the handler has failed or timed out. Unlike {@link #isHeld}, it does
   * not ask the shard.
   */
  public boolean isRevoked() {
    return lease.isRevoked();
  }

  /** Asks the shard whether this client still holds the value. */
  public boolean isHeld() {
    return Settlements.isHeld(channel, lease);
  }

  /**
   * Removes the value from the channel for good.
   *
   * @throws LockstepException of type {@code DELIVERY_REVOKED} if the client no longer holds it
   */
  public void ack() {
    Settlements.settle(channel, lease, new Operation.Ack(getId())).await();
  }

  public CompletableFuture<@Nullable Void> ackAsync() {
    return Settlements.settle(channel, lease, new Operation.Ack(getId())).toFuture();
  }

  /** Returns the value to its position in the channel. Throws as {@link #ack} does. */
  public void nack() {
    Settlements.settle(channel, lease, new Operation.Nack(getId(), true)).await();
  }

  /** Gives the value back. No taker gets it for at least {@code delay}, of at most 365 days. */
  public void nack(Duration delay) {
    Settlements.settle(channel, lease, new Operation.DelayedNack(getId(), delay)).await();
  }

  public CompletableFuture<@Nullable Void> nackAsync(Duration delay) {
    return Settlements.settle(channel, lease, new Operation.DelayedNack(getId(), delay)).toFuture();
  }

  public CompletableFuture<@Nullable Void> nackAsync() {
    return Settlements.settle(channel, lease, new Operation.Nack(getId(), true)).toFuture();
  }

  static @Nullable Void ignoreResult(Result result) {
    return null;
  }

  @Override
  public String toString() {
    return "delivery " + getDeliveryCount() + " of value " + getId().valueId() + " of " + channel;
  }
}
