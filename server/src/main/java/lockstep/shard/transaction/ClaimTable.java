package lockstep.shard.transaction;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.Reservation;
import lockstep.shard.collection.IdTable;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.SessionTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** The claims on a shard, with their reservations and their locks on deliveries. */
public final class ClaimTable {
  private record ClaimImage(
      int coordinator,
      long attemptId,
      long rank,
      boolean isGranted,
      Footprint footprint,
      List<Reservation> reservations) {}

  /** What format 2 adds to a {@link ClaimImage}. */
  private record ProposalImage(int step, long lowestPosition, @Nullable RequestId request) {}

  private static final Codec<ClaimImage> CLAIM_CODEC = Codec.of(ClaimImage.class);
  private static final Codec<ProposalImage> PROPOSAL_CODEC = Codec.of(ProposalImage.class);
  private static final Codec<Long> POSITION_CODEC = Codec.of(Long.class);

  private final int shard;
  private final SessionTable sessions;
  private final ChannelTable channels;
  private final HeldPuts heldPuts;
  private final IdTable<Claim> claims = new IdTable<>();
  private long highestPosition;

  public ClaimTable(int shard, SessionTable sessions, ChannelTable channels, HeldPuts heldPuts) {
    this.heldPuts = heldPuts;
    this.shard = shard;
    this.sessions = sessions;
    this.channels = channels;
  }

  public int getClaimCount() {
    return claims.getSize();
  }

  /** Returns the highest position that this shard has seen take effect. It is its logical clock. */
  public long getHighestPosition() {
    return highestPosition;
  }

  void recordPosition(long position) {
    highestPosition = Math.max(highestPosition, position);
  }

  public @Nullable Claim findClaim(int coordinator, long attemptId) {
    return claims.findEntry(coordinator, attemptId);
  }

  /** Returns all claims in {@link Claim#ORDER}. */
  public List<Claim> copyClaims() {
    return claims.copyEntries().stream().sorted(Claim.ORDER).toList();
  }

  /** Returns the claims whose footprint satisfies {@code filter}. */
  public List<Claim> findClaims(Predicate<Footprint> filter) {
    return claims.copyEntries().stream().filter(claim -> filter.test(claim.footprint)).toList();
  }

  /** Adds {@code claim}, and reserves room in its channels. */
  void addClaim(Claim claim, boolean canOverflow, List<ObjectName> turnChannels) {
    registerClaim(claim);
    reserveRoom(claim, claim.footprint.putChannels(), canOverflow, turnChannels);
  }

  private void registerClaim(Claim claim) {
    claims.addEntry(claim);
    if (!AttemptIds.isLegacy(claim.getId())) {
      heldPuts.addClaim(claim);
    }
  }

  void reserveRoom(
      Claim claim,
      List<ObjectName> putChannels,
      boolean canOverflow,
      List<ObjectName> turnChannels) {
    if (!putChannels.isEmpty()) {
      List<Reservation> reservations = new ArrayList<>(claim.reservations);
      for (ObjectName channel : putChannels) {
        reservations.add(
            channels.reserveRoom(
                channel,
                canOverflow,
                turnChannels.contains(channel),
                claim.footprint.deliveries()));
      }
      claim.reservations = List.copyOf(reservations);
    }
  }

  /** Lets the coordinator of {@code claim} use its keys. */
  void grantClaim(Claim claim) {
    claim.isGranted = true;
    List<DeliveryId> deliveries = claim.footprint.deliveries();
    for (int index = 0; index < deliveries.size(); index++) {
      channels.lockDelivery(deliveries.get(index));
    }
  }

  void endGrant(Claim claim) {
    if (claim.isGranted) {
      claim.isGranted = false;
      List<DeliveryId> deliveries = claim.footprint.deliveries();
      for (int index = 0; index < deliveries.size(); index++) {
        channels.unlockDelivery(deliveries.get(index));
      }
    }
  }

  /** Removes {@code claim}, and ends its reservations. A request that it bound is deferred. */
  void removeClaim(Claim claim) {
    endGrant(claim);
    claims.removeEntry(claim.getCoordinator(), claim.getId());
    for (int index = 0; index < claim.reservations.size(); index++) {
      channels.endReservation(claim.reservations.get(index));
    }
    if (!AttemptIds.isLegacy(claim.getId())) {
      heldPuts.removeClaim(claim);
    }
    if (claim.binding != null) {
      claim.binding.session().setPending(claim.binding.sequence(), PendingRequest.DEFERRED);
    }
  }

  public void capture(SnapshotWriter snapshot) {
    List<ClaimImage> images = new ArrayList<>();
    List<ProposalImage> proposals = new ArrayList<>();
    for (Claim claim : copyClaims()) {
      images.add(
          new ClaimImage(
              claim.getCoordinator(),
              claim.getId(),
              claim.getRank(),
              claim.isGranted,
              claim.footprint,
              claim.reservations));
      proposals.add(
          new ProposalImage(claim.getStep(), claim.getLowestPosition(), claim.findRequest(shard)));
    }
    snapshot.addAll(CLAIM_CODEC, images);
    snapshot.addAll(PROPOSAL_CODEC, proposals);
    snapshot.add(POSITION_CODEC, highestPosition);
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    List<ClaimImage> images = snapshot.readAll(CLAIM_CODEC);
    List<ProposalImage> proposals =
        Collections.nCopies(images.size(), new ProposalImage(0, 0, null));
    if (snapshot.getFormatVersion() > 1) {
      proposals = snapshot.readAll(PROPOSAL_CODEC);
      highestPosition = snapshot.read(POSITION_CODEC);
    }
    for (int index = 0; index < images.size(); index++) {
      ClaimImage image = images.get(index);
      Claim claim =
          new Claim(
              image.coordinator(),
              image.attemptId(),
              proposals.get(index).step(),
              image.rank(),
              proposals.get(index).lowestPosition(),
              image.footprint());
      claim.reservations = List.copyOf(image.reservations());
      claim.isGranted = image.isGranted();
      registerClaim(claim);
      RequestId request = proposals.get(index).request();
      if (request != null) {
        claim.bindRequest(sessions.getSession(request.sessionId()), request.sequence());
      }
    }
  }
}
