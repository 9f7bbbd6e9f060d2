package lockstep.shard.transaction;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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
 * The logical clock and key queues of a shard. A claim is enqueued above the clock and only ever
 * moves to a later timestamp, so nothing overtakes a claim that heads a queue.
 */
public final class ClaimTable {
  /** Observes claims. It must not change the state. */
  public interface Listener {
    Listener NONE = new Listener() {};

    /** Reports that a claim of this shard's own heads all its queues. Reports can repeat. */
    default void onUnblocked(Claim claim) {}

    /** Reports that a sequenced claim of another shard was released. */
    default void onReleased(Claim claim) {}

    default void onReleaseEnded(Claim claim) {}
  }

  private record ClaimImage(
      int coordinator,
      long attemptId,
      long timestamp,
      boolean isSequenced,
      boolean isReleased,
      Footprint footprint,
      List<Reservation> reservations) {}

  private static final Codec<Long> CLOCK_CODEC = Codec.of(Long.class);
  private static final Codec<ClaimImage> CLAIM_CODEC = Codec.of(ClaimImage.class);

  private final int shard;
  private final ObjectTable objects;
  private final ChannelTable channels;
  private final Map<Object, KeyQueue> queues = new HashMap<>();
  private final Int2ObjectMap<Long2ObjectLinkedOpenHashMap<Claim>> claimsByCoordinator =
      new Int2ObjectLinkedOpenHashMap<>();
  private long clock;
  private int claimCount;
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
    return claimCount;
  }

  public @Nullable Claim findClaim(int coordinator, long attemptId) {
    Long2ObjectLinkedOpenHashMap<Claim> claims = claimsByCoordinator.get(coordinator);
    return claims == null ? null : claims.get(attemptId);
  }

  public Collection<Claim> getClaims(int coordinator) {
    Long2ObjectLinkedOpenHashMap<Claim> claims = claimsByCoordinator.get(coordinator);
    return claims == null ? List.of() : claims.values();
  }

  /** Returns the other shards that have claims here, in shard order. */
  public int[] findRemoteCoordinators() {
    return claimsByCoordinator
        .keySet()
        .intStream()
        .filter(coordinator -> coordinator != shard && !getClaims(coordinator).isEmpty())
        .sorted()
        .toArray();
  }

  /** Returns the first claim on an {@link ObjectName} or a {@link DeliveryId}. */
  public @Nullable Claim findHead(Object key) {
    KeyQueue queue = queues.isEmpty() ? null : queues.get(key);
    return queue == null ? null : queue.head;
  }

  public boolean areKeysFree(Footprint footprint) {
    return !hasHead(footprint, claim -> true);
  }

  /**
   * Returns whether the first claim on any key of {@code footprint} satisfies {@code condition}.
   */
  public boolean hasHead(Footprint footprint, Predicate<Claim> condition) {
    return hasHead(footprint.keys(), condition) || hasHead(footprint.deliveries(), condition);
  }

  private boolean hasHead(List<?> keys, Predicate<Claim> condition) {
    for (int index = 0; index < keys.size(); index++) {
      Claim head = findHead(keys.get(index));
      if (head != null && condition.test(head)) {
        return true;
      }
    }
    return false;
  }

  /** Enqueues a claim on {@code footprint} at the next timestamp. */
  Claim addClaim(int coordinator, long attemptId, Footprint footprint, boolean canOverflow) {
    Claim claim = new Claim(coordinator, attemptId, ++clock);
    registerClaim(claim);
    extendClaim(claim, footprint, canOverflow);
    return claim;
  }

  private void registerClaim(Claim claim) {
    claimsByCoordinator
        .computeIfAbsent(
            claim.getCoordinator(), (int unused) -> new Long2ObjectLinkedOpenHashMap<>())
        .put(claim.getAttemptId(), claim);
    claimCount++;
  }

  /** Adds {@code footprint}, whose keys must be free unless {@code claim} is new. */
  void extendClaim(Claim claim, Footprint footprint, boolean canOverflow) {
    joinQueues(claim, footprint);
    for (ObjectName channel : footprint.putChannels()) {
      claim.reservations.add(channels.reserveRoom(channel, canOverflow));
    }
  }

  private void joinQueues(Claim claim, Footprint footprint) {
    claim.footprint = claim.footprint.isEmpty() ? footprint : claim.footprint.merge(footprint);
    for (ObjectName key : footprint.keys()) {
      joinQueue(claim, key);
    }
    for (DeliveryId delivery : footprint.deliveries()) {
      joinQueue(claim, delivery);
    }
  }

  private void joinQueue(Claim claim, Object key) {
    KeyQueue queue = queues.computeIfAbsent(key, KeyQueue::new);
    queue.addClaim(claim);
    claim.queues.add(queue);
  }

  /** Lets the coordinator of the unblocked {@code claim} use its values. */
  void releaseClaim(Claim claim) {
    claim.isReleased = true;
    for (DeliveryId delivery : claim.footprint.deliveries()) {
      channels.lockDelivery(delivery);
    }
  }

  /** Moves {@code claim} to its final {@code timestamp}, which ends an early release. */
  void sequenceClaim(Claim claim, long timestamp) {
    if (timestamp < claim.timestamp) {
      throw new IllegalStateException(
          "final timestamp " + timestamp + " is below proposal " + claim.timestamp);
    }
    clock = Math.max(clock, timestamp);
    endRelease(claim);
    claim.queues.forEach(queue -> queue.removeClaim(claim));
    claim.timestamp = timestamp;
    claim.isSequenced = true;
    claim.queues.forEach(queue -> queue.addClaim(claim));
    advanceClaim(claim);
    claim.queues.forEach(this::advanceQueue);
  }

  /** Dequeues {@code claim} and ends its reservations. */
  void removeClaim(Claim claim) {
    endRelease(claim);
    claimsByCoordinator.get(claim.getCoordinator()).remove(claim.getAttemptId());
    claimCount--;
    for (KeyQueue queue : claim.queues) {
      queue.removeClaim(claim);
      advanceQueue(queue);
    }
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

  private void endRelease(Claim claim) {
    if (claim.isReleased) {
      claim.isReleased = false;
      for (DeliveryId delivery : claim.footprint.deliveries()) {
        channels.unlockDelivery(delivery);
      }
      listener.onReleaseEnded(claim);
    }
  }

  private void advanceQueue(KeyQueue queue) {
    if (queue.head == null) {
      queues.remove(queue.key);
    } else {
      advanceClaim(queue.head);
    }
  }

  private void advanceClaim(Claim claim) {
    if (claim.isBlocked()) {
      return;
    }
    if (claim.getCoordinator() == shard) {
      listener.onUnblocked(claim);
    } else if (claim.isSequenced && !claim.isReleased) {
      releaseClaim(claim);
      listener.onReleased(claim);
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.add(CLOCK_CODEC, clock);
    snapshot.addAll(
        CLAIM_CODEC,
        claimsByCoordinator.values().stream()
            .flatMap(claims -> claims.values().stream())
            .sorted(Claim.ORDER)
            .map(
                claim ->
                    new ClaimImage(
                        claim.getCoordinator(),
                        claim.getAttemptId(),
                        claim.timestamp,
                        claim.isSequenced,
                        claim.isReleased,
                        claim.footprint,
                        List.copyOf(claim.reservations)))
            .toList());
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    clock = snapshot.read(CLOCK_CODEC);
    for (ClaimImage image : snapshot.readAll(CLAIM_CODEC)) {
      Claim claim = new Claim(image.coordinator(), image.attemptId(), image.timestamp());
      claim.isSequenced = image.isSequenced();
      claim.isReleased = image.isReleased();
      claim.reservations.addAll(image.reservations());
      registerClaim(claim);
      joinQueues(claim, image.footprint());
    }
  }
}
