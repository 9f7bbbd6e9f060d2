package lockstep.shard.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.ClaimTable;
import lockstep.shard.transaction.KeyLock;
import org.jspecify.annotations.Nullable;

/**
 * Decides which claim uses a key next. See "Scheduling of keys" in docs/state-machine.md.
 *
 * <p>A local claim takes no lock and no time, so it runs as soon as its keys are unlocked. A remote
 * claim locks its keys for a round trip, so remote claims go oldest first, and each takes along all
 * waiting claims of its coordinator. A waiter that is older than every holder recalls them, so the
 * oldest attempt of the cluster always advances (wound-wait).
 */
final class KeyScheduler {
  /** Each holder of a lock gets a copy of the value; this bounds the total size of the copies. */
  private static final long MAX_SHARED_BYTES = 8 << 20;

  /** Bounds the time for which new attempts can extend a lock if none of them executes. */
  private static final long MAX_OPEN_TIMESTAMP_NANOS = Duration.ofMillis(250).toNanos();

  private static final Comparator<Waiter> WAITER_ORDER =
      (first, second) -> Claim.ORDER.compare(first.claim, second.claim);

  /** Acts on the decisions. It is called between commands, so it may append more. */
  interface Listener {
    /** The local {@code claim} must now end, or call {@link #waitLocally} as not ready. */
    void onRunnable(Claim claim);

    void onReleased(Claim claim);

    void onRecalled(Claim claim);
  }

  /** Why a remote claim asks for its keys. */
  enum RequestKind {
    PROPOSED,
    EXTENDED,
    /** It has yielded them, or an earlier leader did not grant them. */
    REPEATED
  }

  private static final class Waiter {
    final Claim claim;
    final List<KeyQueue> queues = new ArrayList<>(2);

    /** Whether the claim is local and needs nothing but its keys. */
    final boolean isReady;

    Waiter(Claim claim, boolean isReady) {
      this.claim = claim;
      this.isReady = isReady;
    }
  }

  /** Exists only while a claim waits for {@link #key}. */
  private static final class KeyQueue {
    final Object key;
    final TreeSet<Waiter> waiters = new TreeSet<>(WAITER_ORDER);

    /** The waiters that a younger local claim may not overtake: local and extended ones. */
    final TreeSet<Waiter> barriers = new TreeSet<>(WAITER_ORDER);

    final TreeSet<Claim> unrecalledHolders = new TreeSet<>(Claim.ORDER);
    boolean isScheduled;

    /** Whether claims may overtake older waiters here, to join the batch that is being released. */
    boolean isBatchOpen;

    KeyQueue(Object key) {
      this.key = key;
    }
  }

  private final LeaderLog log;
  private final ClaimTable claims;
  private final Listener listener;
  private final Map<Object, KeyQueue> queues = new LinkedHashMap<>();

  /** Never iterated. */
  private final Map<Claim, Waiter> waitersByClaim = new HashMap<>();

  /** A Lamport clock. Its values affect only fairness, so each term starts a new one. */
  private long clock;

  /** The timestamp that new attempts get, or 0 if the next one advances the clock. */
  private long openTimestamp;

  private long openTimestampNanos;

  KeyScheduler(LeaderLog log, Listener listener) {
    this.log = log;
    this.listener = listener;
    claims = log.state.claims;
  }

  long getClock() {
    return clock;
  }

  /** Returns the timestamp for a new attempt, which those of about one round trip share. */
  long takeTimestamp() {
    long nowNanos = log.context.nanoTime();
    if (openTimestamp == 0 || nowNanos - openTimestampNanos > MAX_OPEN_TIMESTAMP_NANOS) {
      openTimestamp = ++clock;
      openTimestampNanos = nowNanos;
    }
    return openTimestamp;
  }

  /** Gives {@code timestamp} to no further attempt. */
  void closeTimestamp(long timestamp) {
    if (timestamp == openTimestamp) {
      openTimestamp = 0;
    }
  }

  void raiseClock(long timestamp) {
    clock = Math.max(clock, timestamp);
  }

  /** Returns whether the local {@code claim}, or a new transaction if null, may use {@code key}. */
  boolean isAvailable(Object key, @Nullable Claim claim) {
    if (claims.findLock(key) != null) {
      return false;
    }
    KeyQueue queue = findQueue(key);
    return queue == null
        || queue.barriers.isEmpty()
        || (claim != null && Claim.ORDER.compare(claim, queue.barriers.first().claim) <= 0);
  }

  /** Returns whether the local {@code claim} may use all its keys. */
  boolean canRun(Claim claim) {
    for (Object key : claim.getLockKeys()) {
      if (!isAvailable(key, claim)) {
        return false;
      }
    }
    return true;
  }

  /** Enqueues the local {@code claim}, which keeps younger claims from its keys. */
  void waitLocally(Claim claim, boolean isReady) {
    addWaiter(claim, isReady, true);
  }

  /** Releases the remote {@code claim} without telling the listener, or else enqueues it. */
  void requestLocks(Claim claim, RequestKind kind) {
    raiseClock(claim.getTimestamp());
    if (canRelease(claim, kind == RequestKind.PROPOSED)) {
      releaseClaim(claim);
    } else {
      addWaiter(claim, false, kind == RequestKind.EXTENDED);
    }
  }

  private void addWaiter(Claim claim, boolean isReady, boolean isBarrier) {
    removeWaiter(claim);
    Waiter waiter = new Waiter(claim, isReady);
    claim.hasWaited = true;
    waitersByClaim.put(claim, waiter);
    for (Object key : claim.getLockKeys()) {
      KeyQueue queue = queues.computeIfAbsent(key, this::createQueue);
      queue.waiters.add(waiter);
      if (isBarrier) {
        queue.barriers.add(waiter);
      }
      waiter.queues.add(queue);
      scheduleQueue(queue);
    }
  }

  private KeyQueue createQueue(Object key) {
    KeyQueue queue = new KeyQueue(key);
    addHolders(queue);
    return queue;
  }

  private void addHolders(KeyQueue queue) {
    KeyLock lock = claims.findLock(queue.key);
    if (lock != null) {
      lock.forEachHolder(queue.unrecalledHolders::add);
    }
  }

  /** Dequeues {@code claim}, if it waits. */
  void removeWaiter(Claim claim) {
    Waiter waiter = claim.hasWaited ? waitersByClaim.remove(claim) : null;
    if (waiter != null) {
      for (KeyQueue queue : waiter.queues) {
        queue.waiters.remove(waiter);
        queue.barriers.remove(waiter);
        scheduleQueue(queue);
      }
    }
  }

  void handleReleaseEnded(Claim claim) {
    for (Object key : claim.getLockKeys()) {
      KeyQueue queue = findQueue(key);
      if (queue != null) {
        queue.unrecalledHolders.remove(claim);
        scheduleQueue(queue);
      }
    }
  }

  /** Sends the recalls that still apply again, because a fault may have lost them. */
  void repeatRecalls() {
    for (KeyQueue queue : queues.values()) {
      addHolders(queue);
      scheduleQueue(queue);
    }
  }

  private @Nullable KeyQueue findQueue(Object key) {
    return queues.isEmpty() ? null : queues.get(key);
  }

  private void scheduleQueue(KeyQueue queue) {
    if (!queue.isScheduled) {
      queue.isScheduled = true;
      log.scheduleTask(() -> advanceQueue(queue));
    }
  }

  /** Takes one step. A step that dequeues a waiter schedules the next. */
  private void advanceQueue(KeyQueue queue) {
    queue.isScheduled = false;
    if (queue.waiters.isEmpty()) {
      queues.remove(queue.key);
      return;
    }
    Waiter barrier = queue.barriers.isEmpty() ? null : queue.barriers.first();
    Waiter oldest = queue.waiters.first();
    if (barrier != null && barrier.isReady && canRun(barrier.claim)) {
      listener.onRunnable(barrier.claim);
    } else if (oldest.claim.getCoordinator() != log.state.shard
        && canRelease(oldest.claim, false)) {
      releaseBatch(oldest);
    } else if (!queue.unrecalledHolders.isEmpty()
        && Claim.ORDER.compare(oldest.claim, queue.unrecalledHolders.first()) < 0
        && log.context.isShardReachable(queue.unrecalledHolders.first().getCoordinator())) {
      queue.unrecalledHolders.forEach(listener::onRecalled);
      queue.unrecalledHolders.clear();
    }
  }

  /** A claim that {@code isNew} may overtake older waiters to join holders of its timestamp. */
  private boolean canRelease(Claim claim, boolean isNew) {
    for (Object key : claim.getLockKeys()) {
      KeyLock lock = claims.findLock(key);
      if (lock != null && !canShare(key, lock, claim)) {
        return false;
      }
      KeyQueue queue = findQueue(key);
      if (queue != null
          && !queue.isBatchOpen
          && hasOlderWaiter(queue, claim)
          && !(isNew && lock != null && lock.getLastTimestamp() >= claim.getTimestamp())) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasOlderWaiter(KeyQueue queue, Claim claim) {
    return !queue.waiters.isEmpty() && Claim.ORDER.compare(queue.waiters.first().claim, claim) < 0;
  }

  private boolean canShare(Object key, KeyLock lock, Claim claim) {
    if (lock.getCoordinator() != claim.getCoordinator() || !(key instanceof ObjectName name)) {
      return false;
    }
    StoredObject object = log.state.objects.findObject(name);
    return object == null || (long) object.countBytes() * lock.getHolderCount() < MAX_SHARED_BYTES;
  }

  /** Releases {@code oldest}, and the claims of its coordinator that wait for the same keys. */
  private void releaseBatch(Waiter oldest) {
    releaseClaim(oldest.claim);
    listener.onReleased(oldest.claim);
    oldest.queues.forEach(queue -> queue.isBatchOpen = true);
    for (KeyQueue queue : oldest.queues) {
      for (Waiter waiter = queue.waiters.higher(oldest);
          waiter != null;
          waiter = queue.waiters.higher(waiter)) {
        if (waiter.claim.getCoordinator() == oldest.claim.getCoordinator()) {
          if (canRelease(waiter.claim, false)) {
            releaseClaim(waiter.claim);
            listener.onReleased(waiter.claim);
          } else if (waiter.queues.size() == 1) {
            // The lock has reached MAX_SHARED_BYTES.
            break;
          }
        }
      }
    }
    oldest.queues.forEach(queue -> queue.isBatchOpen = false);
  }

  private void releaseClaim(Claim claim) {
    removeWaiter(claim);
    claim.releaseNanos = log.context.nanoTime();
    log.appendCommand(new Command.Grant(claim.getCoordinator(), claim.getAttemptId()));
    for (Object key : claim.getLockKeys()) {
      KeyQueue queue = findQueue(key);
      if (queue != null) {
        queue.unrecalledHolders.add(claim);
        scheduleQueue(queue);
      }
    }
  }
}
