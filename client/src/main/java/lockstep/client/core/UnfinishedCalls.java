package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
 * A transaction can discover any key, so it also follows all ordered calls of its own thread. See
 * journal/reads-after-asynchronous-swaps.md.
 */
final class UnfinishedCalls {
  /** Consecutive ordered calls that started within one tick, and the commands that follow them. */
  static final class Batch {
    /** Null for the calls on all moved keys, and for those of a thread. */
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

  /** By thread and home shard. Each tick removes the empty queues. */
  private final Map<Long, Map<ShardClient, ArrayDeque<Batch>>> batchesByThread =
      new LinkedHashMap<>();

  private final Map<ObjectName, CallRepetition> repetitions = new HashMap<>();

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

  /** As {@link #addCall(ObjectName)}, in addition to it, for a key whose home is {@code shard}. */
  Batch addCallOfThread(long threadId, ShardClient shard) {
    return addCall(
        null,
        batchesByThread
            .computeIfAbsent(threadId, unused -> new LinkedHashMap<>(2))
            .computeIfAbsent(shard, unused -> new ArrayDeque<>(1)));
  }

  @Nullable CallRepetition findRepetition(ObjectName key) {
    return repetitions.isEmpty() ? null : repetitions.get(key);
  }

  /** Starts to repeat the calls on {@code key}, which include {@code call}, unless it has. */
  CallRepetition getRepetition(CallRequest call, ObjectName key) {
    return repetitions.computeIfAbsent(
        key,
        unused -> {
          int count =
              requireNonNull(batchesByKey.get(key)).stream()
                  .mapToInt(batch -> batch.callCount)
                  .sum();
          return new CallRepetition(
              router, scheduler, key, CallList.listOrderedCalls(call, key, count));
        });
  }

  void removeRepetition(ObjectName key) {
    repetitions.remove(key);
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
    if (batch.waiters.isEmpty()) {
      return;
    }
    List<Waiter> released = List.copyOf(batch.waiters);
    batch.waiters.clear();
    for (Waiter waiter : released) {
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
    followCalls(command, keys, canDiscoverKeys, /* threadId= */ 0, failsFast, action);
  }

  /** A command that {@code canDiscoverKeys} also follows the calls of thread {@code threadId}. */
  void followCalls(
      ClientCommand command,
      List<ObjectName> keys,
      boolean canDiscoverKeys,
      long threadId,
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
    if (canDiscoverKeys && !batchesByThread.isEmpty()) {
      for (var entry : batchesByThread.getOrDefault(threadId, Map.of()).entrySet()) {
        if (!entry.getValue().isEmpty() && !isStuck(entry.getKey(), entry.getValue())) {
          waiter = waiter == null ? new Waiter(command, failsFast, action) : waiter;
          addWaiter(entry.getValue(), waiter);
        }
      }
    }
    if (waiter == null) {
      action.run();
    } else if (!tryFailFast(waiter)) {
      waiters.add(waiter);
    }
  }

  /**
   * Returns whether a thread's calls on {@code home} need a lost shard. Its transactions pass them,
   * because one that uses their key needs that shard too, and returns to the client.
   */
  private boolean isStuck(ShardClient home, ArrayDeque<Batch> queue) {
    return home.hasOutage()
        || (queue.element().startTick < tick - 1 && router.findShardWithOutage() != null);
  }

  private void releaseStuckThreads() {
    List<Batch> stuckBatches = new ArrayList<>();
    for (Map<ShardClient, ArrayDeque<Batch>> queues : batchesByThread.values()) {
      queues.values().removeIf(ArrayDeque::isEmpty);
      queues.forEach(
          (home, queue) -> {
            if (isStuck(home, queue)) {
              stuckBatches.addAll(queue);
            }
          });
    }
    batchesByThread.values().removeIf(Map::isEmpty);
    stuckBatches.forEach(this::releaseWaiters);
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
    releaseStuckThreads();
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
                  + ": an earlier asynchronous call of this client, on an object that it may use,"
                  + " is unfinished"));
    }
    return isExpired;
  }

  void failAll(RequestFailure failure) {
    waiters.forEach(waiter -> waiter.command.fail(failure));
    waiters.clear();
  }
}
