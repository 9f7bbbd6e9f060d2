package lockstep.shard.transaction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage.KeyLoad;
import lockstep.shard.channel.Reservation;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/** The position of one attempt in the queues of its keys on this shard. */
public final class Claim {
  public static final Comparator<Claim> ORDER =
      Comparator.<Claim>comparingLong(claim -> claim.timestamp)
          .thenComparingInt(Claim::getCoordinator)
          .thenComparingLong(Claim::getAttemptId);

  private final int coordinator;
  private final long attemptId;
  final List<KeyQueue> queues = new ArrayList<>(2);
  Footprint footprint = Footprint.EMPTY;
  final List<Reservation> reservations = new ArrayList<>(0);
  long timestamp;

  /** The number of {@link #queues} that another claim heads. */
  int blockedCount;

  boolean isSequenced;
  boolean isReleased;

  Claim(int coordinator, long attemptId, long timestamp) {
    this.coordinator = coordinator;
    this.attemptId = attemptId;
    this.timestamp = timestamp;
  }

  public int getCoordinator() {
    return coordinator;
  }

  public long getAttemptId() {
    return attemptId;
  }

  public Footprint getFootprint() {
    return footprint;
  }

  public List<Reservation> getReservations() {
    return reservations;
  }

  public long getTimestamp() {
    return timestamp;
  }

  public boolean isBlocked() {
    return blockedCount > 0;
  }

  /** Returns whether a remote coordinator may use the values, so that only it can end the claim. */
  public boolean isReleased() {
    return isReleased;
  }

  public @Nullable Reservation findOpenReservation(ObjectName channel) {
    for (Reservation reservation : reservations) {
      if (reservation.access() == PutAccess.OPEN && reservation.channel().equals(channel)) {
        return reservation;
      }
    }
    return null;
  }

  /** Returns the objects that other claims are queued on too, with the number of those claims. */
  public List<KeyLoad> findBusyKeys() {
    List<KeyLoad> loads = List.of();
    for (KeyQueue queue : queues) {
      if (queue.getSize() > 1 && queue.key instanceof ObjectName name) {
        loads = loads.isEmpty() ? new ArrayList<>(2) : loads;
        loads.add(new KeyLoad(name, queue.getSize() - 1));
      }
    }
    return loads;
  }

  /** Returns the claims that wait behind this one, which must not be blocked. */
  public List<Claim> findWaitingClaims() {
    List<Claim> claims = new ArrayList<>();
    queues.forEach(queue -> claims.addAll(queue.waitingClaims));
    return claims;
  }
}
