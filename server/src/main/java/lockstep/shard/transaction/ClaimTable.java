package lockstep.shard.transaction;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.Reservation;
import lockstep.shard.collection.IdTable;
import lockstep.shard.link.Effects;
import lockstep.shard.link.Footprint;
import lockstep.shard.object.ObjectTable;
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

  private static final Codec<ClaimImage> CLAIM_CODEC = Codec.of(ClaimImage.class);

  private final int shard;
  private final ObjectTable objects;
  private final ChannelTable channels;
  private final Map<Object, KeyLock> locks = new HashMap<>();
  private final List<IdTable<Claim>> claimsByCoordinator;
  private int claimCount;
  private long releaseCount;

  private Listener listener = Listener.NONE;

  public ClaimTable(int shard, int shardCount, ObjectTable objects, ChannelTable channels) {
    this.shard = shard;
    this.objects = objects;
    this.channels = channels;
    claimsByCoordinator = Stream.generate(IdTable<Claim>::new).limit(shardCount).toList();
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public int getClaimCount() {
    return claimCount;
  }

  public @Nullable Claim findClaim(int coordinator, long attemptId) {
    return claimsByCoordinator.get(coordinator).findEntry(attemptId);
  }

  /** Returns the claims of {@code coordinator}, in an order that differs between replicas. */
  public List<Claim> findClaims(int coordinator) {
    return claimsByCoordinator.get(coordinator).copyEntries();
  }

  /** Returns the claims that other shards coordinate. */
  public Stream<Claim> findRemoteClaims() {
    return findClaims(coordinator -> coordinator != shard);
  }

  public Stream<Claim> findClaims(IntPredicate coordinatorFilter) {
    return IntStream.range(0, claimsByCoordinator.size())
        .filter(coordinator -> claimsByCoordinator.get(coordinator).getSize() > 0)
        .filter(coordinatorFilter)
        .mapToObj(this::findClaims)
        .flatMap(List::stream);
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
    Claim claim = new Claim(coordinator, attemptId, timestamp, footprint);
    registerClaim(claim);
    reserveRoom(claim, footprint.putChannels(), canOverflow);
    return claim;
  }

  private void registerClaim(Claim claim) {
    claimsByCoordinator.get(claim.getCoordinator()).addEntry(claim);
    claimCount++;
  }

  /** Adds {@code footprint} to {@code claim}, and ends its release. */
  void extendClaim(Claim claim, Footprint footprint) {
    endRelease(claim);
    claim.addFootprint(footprint);
    reserveRoom(claim, footprint.putChannels(), false);
  }

  private void reserveRoom(Claim claim, List<ObjectName> putChannels, boolean canOverflow) {
    if (!putChannels.isEmpty()) {
      List<Reservation> reservations = new ArrayList<>(claim.reservations);
      putChannels.forEach(
          channel ->
              reservations.add(
                  channels.reserveRoom(channel, canOverflow, claim.getFootprint().deliveries())));
      claim.reservations = List.copyOf(reservations);
    }
  }

  /** Locks the keys of {@code claim} for its coordinator, which may then use their values. */
  void releaseClaim(Claim claim) {
    lockKeys(claim);
    for (Object key : claim.getLockKeys()) {
      if (key instanceof DeliveryId delivery) {
        channels.lockDelivery(delivery);
      }
    }
  }

  private void lockKeys(Claim claim) {
    Object[] keys = claim.getLockKeys();
    KeyLock.Hold[] holds = new KeyLock.Hold[keys.length];
    for (int index = 0; index < keys.length; index++) {
      Object key = keys[index];
      KeyLock newLock = new KeyLock(key, claim.getCoordinator());
      KeyLock lock = locks.putIfAbsent(key, newLock);
      if (lock == null) {
        lock = newLock;
      } else if (lock.getCoordinator() != claim.getCoordinator() || key instanceof DeliveryId) {
        throw createLockedException(key, lock);
      }
      holds[index] = lock.addHolder(claim);
    }
    claim.holds = holds;
    claim.releaseNumber = ++releaseCount;
  }

  /** Throws if a key of {@code claim} is locked. */
  void checkUnlocked(Claim claim) {
    for (Object key : claim.getLockKeys()) {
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
    claimsByCoordinator.get(claim.getCoordinator()).removeEntry(claim.getAttemptId());
    claimCount--;
    listener.onRemoved(claim);
    for (int index = 0; index < claim.reservations.size(); index++) {
      channels.endReservation(claim.reservations.get(index));
    }
  }

  /** Installs the local {@code effects} of a transaction, which holds {@code claim} if any. */
  void applyEffects(Effects effects, @Nullable Claim claim) {
    for (int index = 0; index < effects.writes().size(); index++) {
      objects.applyWrite(effects.writes().get(index));
    }
    for (int index = 0; index < effects.acknowledgements().size(); index++) {
      channels.acknowledgeDelivery(effects.acknowledgements().get(index));
    }
    for (int index = 0; index < effects.puts().size(); index++) {
      Effects.Put put = effects.puts().get(index);
      channels.putValue(
          put.channel(),
          put.value(),
          claim == null ? null : claim.findOpenReservation(put.channel()));
    }
  }

  /** Gives up the locks of {@code claim}, if it is released. */
  void endRelease(Claim claim) {
    KeyLock.Hold[] holds = claim.holds;
    if (holds == null) {
      return;
    }
    claim.holds = null;
    for (KeyLock.Hold hold : holds) {
      hold.lock.removeHold(hold);
      if (hold.lock.getHolderCount() == 0) {
        locks.remove(hold.lock.key);
      }
    }
    for (Object key : claim.getLockKeys()) {
      if (key instanceof DeliveryId delivery) {
        channels.unlockDelivery(delivery);
      }
    }
    listener.onReleaseEnded(claim);
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(
        CLAIM_CODEC,
        findClaims(coordinator -> true)
            .sorted(Claim.ORDER)
            .map(
                claim ->
                    new ClaimImage(
                        claim.getCoordinator(),
                        claim.getAttemptId(),
                        claim.getTimestamp(),
                        claim.isReleased(),
                        claim.getFootprint(),
                        claim.reservations))
            .toList());
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    for (ClaimImage image : snapshot.readAll(CLAIM_CODEC)) {
      Claim claim =
          new Claim(image.coordinator(), image.attemptId(), image.timestamp(), image.footprint());
      claim.reservations = List.copyOf(image.reservations());
      registerClaim(claim);
      if (image.isReleased()) {
        lockKeys(claim);
      }
    }
  }
}
