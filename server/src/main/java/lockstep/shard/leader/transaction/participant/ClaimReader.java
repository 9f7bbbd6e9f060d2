package lockstep.shard.leader.transaction.participant;

import static java.util.Objects.requireNonNull;

import java.util.List;
import lockstep.collection.SmallLists;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.StoredObject;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.ClaimTable;
import org.jspecify.annotations.Nullable;

/** Reads what a granted claim lets its coordinator see. */
public final class ClaimReader {
  /** The size from which a value is not copied for each attempt that shares its grant. */
  private static final int MIN_OMITTED_BYTES = 1024;

  private static final LinkMessage.KeyState OMITTED = new LinkMessage.KeyState(null, true);

  private final Term term;
  private final ObjectTable objectTable;
  private final ChannelTable channelTable;
  private final ClaimTable claimTable;

  public ClaimReader(
      Term term, ObjectTable objectTable, ChannelTable channelTable, ClaimTable claimTable) {
    this.term = term;
    this.objectTable = objectTable;
    this.channelTable = channelTable;
    this.claimTable = claimTable;
  }

  /**
   * Returns the values of {@code footprint}, which {@code ticket} holds, or null if they exceed
   * {@code maxValueBytes} or what a transaction may read.
   */
  LinkMessage.@Nullable GrantedValues readValues(
      Ticket ticket, Footprint footprint, boolean canOmit, long maxValueBytes) {
    List<LinkMessage.KeyState> objects = List.of();
    long totalBytes = 0;
    for (int index = 0; index < footprint.keys().size(); index++) {
      StoredObject object = objectTable.findObject(footprint.keys().get(index));
      int byteCount = object == null ? 0 : object.countBytes();
      boolean isOmitted = canOmit && byteCount >= MIN_OMITTED_BYTES && ticket.isSharingKey(index);
      objects =
          SmallLists.append(objects, isOmitted ? OMITTED : new LinkMessage.KeyState(object, false));
      totalBytes += isOmitted ? 0 : byteCount;
      if (totalBytes > Math.min(maxValueBytes, term.limits.maxRemoteBytes())) {
        return null;
      }
    }
    List<DeliveryId> revokedDeliveries = List.of();
    List<LinkMessage.DeliverySize> deliverySizes = List.of();
    for (int index = 0; index < footprint.deliveries().size(); index++) {
      DeliveryId delivery = footprint.deliveries().get(index);
      if (!channelTable.isDeliveryLocked(delivery)) {
        revokedDeliveries = SmallLists.append(revokedDeliveries, delivery);
      } else if (term.findPressure() != null || term.quotas.isNearlyFull(delivery.channel())) {
        deliverySizes =
            SmallLists.append(
                deliverySizes,
                new LinkMessage.DeliverySize(delivery, channelTable.getDeliveryBytes(delivery)));
      }
    }
    Claim claim = requireNonNull(claimTable.findClaim(ticket.coordinator, ticket.getId()));
    return new LinkMessage.GrantedValues(
        claim.getLowestPosition(),
        objects,
        revokedDeliveries,
        claim.getReservations(),
        deliverySizes);
  }

  List<Integer> readSizes(Footprint footprint) {
    return footprint.keys().stream()
        .map(objectTable::findObject)
        .map(object -> object == null ? 0 : object.countBytes())
        .toList();
  }
}
