package lockstep.shard.transaction;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import lockstep.invariant.Invariants;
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
  /** A claim in a snapshot. {@code request} is the one that it binds. */
  public record ClaimImage(
      int coordinator,
      long attemptId,
      int step,
      long rank,
      long lowestPosition,
      Footprint footprint,
      List<Reservation> reservations,
      @Nullable RequestId request) {}

  private static final Codec<ClaimImage> CLAIM_CODEC = Codec.of(ClaimImage.class);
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

  public void recordPosition(long position) {
    highestPosition = Math.max(highestPosition, position);
  }

  /** Returns the position of a move, which follows everything that has taken effect here. */
  public long takeNextPosition() {
    return ++highestPosition;
  }

  /** Returns whether a claim has {@code key}. It takes time in proportion to all claims. */
  public boolean hasClaim(ObjectName key) {
    return !findClaims(footprint -> footprint.keys().contains(key)).isEmpty();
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

  /** Adds {@code claim}, reserves room in its channels, and locks its deliveries. */
  void addClaim(Claim claim, List<ObjectName> turnChannels) {
    registerClaim(claim);
    List<DeliveryId> deliveries = claim.footprint.deliveries();
    if (claim.hasPutChannels) {
      List<Reservation> reservations = new ArrayList<>();
      for (ObjectName channel : claim.footprint.putChannels()) {
        reservations.add(channels.reserveRoom(channel, turnChannels.contains(channel), deliveries));
      }
      claim.reservations = List.copyOf(reservations);
    }
    for (int index = 0; index < deliveries.size(); index++) {
      channels.lockDelivery(deliveries.get(index));
    }
  }

  private void registerClaim(Claim claim) {
    Invariants.check(
        findClaim(claim.getCoordinator(), claim.getId()) == null,
        "attempt %d of shard %d already has a claim",
        claim.getId(),
        claim.getCoordinator());
    claims.addEntry(claim);
    if (claim.hasPutChannels) {
      heldPuts.addClaim(claim);
    }
  }

  /**
   * Removes {@code claim}, and ends its locks and reservations. A request that it bound is
   * deferred.
   *
   * @param acknowledgedCount how many of its deliveries its attempt has acknowledged
   */
  void removeClaim(Claim claim, int acknowledgedCount) {
    if (acknowledgedCount < claim.deliveryCount) {
      claim.footprint.deliveries().forEach(channels::unlockDelivery);
    }
    claims.removeEntry(claim.getCoordinator(), claim.getId());
    if (claim.hasPutChannels) {
      claim.reservations.forEach(channels::endReservation);
      heldPuts.removeClaim(claim);
    }
    if (claim.binding != null) {
      claim.binding.session().setPending(claim.binding.sequence(), PendingRequest.DEFERRED);
    }
  }

  public void capture(SnapshotWriter snapshot) {
    List<ClaimImage> images = new ArrayList<>();

    for (Claim claim : copyClaims()) {
      images.add(
          new ClaimImage(
              claim.getCoordinator(),
              claim.getId(),
              claim.getStep(),
              claim.getRank(),
              claim.getLowestPosition(),
              claim.footprint,
              claim.reservations,
              claim.findRequest(shard)));
    }
    snapshot.addAll(CLAIM_CODEC, images);

    snapshot.add(POSITION_CODEC, highestPosition);
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    snapshot.readAll(CLAIM_CODEC).forEach(this::importClaim);
    highestPosition = snapshot.read(POSITION_CODEC);
  }

  /** Adds a claim whose reservations and locks the channels already have. */
  public void importClaim(ClaimImage image) {
    Claim claim =
        new Claim(
            image.coordinator(),
            image.attemptId(),
            image.step(),
            image.rank(),
            image.lowestPosition(),
            image.footprint());
    claim.reservations = List.copyOf(image.reservations());
    registerClaim(claim);
    RequestId request = image.request();
    if (request != null) {
      claim.bindRequest(sessions.getSession(request.sessionId()), request.sequence());
    }
  }
}
