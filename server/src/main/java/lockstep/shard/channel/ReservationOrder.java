package lockstep.shard.channel;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of one channel that have a position among its values, in order. From version 5
 * that is each one that has waited for room, or that follows one which has a position. No later
 * value enters the channel until such a reservation has ended.
 */
public final class ReservationOrder {
  record ReservationId(long sessionId, long sequence) {}

  /** The numbers increase, and are comparable with {@link ParkedRequest#number}. */
  private record ReservationPosition(long number) {}

  private final Map<ReservationId, ReservationPosition> positions = new LinkedHashMap<>(0);

  public boolean isEmpty() {
    return positions.isEmpty();
  }

  void addReservation(long sessionId, long sequence, long number) {
    positions.put(new ReservationId(sessionId, sequence), new ReservationPosition(number));
  }

  void removeReservation(long sessionId, long sequence) {
    if (!positions.isEmpty()) {
      positions.remove(new ReservationId(sessionId, sequence));
    }
  }

  /** Returns null for a reservation that has no position. */
  public @Nullable Long findNumber(long sessionId, long sequence) {
    ReservationPosition position = positions.get(new ReservationId(sessionId, sequence));
    return position == null ? null : position.number;
  }

  public boolean hasNumberUpTo(long number) {
    return !positions.isEmpty() && positions.values().iterator().next().number <= number;
  }

  List<ReservationId> listReservations() {
    return List.copyOf(positions.keySet());
  }

  /** Numbers {@code reservations} below all parked requests. */
  void restoreReservations(List<ReservationId> reservations) {
    long number = -reservations.size();
    for (ReservationId reservation : reservations) {
      positions.put(reservation, new ReservationPosition(number++));
    }
  }
}
