package lockstep.shard.leader;

import java.util.List;
import java.util.Map;
import lockstep.evaluation.TransactionInput;
import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.BundleId;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.Reservation;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/** What one run of a call may read: this shard's state, and the values that others released. */
final class TransactionView implements TransactionInput {
  private final ShardState state;
  private final List<DeliveryId> deliveries;
  private final @Nullable Claim claim;
  private final KeyScheduler scheduler;
  private final List<LinkMessage.ReleasedValues> remoteValues;
  private final Map<ObjectName, LinkMessage.KeyState> remoteObjects;
  private @Nullable ObjectName lastName;
  private @Nullable StoredObject lastObject;

  /**
   * {@code claim} is null for a transaction that runs on free keys without an attempt. {@code
   * remoteObjects} supersedes the objects in {@code remoteValues}.
   */
  TransactionView(
      ShardState state,
      KeyScheduler scheduler,
      List<DeliveryId> deliveries,
      @Nullable Claim claim,
      List<LinkMessage.ReleasedValues> remoteValues,
      Map<ObjectName, LinkMessage.KeyState> remoteObjects) {
    this.state = state;
    this.scheduler = scheduler;
    this.deliveries = deliveries;
    this.claim = claim;
    this.remoteValues = remoteValues;
    this.remoteObjects = remoteObjects;
  }

  @Override
  public boolean isAvailable(ObjectName name) {
    return state.isLocal(name)
        ? scheduler.isAvailable(name, claim)
        : remoteObjects.containsKey(name);
  }

  @Override
  public @Nullable StoredObject getObject(ObjectName name) {
    if (name.equals(lastName)) {
      return lastObject;
    } else if (!isAvailable(name)) {
      throw new IllegalStateException(
          "the evaluator used key " + name + ", which is not available");
    }
    LinkMessage.KeyState remote = remoteObjects.get(name);
    lastObject = remote == null ? state.objects.findObject(name) : remote.object();
    lastName = name;
    return lastObject;
  }

  @Override
  public List<DeliveryId> getDeliveries() {
    return deliveries;
  }

  @Override
  public boolean isDeliveryRevoked(int index) {
    DeliveryId delivery = deliveries.get(index);
    if (state.isLocal(delivery.channel())) {
      return !state.channels.isDeliveryValid(delivery);
    }
    for (LinkMessage.ReleasedValues values : remoteValues) {
      if (values.revokedDeliveries().contains(delivery)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public PutAccess getPutAccess(ObjectName channel) {
    if (state.isLocal(channel)) {
      Reservation reservation = claim == null ? null : claim.findOpenReservation(channel);
      return reservation == null
          ? state.channels.getPutAccess(channel, false, deliveries)
          : reservation.access();
    }
    for (LinkMessage.ReleasedValues values : remoteValues) {
      for (Reservation reservation : values.reservations()) {
        if (reservation.channel().equals(channel)) {
          return reservation.access();
        }
      }
    }
    return PutAccess.NOT_RESERVED;
  }

  /** Returns the size of the value of the delivery at {@code index}, which is not revoked. */
  int getDeliveryBytes(int index) {
    DeliveryId delivery = deliveries.get(index);
    for (LinkMessage.ReleasedValues values : remoteValues) {
      for (LinkMessage.DeliverySize size : values.deliverySizes()) {
        if (size.delivery().equals(delivery)) {
          return size.valueBytes();
        }
      }
    }
    return state.channels.getDeliveryBytes(delivery);
  }

  boolean isLocal(ObjectName name) {
    return state.isLocal(name);
  }

  /** Returns a shard whose released values have a validator that uses {@code id}, or null. */
  @Nullable Integer findBundleSource(BundleId id) {
    for (LinkMessage.KeyState key : remoteObjects.values()) {
      if (key.object() != null && id.equals(key.object().findValidatorBundle())) {
        return key.name().getShard(state.shardCount);
      }
    }
    return null;
  }
}
