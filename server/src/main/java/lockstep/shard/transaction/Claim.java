package lockstep.shard.transaction;

import java.util.Comparator;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.Reservation;
import lockstep.shard.collection.IdTable;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import org.jspecify.annotations.Nullable;

/** The part of another shard's attempt that this shard has granted. */
public final class Claim extends IdTable.Entry {
  /** All replicas order two claims alike. */
  public static final Comparator<Claim> ORDER =
      Comparator.comparingLong(Claim::getRank)
          .thenComparingInt(Claim::getCoordinator)
          .thenComparingLong(Claim::getId);

  /** The state of a request whose result is up to the coordinator of {@code claim}. */
  public record Binding(Claim claim, Session session, long sequence) implements PendingRequest {
    @Override
    public void cancel() {
      claim.binding = null;
    }

    @Override
    public boolean isAbandonable() {
      return false;
    }
  }

  private final long rank;
  private final int step;
  private final long lowestPosition;
  final Footprint footprint;

  /** These repeat {@link #footprint}, which is rarely in the CPU cache when the claim ends. */
  final int deliveryCount;

  final boolean hasPutChannels;

  /** Immutable. */
  List<Reservation> reservations = List.of();

  @Nullable Binding binding;

  Claim(
      int coordinator,
      long attemptId,
      int step,
      long rank,
      long lowestPosition,
      Footprint footprint) {
    super(coordinator, attemptId);
    this.lowestPosition = lowestPosition;

    this.step = step;
    this.rank = rank;
    this.footprint = footprint;
    deliveryCount = footprint.deliveries().size();
    hasPutChannels = !footprint.putChannels().isEmpty();
  }

  /** Returns this shard's lower bound on the position of the attempt. */
  public long getLowestPosition() {
    return lowestPosition;
  }

  public int getCoordinator() {
    return getNamespace();
  }

  public int getStep() {
    return step;
  }

  public long getRank() {
    return rank;
  }

  public Footprint getFootprint() {
    return footprint;
  }

  public List<Reservation> getReservations() {
    return reservations;
  }

  /** Returns the request that {@code origin}, this shard, has forwarded to the attempt, if any. */
  public @Nullable RequestId findRequest(int origin) {
    return binding == null
        ? null
        : new RequestId(origin, binding.session().getId(), binding.sequence());
  }

  void bindRequest(Session session, long sequence) {
    binding = new Binding(this, session, sequence);
    session.setPending(sequence, binding);
  }

  @Nullable Reservation findOpenReservation(ObjectName channel) {
    for (Reservation reservation : reservations) {
      if (reservation.access().isOpen() && reservation.channel().equals(channel)) {
        return reservation;
      }
    }
    return null;
  }
}
