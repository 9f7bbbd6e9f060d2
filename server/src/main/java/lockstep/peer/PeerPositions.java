package lockstep.peer;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.PeerHello.Boot;

/**
 * Remembers how far each peer said that its log was durable, in its last boots. These observations
 * can show a peer that its disk was rolled back, but never that it is current. Thread-safe.
 */
public final class PeerPositions {
  private static final int MAX_BOOTS_PER_NODE = 8;

  private final Map<Integer, Map<Boot, AtomicLong>> positionsByNode = new HashMap<>();

  /** Returns the receiver of the synced positions that {@code boot} reports. */
  synchronized LongConsumer createObserver(Boot boot) {
    Map<Boot, AtomicLong> positions =
        positionsByNode.computeIfAbsent(boot.nodeId(), nodeId -> new LinkedHashMap<>());
    AtomicLong maxPosition = positions.computeIfAbsent(boot, unused -> new AtomicLong());
    if (positions.size() > MAX_BOOTS_PER_NODE) {
      positions.remove(positions.keySet().iterator().next());
    }
    return position -> {
      if (position > maxPosition.get()) {
        maxPosition.accumulateAndGet(position, Math::max);
      }
    };
  }

  /** Returns whether no other boot of its node has first connected after {@code boot}. */
  synchronized boolean isLastBoot(Boot boot) {
    return positionsByNode.getOrDefault(boot.nodeId(), Map.of()).keySet().stream()
        .reduce((earlier, later) -> later)
        .filter(boot::equals)
        .isPresent();
  }

  /** Returns the observations of other boots on the data directory of {@code current}. */
  synchronized List<Observation> listObservations(Boot current) {
    return positionsByNode.getOrDefault(current.nodeId(), Map.of()).entrySet().stream()
        .filter(other -> other.getKey().incarnation() == current.incarnation())
        .filter(other -> !other.getKey().equals(current))
        .map(other -> new Observation(other.getKey(), other.getValue().get()))
        .toList();
  }
}
