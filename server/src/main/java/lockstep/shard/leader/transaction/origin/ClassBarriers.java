package lockstep.shard.leader.transaction.origin;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.SessionGateway;
import org.jspecify.annotations.Nullable;

/**
 * Keeps ordered calls from overtaking one that has asked for a class, and that its client repeats.
 *
 * <p>Until the session attaches again, its later calls on that key are <em>held</em>: they are
 * admitted, and await their copy as after a change of leader. The client abandons them if it
 * repeats the refused call. Otherwise the next tick detaches it, and it sends them again.
 */
final class ClassBarriers {
  private static final class Barrier {
    /** By key, the first refused call since the attach of {@link #attachCount}. */
    final Map<ObjectName, Long> refusedSequences = new HashMap<>();

    final LongOpenHashSet heldSequences = new LongOpenHashSet();
    int attachCount;

    void updateAttachCount(LeaderSession session) {
      if (attachCount != session.getAttachCount()) {
        attachCount = session.getAttachCount();
        refusedSequences.clear();
      }
    }
  }

  private final SessionGateway gateway;
  private final Map<Long, Barrier> barriersBySession = new LinkedHashMap<>();

  ClassBarriers(SessionGateway gateway) {
    this.gateway = gateway;
  }

  private @Nullable Barrier findBarrier(LeaderSession session) {
    Barrier barrier = barriersBySession.isEmpty() ? null : barriersBySession.get(session.getId());
    if (barrier != null) {
      barrier.updateAttachCount(session);
    }
    return barrier;
  }

  /**
   * Returns whether the result of ordered call {@code sequence} holds the later ones on its key.
   */
  boolean recordResult(LeaderSession session, long sequence, ObjectName key) {
    Result result = session.session.findResult(sequence);
    if (result instanceof Result.RejectedAfterRun rejected) {
      result = rejected.rejection();
    }
    if (!(result instanceof Result.Failed failed && failed.allowsResubmission())) {
      return false;
    }
    Barrier barrier = barriersBySession.computeIfAbsent(session.getId(), id -> new Barrier());
    barrier.updateAttachCount(session);
    // A client that sends held calls again would otherwise wait one tick for each of them.
    if (barrier.heldSequences.contains(sequence)) {
      return false;
    }
    barrier.refusedSequences.merge(key, sequence, Math::min);
    return true;
  }

  /**
   * Returns whether ordered call {@code sequence} on {@code key} must not run, and records that.
   */
  boolean tryHoldCall(LeaderSession session, long sequence, ObjectName key) {
    Barrier barrier = findBarrier(session);
    if (barrier == null || barrier.refusedSequences.getOrDefault(key, sequence) >= sequence) {
      return false;
    }
    barrier.heldSequences.add(sequence);
    return true;
  }

  void handleTick() {
    barriersBySession.keySet().removeIf(this::tryEndBarrier);
  }

  private boolean tryEndBarrier(long sessionId) {
    LeaderSession session = gateway.findSession(sessionId);
    Barrier barrier = session == null ? null : findBarrier(session);
    if (session == null || barrier == null) {
      return true;
    } else if (!barrier.refusedSequences.isEmpty()) {
      barrier.refusedSequences.clear();
      gateway.detachSession(session, null);
    }
    barrier.heldSequences.removeIf(
        (long sequence) -> session.session.findPendingRequest(sequence) == null);
    return barrier.heldSequences.isEmpty();
  }
}
