package lockstep.shard.leader;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.KeyLock;

/**
 * Holds the reads, watches and acknowledgements of a key that is released to another shard, which
 * may already have committed a write to it.
 *
 * <p>A waiter waits only for the claims that held the key when it arrived. A later claim cannot
 * have committed before then, and its write is applied after those of the claims that executed
 * earlier.
 */
final class ReleaseWaiters {

  private final class Waiter implements RunningRequest, Runnable {
    final Object key;
    final long releaseCount = log.state.claims.getReleaseCount();
    final Runnable task;
    boolean isStopped;

    Waiter(Object key, Runnable task) {
      this.key = key;
      this.task = task;
    }

    @Override
    public void run() {
      if (!isStopped) {
        task.run();
      }
    }

    @Override
    public int getBytes() {
      return 0;
    }

    @Override
    public void stop() {
      isStopped = true;
      Set<Waiter> waiters = waitersByKey.get(key);
      if (waiters != null && waiters.remove(this) && waiters.isEmpty()) {
        waitersByKey.remove(key);
      }
    }
  }

  private final LeaderLog log;
  private final Map<Object, Set<Waiter>> waitersByKey = new HashMap<>();

  ReleaseWaiters(LeaderLog log) {
    this.log = log;
  }

  /** Returns whether an {@link ObjectName} or a {@link DeliveryId} is released to another shard. */
  boolean isReleased(Object key) {
    return log.state.claims.findLock(key) != null;
  }

  /**
   * Runs {@code task} when the current releases of {@code key} end, unless the result is stopped.
   */
  RunningRequest addWaiter(Object key, Runnable task) {
    Waiter waiter = new Waiter(key, task);
    waitersByKey.computeIfAbsent(key, unused -> new LinkedHashSet<>()).add(waiter);
    return waiter;
  }

  void resumeWaiters(Claim claim) {
    if (!waitersByKey.isEmpty()) {
      for (Object key : claim.getLockKeys()) {
        resumeWaitersOfKey(key);
      }
    }
  }

  private void resumeWaitersOfKey(Object key) {
    Set<Waiter> waiters = waitersByKey.get(key);
    if (waiters == null) {
      return;
    }
    KeyLock lock = log.state.claims.findLock(key);
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (lock != null && lock.isHeldSince(waiter.releaseCount)) {
        return;
      }
      iterator.remove();
      log.scheduleUrgently(waiter);
    }
    waitersByKey.remove(key);
  }
}
