package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import lockstep.shard.ordering.KeyScheduler;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reads, watches and acknowledgements of a key that is granted to another shard, which
 * may already have committed a write to it.
 *
 * <p>A waiter waits only for the claims that held the key when it arrived. A later claim cannot
 * have committed before then, and its write is applied after those of the claims that executed
 * earlier.
 */
final class ReleaseWaiters {

  private final class Waiter implements RunningRequest, Runnable {
    final Object key;
    final long holdCount = scheduler.getHoldCount();
    final Runnable task;
    final @Nullable IntConsumer onStuck;
    boolean isStopped;

    Waiter(Object key, Runnable task, @Nullable IntConsumer onStuck) {
      this.onStuck = onStuck;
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
  private final KeyScheduler scheduler;
  private final Map<Object, Set<Waiter>> waitersByKey = new LinkedHashMap<>();

  ReleaseWaiters(LeaderLog log, KeyScheduler scheduler) {
    this.scheduler = scheduler;
    this.log = log;
  }

  /** Returns whether an {@link ObjectName} or a {@link DeliveryId} is granted to another shard. */
  boolean isGranted(Object key) {
    return scheduler.findHolder(key) != null;
  }

  boolean isStuck(Object key) {
    return StuckKeys.isStuck(log, scheduler, key);
  }

  /** Runs {@code task} when the current grants of {@code key} end, unless the result is stopped. */
  RunningRequest addWaiter(Object key, Runnable task) {
    return addWaiter(key, task, null);
  }

  /** If {@code key} gets stuck first, {@code onStuck} gets the unreachable shard instead. */
  RunningRequest addWaiter(Object key, Runnable task, @Nullable IntConsumer onStuck) {
    Waiter waiter = new Waiter(key, task, onStuck);
    waitersByKey.computeIfAbsent(key, unused -> new LinkedHashSet<>()).add(waiter);
    return waiter;
  }

  /** Returns the shard to which {@code key} is granted. */
  int getHolderShard(Object key) {
    return requireNonNull(scheduler.findHolder(key)).coordinator;
  }

  void handleTick() {
    for (Object key : waitersByKey.keySet().stream().filter(this::isStuck).toList()) {
      for (Waiter waiter : List.copyOf(requireNonNull(waitersByKey.get(key)))) {
        if (waiter.onStuck != null) {
          waiter.stop();
          waiter.onStuck.accept(getHolderShard(key));
        }
      }
    }
  }

  /** Reacts to the end of a grant of {@code key}. */
  void resumeWaiters(Object key) {
    Set<Waiter> waiters = waitersByKey.isEmpty() ? null : waitersByKey.get(key);
    if (waiters == null) {
      return;
    }
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (scheduler.isHeldSince(key, waiter.holdCount)) {
        return;
      }
      iterator.remove();
      log.scheduleUrgently(waiter);
    }
    waitersByKey.remove(key);
  }
}
