package lockstep.peer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.peer.ControlMessage.Attestation;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.ControlMessage.Ping;
import lockstep.peer.PeerHello.Boot;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far each peer said that its log was durable. A peer cannot tell from its own files
 * that they were rolled back; it can from these observations. Thread-safe, except where noted.
 */
public final class Witness {
  private static final int MAX_BOOTS_PER_NODE = 8;

  /** What a peer has reported in one boot. */
  public static final class BootRecord {
    private final Boot boot;
    private final AtomicLong syncedPosition = new AtomicLong();

    /** Control loop only, like {@link #unobservedNodeIds}. */
    private boolean isVerified;

    /** The nodes with which the peer may have continued after its last ping; null before one. */
    private @Nullable List<Integer> unobservedNodeIds;

    private BootRecord(Boot boot) {
      this.boot = boot;
    }

    /** Must be called before any acknowledgement or vote that {@code position} covers counts. */
    public void observe(long position) {
      if (position > syncedPosition.get()) {
        syncedPosition.accumulateAndGet(position, Math::max);
      }
    }

    void observePing(Ping ping) {
      observe(ping.syncedPosition());
      isVerified |= ping.isVerified();
      unobservedNodeIds = ping.livePeerIds();
    }

    /** Records that the peer's process ended while it was in contact with this node. */
    void observeExit() {
      unobservedNodeIds = List.of();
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
  List<Observation> getObservations(Boot current) {
    return listOtherBoots(current).stream()
        .map(other -> new Observation(other.boot, other.syncedPosition.get()))
        .toList();
  }

  /**
   * Returns null unless this node has seen a verified boot of the data directory of {@code
   * current}, and every boot since. Control loop only.
   */
  @Nullable Attestation createAttestation(Boot current) {
    List<BootRecord> records = listOtherBoots(current);
    Set<Integer> unobservedNodeIds = new TreeSet<>();
    long expectedCounter = current.bootCounter() - 1;
    for (int index = records.size() - 1; index >= 0; index--) {
      BootRecord record = records.get(index);
      if (record.boot.bootCounter() != expectedCounter-- || record.unobservedNodeIds == null) {
        return null;
      }
      unobservedNodeIds.addAll(record.unobservedNodeIds);
      if (record.isVerified) {
        return new Attestation(List.copyOf(unobservedNodeIds));
      }
    }
    return null;
  }

  private synchronized List<BootRecord> listOtherBoots(Boot current) {
    return recordsByNode.getOrDefault(current.nodeId(), List.of()).stream()
        .filter(other -> other.boot.incarnation() == current.incarnation())
        .filter(other -> !other.boot.equals(current))
        .toList();
  }
}
