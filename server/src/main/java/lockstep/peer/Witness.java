package lockstep.peer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import lockstep.peer.ControlMessage.Attestation;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.ControlMessage.Ping;
import lockstep.peer.ControlMessage.Progress;
import lockstep.peer.PeerHello.Boot;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far each peer said that its log was durable. A peer cannot tell from its own files
 * that they were rolled back; it can from these observations. They are complete only if this node
 * saw the peer's process end: silence may be a partition, behind which the peer continued. Control
 * loop only, except where noted.
 */
public final class Witness {
  private static final int MAX_BOOTS_PER_NODE = 8;

  /** What a peer has reported in one boot. */
  public final class BootRecord {
    private final Boot boot;
    private final AtomicLong syncedPosition = new AtomicLong();
    private boolean isVerified;

    /** The most recent ping that was sent in answer to a pong. */
    private @Nullable Ping lastPing;

    private @Nullable ProcessEnd end;

    private BootRecord(Boot boot) {
      this.boot = boot;
    }

    /**
     * Must be called before any acknowledgement or vote that {@code position} covers counts.
     * Thread-safe.
     */
    public void observe(long position) {
      if (position > syncedPosition.get()) {
        syncedPosition.accumulateAndGet(position, Math::max);
      }
    }

    void observeProgress(Progress progress) {
      observe(progress.syncedPosition());
      isVerified |= progress.isVerified();
    }

    void observePing(Ping ping) {
      observeProgress(ping.progress());
      Long pongNanos = ping.lastPongNanos();
      if (pongNanos != null) {
        lastPing = ping;
        if (end != null && pongNanos - end.nanos() > 0) {
          // A proxy or a firewall closed or refused the connection, not the peer's host.
          end = null;
        }
      }
    }

    /** Records that the process has ended, and that all of its reports have arrived. */
    void observeExit() {
      end = new ProcessEnd(readClock(), List.of());
    }

    /** Records that the process is gone, which counts only if it has just been running. */
    private void observeAbsence() {
      if (end == null && lastPing != null) {
        long silenceNanos = readClock() - Objects.requireNonNull(lastPing.lastPongNanos());
        if (silenceNanos >= 0 && silenceNanos < maxSilenceNanos) {
          end = new ProcessEnd(readClock(), lastPing.progress().livePeerIds());
        }
      }
    }
  }

  /** {@code unobservedNodeIds}: the peers that may have received later reports than this node. */
  private record ProcessEnd(long nanos, List<Integer> unobservedNodeIds) {}

  private final LongSupplier nanoClock;
  private final long maxSilenceNanos;
  private final Map<Integer, List<BootRecord>> recordsByNode = new HashMap<>();

  public Witness(LongSupplier nanoClock, long failureNanos) {
    this.nanoClock = nanoClock;
    maxSilenceNanos = 2 * failureNanos;
  }

  long readClock() {
    return nanoClock.getAsLong();
  }

  /** Reports that no process listens at the address of {@code nodeId}. */
  synchronized void observeAbsence(int nodeId) {
    recordsByNode.getOrDefault(nodeId, List.of()).forEach(BootRecord::observeAbsence);
  }

  /** Reports that {@code current} has the data directory, so that earlier boots have ended. */
  void observeStart(Boot current) {
    listOtherBoots(current).stream()
        .filter(other -> other.boot.bootCounter() < current.bootCounter())
        .forEach(BootRecord::observeAbsence);
  }

  /** Thread-safe. */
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
   * current}, and the end of that boot and of every later one.
   */
  @Nullable Attestation createAttestation(Boot current) {
    List<BootRecord> records = listOtherBoots(current);
    Set<Integer> unobservedNodeIds = new TreeSet<>();
    long expectedCounter = current.bootCounter() - 1;
    for (int index = records.size() - 1; index >= 0; index--) {
      BootRecord record = records.get(index);
      if (record.boot.bootCounter() != expectedCounter-- || record.end == null) {
        return null;
      }
      unobservedNodeIds.addAll(record.end.unobservedNodeIds());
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
