package lockstep.shard.leader.ordering;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.Ticket;
import org.jspecify.annotations.Nullable;

/**
 * The keys that are granted to other shards, which may already have committed writes to them, and
 * the reads, watches and acknowledgements that wait for those grants. A key is stuck while its
 * coordinator is unreachable.
 *
 * <p>A waiter waits only for the claims that held the key when it arrived. A later claim cannot
 * have committed before then, and its write is applied after those of the claims that executed
 * earlier.
 */
public final class GrantedKeys implements KeyScheduler.Listener {

  private final class Waiter extends RunningRequest implements Runnable {
    final Object key;
    final long holdCount = scheduler.getHoldCount();
    final Runnable task;
    final @Nullable IntConsumer onStuck;
    boolean isStopped;

    Waiter(Object key, Runnable task, @Nullable IntConsumer onStuck) {
      super(0);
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
    protected void stop() {
      isStopped = true;
      Set<Waiter> waiters = waitersByKey.get(key);
      if (waiters != null && waiters.remove(this) && waiters.isEmpty()) {
        waitersByKey.remove(key);
      }
    }
  }

  private final Term term;
  private final KeyScheduler scheduler;
  private final Map<Object, Set<Waiter>> waitersByKey = new LinkedHashMap<>();

  public GrantedKeys(Term term, KeyScheduler scheduler) {
    this.term = term;
    this.scheduler = scheduler;
  }

  /** Returns whether an {@link ObjectName} or a {@link DeliveryId} is granted to another shard. */
  public boolean isGranted(Object key) {
    return scheduler.findHolder(key) != null;
  }

  public boolean isStuck(Object key) {
    Ticket holder = scheduler.findHolder(key);
    return holder != null && !term.context.isShardReachable(holder.coordinator);
  }

  public boolean hasStuckKey(Footprint footprint) {
    for (int index = 0; index < footprint.countNames(); index++) {
      if (isStuck(KeyScheduler.getKey(footprint, index))) {
        return true;
      }
    }
    return false;
  }

  /** Runs {@code task} when the current grants of {@code key} end, unless the result is stopped. */
  public RunningRequest addWaiter(Object key, Runnable task) {
    return addWaiter(key, task, null);
  }

  /** If {@code key} gets stuck first, {@code onStuck} gets the unreachable shard instead. */
  public RunningRequest addWaiter(Object key, Runnable task, @Nullable IntConsumer onStuck) {
    Waiter waiter = new Waiter(key, task, onStuck);
    waitersByKey.computeIfAbsent(key, unused -> new LinkedHashSet<>()).add(waiter);
    return waiter;
  }

  /** Returns the shard to which {@code key} is granted. */
  public int getHolderShard(Object key) {
    return requireNonNull(scheduler.findHolder(key)).coordinator;
  }

  public void handleTick() {
    for (Object key : waitersByKey.keySet().stream().filter(this::isStuck).toList()) {
      for (Waiter waiter : List.copyOf(requireNonNull(waitersByKey.get(key)))) {
        if (waiter.onStuck != null) {
          waiter.stop();
          waiter.onStuck.accept(getHolderShard(key));
        }
      }
    }
  }

  @Override
  public void onHoldEnded(Object key) {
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
      term.scheduleUrgently(waiter);
    }
    waitersByKey.remove(key);
  }
}
