package lockstep.shard.transaction;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.Reservation;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Footprint;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The claims on a shard, and the keys that are locked for other shards. Only the locks matter for
 * safety: the leader chooses the order in which claims get them, and logs each choice.
 */
public final class ClaimTable {
  /** Observes claims. It must not change the state. */
  public interface Listener {
    Listener NONE = new Listener() {};

    default void onReleaseEnded(Claim claim) {}

    default void onRemoved(Claim claim) {}
  }

  private record ClaimImage(
      int coordinator,
      long attemptId,
      long timestamp,
      boolean isReleased,
      Footprint footprint,
      List<Reservation> reservations) {}

  private record ClaimId(int coordinator, long attemptId) {
    @Override
    public int hashCode() {
      return (int) HashCommon.murmurHash3(attemptId * 1024 + coordinator);
    }
  }

  private static final Codec<ClaimImage> CLAIM_CODEC = Codec.of(ClaimImage.class);

  private final int shard;
  private final ObjectTable objects;
  private final ChannelTable channels;
  private final Map<Object, KeyLock> locks = new HashMap<>();
  private final Map<ClaimId, Claim> claims = new LinkedHashMap<>();
  private long releaseCount;

  private Listener listener = Listener.NONE;

  public ClaimTable(int shard, ObjectTable objects, ChannelTable channels) {
    this.shard = shard;
    this.objects = objects;
    this.channels = channels;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public int getClaimCount() {
    return claims.size();
  }

  public @Nullable Claim findClaim(int coordinator, long attemptId) {
    return claims.get(new ClaimId(coordinator, attemptId));
  }

  public List<Claim> findClaims(int coordinator) {
    return claims.values().stream().filter(claim -> claim.getCoordinator() == coordinator).toList();
  }

  /** Returns the claims that other shards coordinate. */
  public Stream<Claim> findRemoteClaims() {
    return claims.values().stream().filter(claim -> claim.getCoordinator() != shard);
  }

  /** Returns the lock on an {@link ObjectName} or a {@link DeliveryId}, if any. */
  public @Nullable KeyLock findLock(Object key) {
    return locks.isEmpty() ? null : locks.get(key);
  }

  /** Returns a counter of releases, for {@link KeyLock#isHeldSince}. It is not replicated. */
  public long getReleaseCount() {
    return releaseCount;
  }

  Claim addClaim(
      int coordinator, long attemptId, long timestamp, Footprint footprint, boolean canOverflow) {
    Claim claim = new Claim(coordinator, attemptId, timestamp);
    registerClaim(claim);
    extendClaim(claim, footprint, canOverflow);
    return claim;
  }

  private void registerClaim(Claim claim) {
    claims.put(new ClaimId(claim.getCoordinator(), claim.getAttemptId()), claim);
  }

  /** Adds {@code footprint} to {@code claim}, and ends its release. */
  void extendClaim(Claim claim, Footprint footprint, boolean canOverflow) {
    endRelease(claim);
    claim.footprint = claim.footprint.isEmpty() ? footprint : claim.footprint.merge(footprint);
    for (ObjectName channel : footprint.putChannels()) {
      claim.reservations.add(channels.reserveRoom(channel, canOverflow));
    }
  }

  /** Locks the keys of {@code claim} for its coordinator, which may then use their values. */
  void releaseClaim(Claim claim) {
    lockKeys(claim);
    for (DeliveryId delivery : claim.footprint.deliveries()) {
      channels.lockDelivery(delivery);
    }
  }

  private void lockKeys(Claim claim) {
    claim.isReleased = true;
    claim.releaseNumber = ++releaseCount;
    for (Object key : claim.footprint.listLockKeys()) {
      KeyLock lock = locks.get(key);
      if (lock == null) {
        lock = new KeyLock(claim.getCoordinator());
        locks.put(key, lock);
      } else if (lock.getCoordinator() != claim.getCoordinator() || key instanceof DeliveryId) {
        throw createLockedException(key, lock);
      }
      lock.holders.add(claim);
    }
  }

  /** Throws if a key of {@code claim} is locked. */
  void checkUnlocked(Claim claim) {
    for (Object key : claim.footprint.listLockKeys()) {
      KeyLock lock = findLock(key);
      if (lock != null) {
        throw createLockedException(key, lock);
      }
    }
  }

  private static IllegalStateException createLockedException(Object key, KeyLock lock) {
    return new IllegalStateException(key + " is locked for shard " + lock.getCoordinator());
  }

  /** Removes {@code claim} and ends its reservations. */
  void removeClaim(Claim claim) {
    endRelease(claim);
    claims.remove(new ClaimId(claim.getCoordinator(), claim.getAttemptId()));
    listener.onRemoved(claim);
    for (Reservation reservation : claim.reservations) {
      channels.endReservation(reservation);
    }
  }

  /** Installs the local {@code effects} of a transaction, which holds {@code claim} if any. */
  void applyEffects(Effects effects, @Nullable Claim claim) {
    for (ObjectWrite write : effects.writes()) {
      objects.applyWrite(write);
    }
    for (DeliveryId delivery : effects.acknowledgements()) {
      channels.acknowledgeDelivery(delivery);
    }
    for (Effects.Put put : effects.puts()) {
      channels.putValue(
          put.channel(),
          put.value(),
          claim == null ? null : claim.findOpenReservation(put.channel()));
    }
  }

  /** Gives up the locks of {@code claim}, if it is released. */
  void endRelease(Claim claim) {
    if (!claim.isReleased) {
      return;
    }
    claim.isReleased = false;
    for (Object key : claim.footprint.listLockKeys()) {
      KeyLock lock = requireNonNull(locks.get(key));
      lock.holders.remove(claim);
      if (lock.holders.isEmpty()) {
        locks.remove(key);
      }
    }
    for (DeliveryId delivery : claim.footprint.deliveries()) {
      channels.unlockDelivery(delivery);
    }
    listener.onReleaseEnded(claim);
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(
        CLAIM_CODEC,
        claims.values().stream()
            .sorted(Claim.ORDER)
            .map(
                claim ->
                    new ClaimImage(
                        claim.getCoordinator(),
                        claim.getAttemptId(),
                        claim.getTimestamp(),
                        claim.isReleased,
                        claim.footprint,
                        List.copyOf(claim.reservations)))
            .toList());
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    for (ClaimImage image : snapshot.readAll(CLAIM_CODEC)) {
      Claim claim = new Claim(image.coordinator(), image.attemptId(), image.timestamp());
      claim.footprint = image.footprint();
      claim.reservations.addAll(image.reservations());
      registerClaim(claim);
      if (image.isReleased()) {
        lockKeys(claim);
      }
    }
  }
}
