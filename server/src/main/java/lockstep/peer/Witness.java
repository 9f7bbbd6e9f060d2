package lockstep.peer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import lockstep.peer.ControlMessage.Attestation;
import lockstep.peer.ControlMessage.Observation;
import lockstep.peer.ControlMessage.Ping;
import lockstep.peer.ControlMessage.Progress;
import lockstep.peer.PeerHello.Boot;
import lockstep.raft.RaftTimeouts;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far each peer said that its log was durable. A peer cannot tell from its own files
 * that they were rolled back; it can from these observations. They are complete only if this node
 * saw the peer's process end: silence may be a partition, behind which the peer continued, or
 * started again. Thread-safe.
 */
public final class Witness {
  /** Failure timeouts after a ping within which a closed port shows the end of its sender. */
  static final int SILENCE_TIMEOUT_COUNT = 2;

  private static final int MAX_BOOTS_PER_NODE = 8;

  /** What a peer has reported in one boot. */
  public final class BootRecord {
    private final Boot boot;
    private final AtomicLong syncedPosition = new AtomicLong();
    private boolean isVerified;

    private @Nullable Ping lastPing;

    /** When the process was last known to run. */
    private long runningNanos = readClock();

    private boolean hasReceivedPong;
    private @Nullable ProcessEnd end;

    /** When it was last known that no later boot listens. */
    private long checkNanos = runningNanos;

    private boolean hasSuccessor;

    /** When its port was first refused, if that was soon after {@link #runningNanos}. */
    private @Nullable Long refusalNanos;

    /** When it announced the end of its reports; null if it is known to have run since. */
    private @Nullable Long reportsEndNanos;

    /** The peers with which a later boot that has no record may have committed entries. */
    private final Set<Integer> gapNodeIds = new TreeSet<>();

    private BootRecord(Boot boot) {
      this.boot = boot;
    }

    /** Must be called before any acknowledgement or vote that {@code position} covers counts. */
    public void observe(long position) {
      if (position > syncedPosition.get()) {
        syncedPosition.accumulateAndGet(position, Math::max);
      }
    }

    private void observeProgress(Progress progress) {
      observe(progress.syncedPosition());
      isVerified |= progress.isVerified();
    }

    private void observePing(Ping ping) {
      observeProgress(ping.progress());
      if (lastPing == null || ping.nanos() - lastPing.nanos() >= 0) {
        lastPing = ping;
      }
      Long pongNanos = ping.lastPongNanos();
      if (pongNanos == null) {
        return;
      }
      hasReceivedPong = true;
      runningNanos = pongNanos;
      refusalNanos = null;
      if (reportsEndNanos != null && pongNanos - reportsEndNanos > 0) {
        reportsEndNanos = null;
      }
      if (end != null && pongNanos - end.nanos() > 0) {
        // A proxy or a firewall closed or refused the connection, not the peer's host.
        end = null;
      }
      if (pongNanos - checkNanos > 0) {
        checkNanos = pongNanos;
        gapNodeIds.clear();
      }
    }

    /** Records that the process is gone, which counts only if it has just been running. */
    private void observeAbsence() {
      long silenceNanos = readClock() - runningNanos;
      // A process that had no pong did not wait for this node to learn of its live peers.
      if (end == null && (hasReceivedPong || !isVerified)) {
        if (silenceNanos >= 0 && silenceNanos < maxSilenceNanos) {
          end =
              new ProcessEnd(
                  readClock(), lastPing == null ? List.of() : lastPing.exchangingPeerIds());
        }
      }
    }

    private void observeRefusal() {
      if (!isVerified) {
        observeAbsence();
      } else if (refusalNanos == null && readClock() - runningNanos < maxGapNanos) {
        refusalNanos = readClock();
      }
    }

    /**
     * Returns whether a firewall explains the refusals best: no exit has followed them, although
     * the reports would have shown one, and the host had no time to reboot before them.
     */
    private boolean isBehindFirewall() {
      return end == null
          && reportsEndNanos == null
          && refusalNanos != null
          && readClock() - refusalNanos >= maxSilenceNanos;
    }

    /** Records the time since the last check, if a whole boot may have promised something in it. */
    private void detectGap(long nanos) {
      if (!hasSuccessor && nanos - checkNanos >= maxGapNanos) {
        gapNodeIds.addAll(
            directory.listPeerIds(
                peer -> !isAbsentSince(peer.getNodeId(), checkNanos + maxGapNanos)));
      }
      if (nanos - checkNanos > 0) {
        checkNanos = nanos;
      }
    }
  }

  /** {@code unobservedNodeIds}: the peers that may have received later reports than this node. */
  private record ProcessEnd(long nanos, List<Integer> unobservedNodeIds) {}

  /** A period in which a peer's port was regularly found unserved. */
  private record Absence(long startNanos, long endNanos) {}

  private final LongSupplier nanoClock;
  private final PeerDirectory directory;
  private final long maxSilenceNanos;
  private final long maxGapNanos;
  private final Map<Integer, List<BootRecord>> recordsByNode = new HashMap<>();
  private final Map<Integer, Absence> absencesByNode = new HashMap<>();

  public Witness(LongSupplier nanoClock, PeerDirectory directory, RaftTimeouts timeouts) {
    this.nanoClock = nanoClock;
    this.directory = directory;
    maxSilenceNanos = SILENCE_TIMEOUT_COUNT * timeouts.failureNanos();
    maxGapNanos = timeouts.getStartDelayNanos() - timeouts.failureNanos();
  }

  long readClock() {
    return nanoClock.getAsLong();
  }

  synchronized void observeProgress(Boot boot, Progress progress) {
    getRecord(boot).observeProgress(progress);
  }

  synchronized void observePing(Boot boot, Ping ping) {
    absencesByNode.remove(boot.nodeId());
    getRecord(boot).observePing(ping);
    for (BootRecord other : recordsByNode.getOrDefault(boot.nodeId(), List.of())) {
      if (other.boot.incarnation() != boot.incarnation()) {
        // The node is running on another directory, so not on this one.
        other.detectGap(readClock());
      }
    }
  }

  /** Reports that {@code boot} has closed the connection on which its exit would be observed. */
  synchronized void observeReportsEnd(Boot boot) {
    getRecord(boot).reportsEndNanos = readClock();
  }

  /** Reports that the process has ended, and that all of its reports have arrived. */
  synchronized void observeExit(Boot boot) {
    getRecord(boot).end = new ProcessEnd(readClock(), List.of());
  }

  /**
   * Reports that the address of {@code nodeId} refuses connections. A firewall can do that for a
   * running process, so it ends only the boots that did not complete their start.
   */
  synchronized void observeAbsence(int nodeId) {
    List<Integer> hiddenNodeIds =
        directory.listPeerIds(peer -> peer.getNodeId() != nodeId && isHidden(peer.getNodeId()));
    for (BootRecord record : recordsByNode.getOrDefault(nodeId, List.of())) {
      record.observeRefusal();
      if (!record.hasSuccessor && readClock() - record.runningNanos >= maxGapNanos) {
        // The firewall that hides those peers may also hide a later boot of this node.
        record.gapNodeIds.addAll(hiddenNodeIds);
      }
    }
    observeUnservedPort(nodeId, readClock());
  }

  private boolean isHidden(int nodeId) {
    List<BootRecord> records = recordsByNode.getOrDefault(nodeId, List.of());
    return !records.isEmpty() && records.get(records.size() - 1).isBehindFirewall();
  }

  /** Reports that at {@code nanos} no process served the port of {@code nodeId}. */
  synchronized void observeUnservedPort(int nodeId, long nanos) {
    absencesByNode.merge(
        nodeId,
        new Absence(nanos, nanos),
        (known, next) ->
            nanos - known.endNanos() < maxGapNanos ? new Absence(known.startNanos(), nanos) : next);
    recordsByNode.getOrDefault(nodeId, List.of()).forEach(record -> record.detectGap(nanos));
  }

  private boolean isAbsentSince(int nodeId, long nanos) {
    Absence absence = absencesByNode.get(nodeId);
    return absence != null
        && absence.startNanos() - nanos <= 0
        && readClock() - absence.endNanos() < maxGapNanos;
  }

  /** Reports that {@code current} has the data directory, so that earlier boots have ended. */
  synchronized void observeStart(Boot current) {
    for (BootRecord other : listOtherBoots(current)) {
      if (other.boot.bootCounter() < current.bootCounter()) {
        other.observeAbsence();
        other.detectGap(readClock());
        other.hasSuccessor = true;
      }
    }
  }

  public synchronized BootRecord getRecord(Boot boot) {
    List<BootRecord> records =
        recordsByNode.computeIfAbsent(boot.nodeId(), id -> new ArrayList<>());
    for (BootRecord existing : records) {
      if (existing.boot.equals(boot)) {
        return existing;
      }
    }
    if (records.size() == MAX_BOOTS_PER_NODE) {
      evictRecord(records);
    }
    BootRecord created = new BootRecord(boot);
    records.add(created);
    return created;
  }

  /** Keeps the last verified boot, and merges the unverified one after it into it. */
  private static void evictRecord(List<BootRecord> records) {
    BootRecord first = records.get(0);
    BootRecord second = records.get(1);
    if (second.end == null || records.stream().skip(1).anyMatch(record -> record.isVerified)) {
      records.remove(0);
    } else {
      first.gapNodeIds.addAll(second.gapNodeIds);
      first.gapNodeIds.addAll(second.end.unobservedNodeIds());
      records.remove(1);
    }
  }

  /** Returns the observations of other boots on the data directory of {@code current}. */
  List<Observation> getObservations(Boot current) {
    return listOtherBoots(current).stream()
        .map(other -> new Observation(other.boot, other.syncedPosition.get()))
        .toList();
  }

  /**
   * Returns null unless this node has seen a verified boot of the data directory of {@code
   * current}, and the end of that boot and of every later one that it knows.
   */
  synchronized @Nullable Attestation createAttestation(Boot current) {
    List<BootRecord> records = listOtherBoots(current);
    Set<Integer> unobservedNodeIds = new TreeSet<>();
    long laterCounter = current.bootCounter();
    for (int index = records.size() - 1; index >= 0; index--) {
      BootRecord record = records.get(index);
      if (record.boot.bootCounter() >= laterCounter || record.end == null || !record.hasSuccessor) {
        return null;
      }
      laterCounter = record.boot.bootCounter();
      unobservedNodeIds.addAll(record.end.unobservedNodeIds());
      unobservedNodeIds.addAll(record.gapNodeIds);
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
