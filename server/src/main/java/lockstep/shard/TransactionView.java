package lockstep.shard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.TransactionInput;
import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.BundleId;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.channel.Reservation;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/** What one run of a call may read: this shard's state, and the values that others released. */
final class TransactionView implements TransactionInput {
  private final ShardState state;
  private final List<DeliveryId> deliveries;
  private final @Nullable Claim claim;
  private final List<LinkMessage.ReleasedValues> remoteValues;
  private final Map<ObjectName, LinkMessage.KeyState> remoteObjects;
  private @Nullable ObjectName lastName;
  private @Nullable StoredObject lastObject;

  /** {@code claim} is null for a transaction that runs on free keys without an attempt. */
  TransactionView(
      ShardState state,
      List<DeliveryId> deliveries,
      @Nullable Claim claim,
      List<LinkMessage.ReleasedValues> remoteValues) {
    this.state = state;
    this.deliveries = deliveries;
    this.claim = claim;
    this.remoteValues = remoteValues;
    remoteObjects = remoteValues.isEmpty() ? Map.of() : indexObjects(remoteValues);
  }

  private static Map<ObjectName, LinkMessage.KeyState> indexObjects(
      List<LinkMessage.ReleasedValues> remoteValues) {
    Map<ObjectName, LinkMessage.KeyState> objects = new HashMap<>();
    for (LinkMessage.ReleasedValues values : remoteValues) {
      for (LinkMessage.KeyState key : values.objects()) {
        objects.put(key.name(), key);
      }
    }
    return objects;
  }

  @Override
  public boolean isAvailable(ObjectName name) {
    if (!state.isLocal(name)) {
      return remoteObjects.containsKey(name);
    }
    Claim head = state.claims.findHead(name);
    return head == null || head.equals(claim);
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
          ? state.channels.getPutAccess(channel, false)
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
