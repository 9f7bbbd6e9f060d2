package lockstep.peer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.PeerHello.Boot;

/**
 * Remembers how far each peer said that its log was durable. A peer cannot tell from its own files
 * that they were rolled back; it can from these observations. Thread-safe.
 */
public final class Witness {
  private static final int MAX_BOOTS_PER_NODE = 8;

  /** The highest position that a peer has reported in one boot. */
  public static final class BootRecord {
    private final Boot boot;
    private final AtomicLong syncedPosition = new AtomicLong();

    private BootRecord(Boot boot) {
      this.boot = boot;
    }

    /** Must be called before any acknowledgement or vote that {@code position} covers counts. */
    public void observe(long position) {
      if (position > syncedPosition.get()) {
        syncedPosition.accumulateAndGet(position, Math::max);
      }
    }
  }

  private final Map<Integer, List<BootRecord>> recordsByNode = new HashMap<>();

  public synchronized BootRecord getRecord(Boot boot) {
    List<BootRecord> records =
        recordsByNode.computeIfAbsent(boot.nodeId(), id -> new ArrayList<>());
    for (BootRecord existing : records) {
      if (existing.boot.equals(boot)) {
        return existing;
      }
    }
    if (records.size() == MAX_BOOTS_PER_NODE) {
      records.remove(0);
    }
    BootRecord created = new BootRecord(boot);
    records.add(created);
    return created;
  }

  /** Returns the observations of other boots on the data directory of {@code current}. */
  synchronized List<Observation> getObservations(Boot current) {
    return recordsByNode.getOrDefault(current.nodeId(), List.of()).stream()
        .filter(other -> other.boot.incarnation() == current.incarnation())
        .filter(other -> !other.boot.equals(current))
        .map(other -> new Observation(other.boot, other.syncedPosition.get()))
        .toList();
  }
}
