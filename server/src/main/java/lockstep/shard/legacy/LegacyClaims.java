package lockstep.shard.legacy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.legacy.LegacyChannels.LegacyReservation;
import lockstep.shard.legacy.LegacyCommand.RequestId;
import lockstep.shard.link.Footprint;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.ClaimTable;
import lockstep.shard.transaction.HeldPuts;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** The claims on a shard, and the committed puts that wait for claims with a lower position. */
final class LegacyClaims {
  record ClaimKey(int coordinator, long attemptId) {}

  /** The part of an attempt on this shard. */
  static final class Claim {
    final ClaimKey key;
    final int step;
    final long rank;
    final long lowestPosition;
    final List<LegacyReservation> reservations = new ArrayList<>();
    Footprint footprint;

    /** False only in format 1, which logged a claim before it granted it. */
    boolean isGranted;

    Claim(ClaimKey key, int step, long rank, long lowestPosition, Footprint footprint) {
      this.key = key;
      this.step = step;
      this.rank = rank;
      this.lowestPosition = lowestPosition;
      this.footprint = footprint;
    }

    /** Returns false for an attempt of format 1, whose id has bit 40 clear. */
    boolean hasPosition() {
      return (key.attemptId >>> 40 & 1) != 0;
    }

    @Nullable LegacyReservation findOpenReservation(ObjectName channel) {
      return reservations.stream()
          .filter(reservation -> reservation.isOpen() && reservation.channel().equals(channel))
          .findFirst()
          .orElse(null);
    }
  }

  /** The puts of one attempt on one channel. */
  record Puts(ClaimKey key, long position, LegacyReservation reservation, List<byte[]> values) {}

  private record ClaimImage(
      ClaimKey key,
      long rank,
      boolean isGranted,
      Footprint footprint,
      List<LegacyReservation> reservations) {}

  private record ProposalImage(int step, long lowestPosition, @Nullable RequestId request) {}

  private record UntakenImage(ClaimKey key, ObjectName channel, long valueId) {}

  private final LegacyChannels channels;
  private final Map<ClaimKey, Claim> claims = new HashMap<>();
  private final Map<ObjectName, TreeMap<Long, Puts>> heldPuts = new TreeMap<>();

  /** For each channel, the count of its claims with each lowest position. */
  private final Map<ObjectName, TreeMap<Long, Integer>> claimCounts = new HashMap<>();

  long highestPosition;

  LegacyClaims(LegacyChannels channels) {
    this.channels = channels;
  }

  @Nullable Claim findClaim(int coordinator, long attemptId) {
    return claims.get(new ClaimKey(coordinator, attemptId));
  }

  List<Claim> copyClaims() {
    return claims.values().stream()
        .sorted(
            Comparator.<Claim>comparingLong(claim -> claim.rank)
                .thenComparingInt(claim -> claim.key.coordinator)
                .thenComparingLong(claim -> claim.key.attemptId))
        .toList();
  }

  void addClaim(Claim claim) {
    claims.put(claim.key, claim);
    if (claim.hasPosition()) {
      for (ObjectName channel : claim.footprint.putChannels()) {
        claimCounts
            .computeIfAbsent(channel, unused -> new TreeMap<>())
            .merge(claim.lowestPosition, 1, Integer::sum);
      }
    }
  }

  void reserveRoom(
      Claim claim, Footprint part, boolean canOverflow, List<ObjectName> turnChannels) {
    List<DeliveryId> deliveries = claim.footprint.deliveries();
    for (ObjectName name : part.putChannels()) {
      claim.reservations.add(
          channels.reserveRoom(name, canOverflow, turnChannels.contains(name), deliveries));
    }
  }

  void setGranted(Claim claim, boolean isGranted) {
    if (isGranted || claim.isGranted) {
      claim.isGranted = isGranted;
      claim.footprint.deliveries().forEach(id -> channels.setDeliveryLocked(id, isGranted));
    }
  }

  void removeClaim(Claim claim) {
    setGranted(claim, false);
    claims.remove(claim.key);
    claim.reservations.forEach(channels::endReservation);
    if (claim.hasPosition()) {
      for (ObjectName channel : claim.footprint.putChannels()) {
        TreeMap<Long, Integer> counts = requireNonNull(claimCounts.get(channel));
        counts.computeIfPresent(
            claim.lowestPosition, (unused, count) -> count == 1 ? null : count - 1);
        if (counts.isEmpty()) {
          claimCounts.remove(channel);
        }
        appendPuts(channel);
      }
    }
  }

  /** Holds {@code puts} at least until the next {@link #appendPuts} on their channel. */
  void holdPuts(Puts puts) {
    TreeMap<Long, Puts> queue =
        heldPuts.computeIfAbsent(puts.reservation.channel(), unused -> new TreeMap<>());
    long position = puts.position;
    while (queue.putIfAbsent(position, puts) != null) {
      position++;
    }
  }

  /** Appends the puts that no claim on {@code channel} can precede. */
  void appendPuts(ObjectName channel) {
    TreeMap<Long, Integer> counts = claimCounts.get(channel);
    long limit = counts == null ? Long.MAX_VALUE : counts.firstKey();
    TreeMap<Long, Puts> queue = heldPuts.get(channel);
    while (queue != null && !queue.isEmpty() && queue.firstKey() <= limit) {
      Puts puts = queue.pollFirstEntry().getValue();
      puts.values.forEach(value -> channels.putValue(channel, value, puts.reservation));
      channels.endReservation(puts.reservation);
    }
  }

  private List<Puts> listHeldPuts() {
    return heldPuts.values().stream().flatMap(queue -> queue.values().stream()).toList();
  }

  /** Drops the claims that no decision needs. Without a grant, an attempt has not executed. */
  void removeUnusedClaims() {
    copyClaims().stream()
        .filter(claim -> !claim.isGranted || claim.footprint.isEmpty())
        .forEach(this::removeClaim);
  }

  void convertClaims(ShardState state) {
    state.claims.recordPosition(highestPosition);
    for (Claim claim : copyClaims()) {
      state.claims.importClaim(
          new ClaimTable.ClaimImage(
              claim.key.coordinator,
              claim.key.attemptId,
              claim.step,
              claim.rank,
              claim.lowestPosition,
              claim.footprint,
              claim.reservations.stream().map(LegacyReservation::convert).toList(),
              null));
    }
    for (Puts puts : listHeldPuts()) {
      ClaimKey key = puts.key;
      state.heldPuts.addPuts(
          new HeldPuts.Puts(
              key.coordinator,
              key.attemptId,
              puts.position,
              puts.reservation.convert(),
              puts.values));
    }
  }

  void captureClaims(SnapshotWriter snapshot) {
    List<ClaimImage> images = new ArrayList<>();
    List<ProposalImage> proposals = new ArrayList<>();
    for (Claim claim : copyClaims()) {
      List<LegacyReservation> reservations = List.copyOf(claim.reservations);
      images.add(
          new ClaimImage(claim.key, claim.rank, claim.isGranted, claim.footprint, reservations));
      proposals.add(new ProposalImage(claim.step, claim.lowestPosition, null));
    }
    snapshot.addAll(Codec.of(ClaimImage.class), images);
    snapshot.addAll(Codec.of(ProposalImage.class), proposals);
    snapshot.add(Codec.of(Long.class), highestPosition);
  }

  void restoreClaims(SnapshotReader snapshot, int format) throws IOException {
    List<ClaimImage> images = snapshot.readAll(Codec.of(ClaimImage.class));
    List<ProposalImage> proposals =
        Collections.nCopies(images.size(), new ProposalImage(0, 0, null));
    if (format > 1) {
      proposals = snapshot.readAll(Codec.of(ProposalImage.class));
      highestPosition = snapshot.read(Codec.of(Long.class));
    }
    for (int index = 0; index < images.size(); index++) {
      ClaimImage image = images.get(index);
      ProposalImage proposal = proposals.get(index);
      Claim claim =
          new Claim(image.key, proposal.step, image.rank, proposal.lowestPosition, image.footprint);
      claim.reservations.addAll(image.reservations);
      claim.isGranted = image.isGranted;
      addClaim(claim);
    }
  }

  void captureHeldPuts(SnapshotWriter snapshot) {
    snapshot.addAll(Codec.of(Puts.class), listHeldPuts());
    snapshot.addAll(Codec.of(UntakenImage.class), List.of());
  }

  void restoreHeldPuts(SnapshotReader snapshot, int format) throws IOException {
    snapshot.readAll(Codec.of(Puts.class)).forEach(this::holdPuts);
    if (format > 2) {
      snapshot.readAll(Codec.of(UntakenImage.class));
    }
  }
}
