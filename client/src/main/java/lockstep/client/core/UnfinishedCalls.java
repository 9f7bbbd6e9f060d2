package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.client.session.ClientCommand;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Makes a command on a key follow the client's earlier ordered calls on it, such as {@code
 * swap-async!}. Those go to the key's home, and any other path to a key that has moved is shorter.
 * See journal/reads-after-asynchronous-swaps.md.
 */
final class UnfinishedCalls {
  /** Consecutive ordered calls that started within one tick, and the commands that follow them. */
  static final class Batch {
    /** Null for the calls on all moved keys. */
    private final @Nullable ObjectName key;

    private final ArrayDeque<Batch> queue;
    private final long startTick;
    private final List<Waiter> waiters = new ArrayList<>();
    private int callCount;

    private Batch(@Nullable ObjectName key, ArrayDeque<Batch> queue, long startTick) {
      this.key = key;
      this.queue = queue;
      this.startTick = startTick;
    }
  }

  private static final class Waiter {
    final ClientCommand command;
    final boolean failsFast;
    final Runnable action;
    int batchCount;

    /** The start of the oldest batch on its keys. */
    long oldestTick = Long.MAX_VALUE;

    Waiter(ClientCommand command, boolean failsFast, Runnable action) {
      this.command = command;
      this.failsFast = failsFast;
      this.action = action;
    }
  }

  private final Router router;
  private final ClientScheduler scheduler;
  private final Map<ObjectName, ArrayDeque<Batch>> batchesByKey = new HashMap<>();

  /**
   * A transaction can discover any key, so it follows all calls on keys that are known to have
   * moved. After a whole tick those have reached their pool, or must not delay unrelated work.
   */
  private final ArrayDeque<Batch> movedKeyBatches = new ArrayDeque<>();

  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private long tick;

  UnfinishedCalls(Router router, ClientScheduler scheduler) {
    this.router = router;
    this.scheduler = scheduler;
  }

  /** Counts an ordered call on {@code key}, until the result is passed to {@link #removeCall}. */
  Batch addCall(ObjectName key) {
    return addCall(key, batchesByKey.computeIfAbsent(key, unused -> new ArrayDeque<>(1)));
  }

  /** As {@link #addCall(ObjectName)}, in addition to it, if the key has moved. */
  Batch addCallOnMovedKey() {
    return addCall(null, movedKeyBatches);
  }

  private Batch addCall(@Nullable ObjectName key, ArrayDeque<Batch> queue) {
    Batch batch = queue.peekLast();
    if (batch == null || batch.startTick != tick || !batch.waiters.isEmpty()) {
      batch = new Batch(key, queue, tick);
      queue.add(batch);
    }
    batch.callCount++;
    return batch;
  }

  void removeCall(Batch batch) {
    batch.callCount--;
    ArrayDeque<Batch> queue = batch.queue;
    while (!queue.isEmpty() && queue.element().callCount == 0) {
      Batch finished = queue.remove();
      if (queue.isEmpty() && batch.key != null) {
        batchesByKey.remove(batch.key);
      }
      releaseWaiters(finished);
    }
  }

  private void releaseWaiters(Batch batch) {
    for (Waiter waiter : batch.waiters) {
      if (--waiter.batchCount == 0 && waiters.remove(waiter)) {
        waiter.action.run();
      }
    }
  }

  /** Returns the keys with unfinished calls that satisfy {@code condition}. */
  List<ObjectName> listKeys(Predicate<ObjectName> condition) {
    return batchesByKey.keySet().stream().filter(condition).toList();
  }

  /**
   * Runs {@code action} once the present calls on {@code keys} have finished, unless {@code
   * command} has failed by then.
   */
  void followCalls(
      ClientCommand command,
      List<ObjectName> keys,
      boolean canDiscoverKeys,
      boolean failsFast,
      Runnable action) {
    Waiter waiter = null;
    for (int index = 0; index < keys.size() && !batchesByKey.isEmpty(); index++) {
      ArrayDeque<Batch> queue = batchesByKey.get(keys.get(index));
      if (queue != null) {
        waiter = waiter == null ? new Waiter(command, failsFast, action) : waiter;
        waiter.oldestTick = Math.min(waiter.oldestTick, queue.element().startTick);
        addWaiter(queue, waiter);
      }
    }
    if (canDiscoverKeys && !movedKeyBatches.isEmpty()) {
      waiter = waiter == null ? new Waiter(command, failsFast, action) : waiter;
      addWaiter(movedKeyBatches, waiter);
    }
    if (waiter == null) {
      action.run();
    } else if (!tryFailFast(waiter)) {
      waiters.add(waiter);
    }
  }

  private static void addWaiter(ArrayDeque<Batch> queue, Waiter waiter) {
    queue.getLast().waiters.add(waiter);
    waiter.batchCount++;
  }

  /** A call that lasts for a whole tick of an outage is presumed to need the lost shard. */
  private boolean tryFailFast(Waiter waiter) {
    ShardClient lostShard =
        waiter.failsFast && waiter.oldestTick < tick - 1 ? router.findShardWithOutage() : null;
    if (lostShard != null) {
      waiter.command.fail(RequestFailure.createUnreachable(lostShard.index));
    }
    return lostShard != null;
  }

  void handleTick() {
    tick++;
    while (!movedKeyBatches.isEmpty()
        && (movedKeyBatches.element().startTick < tick - 1
            || movedKeyBatches.element().callCount == 0)) {
      releaseWaiters(movedKeyBatches.remove());
    }
    waiters.removeIf(this::tryFailFast);
  }

  void scanDeadlines(long now) {
    waiters.removeIf(waiter -> tryExpire(waiter.command, now));
  }

  private boolean tryExpire(ClientCommand command, long now) {
    boolean isExpired = scheduler.checkExpiry(command, now);
    if (isExpired) {
      command.fail(
          RequestFailure.createUnavailable(
              command.describeTimeout()
                  + ": an earlier asynchronous call of this client on the same object is"
                  + " unfinished"));
    }
    return isExpired;
  }

  void failAll(RequestFailure failure) {
    waiters.forEach(waiter -> waiter.command.fail(failure));
    waiters.clear();
  }
}
