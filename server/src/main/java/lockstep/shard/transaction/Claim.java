package lockstep.shard.transaction;

import java.util.Comparator;
import java.util.List;
import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.Reservation;
import lockstep.shard.collection.IdTable;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/** The part of one attempt that is on this shard. */
public final class Claim extends IdTable.Entry {
  /** Oldest first. All shards order two attempts alike. */
  public static final Comparator<Claim> ORDER =
      (first, second) -> {
        if (first.timestamp != second.timestamp) {
          return Long.compare(first.timestamp, second.timestamp);
        }
        return first.coordinator != second.coordinator
            ? Integer.compare(first.coordinator, second.coordinator)
            : Long.compare(first.getId(), second.getId());
      };

  private final int coordinator;
  private final long timestamp;
  private Footprint footprint;
  private Object[] lockKeys;

  /** Immutable. */
  List<Reservation> reservations = List.of();

  /** One per lock key while the claim is released, and otherwise null. */
  KeyLock.Hold @Nullable [] holds;

  /** The {@link ClaimTable#getReleaseCount} just after the last release of this claim. */
  long releaseNumber;

  /** When the leader last released this claim, or 0. It is not replicated. */
  public long releaseNanos;

  /** Whether a leader has enqueued this claim. It is not replicated. */
  public boolean hasWaited;

  Claim(int coordinator, long attemptId, long timestamp, Footprint footprint) {
    super(attemptId);
    this.coordinator = coordinator;
    this.timestamp = timestamp;
    this.footprint = footprint;
    lockKeys = footprint.collectLockKeys();
  }

  public int getCoordinator() {
    return coordinator;
  }

  public long getAttemptId() {
    return getId();
  }

  public Footprint getFootprint() {
    return footprint;
  }

  /** Returns {@link Footprint#collectLockKeys}, which the caller must not modify. */
  public Object[] getLockKeys() {
    return lockKeys;
  }

  void addFootprint(Footprint addition) {
    footprint = footprint.merge(addition);
    lockKeys = footprint.collectLockKeys();
  }

  public List<Reservation> getReservations() {
    return reservations;
  }

  public long getTimestamp() {
    return timestamp;
  }

  /** Returns whether a remote coordinator may use the values, so that only it can end the claim. */
  public boolean isReleased() {
    return holds != null;
  }

  public @Nullable Reservation findOpenReservation(ObjectName channel) {
    for (Reservation reservation : reservations) {
      if (reservation.access() == PutAccess.OPEN && reservation.channel().equals(channel)) {
        return reservation;
      }
    }
    return null;
  }
}
