package lockstep.shard.leader.move;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import lockstep.shard.move.AdoptedKeys;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.WatchTable;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/**
 * Lets a home serve reads, scans and watches of moved keys from its copies. Each waits for the
 * answer to a refresh that was sent after it arrived, or for the key's return. A key has one
 * refresh in flight, so a busy one costs a log command per round trip, not per read.
 */
public final class CopyRefresher {
  public static final int NO_SHARD = -1;

  /** The refreshes of one key. Their numbers are values of {@link #refreshCount}. */
  private static final class KeyRefreshes {
    final Set<Waiter> waiters = new LinkedHashSet<>();
    long requiredNumber;
    long sentNumber;
    long answeredNumber;

    /** That of the refresh in flight, if any. */
    long nonce = AdoptedKeys.NO_NONCE;
  }

  private final class Waiter extends RunningRequest {
    final ObjectName key;
    final long requiredNumber;
    final boolean isWatch;
    final Runnable task;
    final @Nullable IntConsumer onStuck;

    Waiter(
        ObjectName key,
        long requiredNumber,
        boolean isWatch,
        Runnable task,
        @Nullable IntConsumer onStuck) {
      super(0);
      this.key = key;
      this.requiredNumber = requiredNumber;
      this.isWatch = isWatch;
      this.task = task;
      this.onStuck = onStuck;
    }

    @Override
    protected void stop() {
      KeyRefreshes refreshes = refreshesByKey.get(key);
      if (refreshes != null) {
        refreshes.waiters.remove(this);
      }
    }
  }

  private final Term term;
  private final MovedKeys movedKeys;
  private final WatchTable watchTable;
  private final Map<ObjectName, KeyRefreshes> refreshesByKey = new LinkedHashMap<>();
  private long refreshCount;

  public CopyRefresher(Term term, MovedKeys movedKeys, WatchTable watchTable) {
    this.term = term;
    this.movedKeys = movedKeys;
    this.watchTable = watchTable;
  }

  /** Returns whether this shard, the home of {@code key}, may have only a copy of it. */
  public boolean isAway(ObjectName key) {
    return movedKeys.findPool(key) != MovedKeys.NOT_MOVED || movedKeys.isSuspended();
  }

  /** Returns the number that an operation which arrives now requires of a refresh. */
  public long getNextRefreshNumber() {
    return refreshCount + 1;
  }

  /** Returns whether {@code key} is away, and lacks refresh {@code number} or a later one. */
  public boolean isStale(ObjectName key, long number) {
    if (!isAway(key)) {
      return false;
    }
    KeyRefreshes refreshes = refreshesByKey.get(key);
    return refreshes == null || refreshes.answeredNumber < number;
  }

  /** Returns an unreachable shard that a refresh of {@code key} needs, or {@link #NO_SHARD}. */
  public int findUnreachableShard(ObjectName key) {
    int pool = movedKeys.findPool(key);
    for (int shard = 0; shard < MovedKeys.MAX_POOL_COUNT; shard++) {
      if ((shard == pool || (movedKeys.isSuspended() && movedKeys.isAwaiting(shard)))
          && !term.context.isShardReachable(shard)) {
        return shard;
      }
    }
    return NO_SHARD;
  }

  /** Makes {@code key}, which is stale for {@code number}, get that refresh. */
  public void requestRefresh(ObjectName key, long number) {
    KeyRefreshes refreshes = getRefreshes(key);
    refreshes.requiredNumber = Math.max(refreshes.requiredNumber, number);
    sendRefresh(key, refreshes);
  }

  /**
   * Runs {@code task} once {@code key} is not stale for {@code number}, unless the result is
   * stopped. The tasks of a key's watches run in the order of these calls.
   *
   * @param isWatch whether the pool must mirror every write after the refresh
   * @param onStuck gets the unreachable shard instead, if there is one first
   */
  public RunningRequest addWaiter(
      ObjectName key, long number, boolean isWatch, Runnable task, @Nullable IntConsumer onStuck) {
    Waiter waiter = new Waiter(key, number, isWatch, task, onStuck);
    getRefreshes(key).waiters.add(waiter);
    requestRefresh(key, number);
    return waiter;
  }

  private KeyRefreshes getRefreshes(ObjectName key) {
    return refreshesByKey.computeIfAbsent(key, unused -> new KeyRefreshes());
  }

  private void sendRefresh(ObjectName key, KeyRefreshes refreshes) {
    if (refreshes.nonce == AdoptedKeys.NO_NONCE
        && refreshes.answeredNumber < refreshes.requiredNumber
        && movedKeys.canUsePool(movedKeys.findPool(key))) {
      refreshes.nonce = term.takeAttemptId();
      refreshes.sentNumber = ++refreshCount;
      term.appendCommand(
          new Command.RequestCopy(key, refreshes.nonce, needsMirrors(key, refreshes)));
    }
  }

  private boolean needsMirrors(ObjectName key, KeyRefreshes refreshes) {
    return watchTable.isWatched(key)
        || refreshes.waiters.stream().anyMatch(waiter -> waiter.isWatch);
  }

  void handleCopy(ObjectName key, long nonce) {
    KeyRefreshes refreshes = refreshesByKey.get(key);
    if (refreshes != null && nonce != AdoptedKeys.NO_NONCE && nonce == refreshes.nonce) {
      refreshes.answeredNumber = refreshes.sentNumber;
      runWaiters(refreshes, refreshes.answeredNumber);
      // Until here no refresh is sent, which would miss the watches that start above.
      refreshes.nonce = AdoptedKeys.NO_NONCE;
      sendRefresh(key, refreshes);
    }
  }

  void handleReturn(ObjectName key) {
    KeyRefreshes refreshes = isAway(key) ? null : refreshesByKey.remove(key);
    if (refreshes != null) {
      runWaiters(refreshes, Long.MAX_VALUE);
    }
  }

  private static void runWaiters(KeyRefreshes refreshes, long answeredNumber) {
    for (Waiter waiter : List.copyOf(refreshes.waiters)) {
      if (waiter.requiredNumber <= answeredNumber && refreshes.waiters.remove(waiter)) {
        waiter.task.run();
      }
    }
  }

  /** A refresh of a key without watches ends its mirroring. */
  void stopUnneededMirrors(ObjectName key) {
    if (!watchTable.isWatched(key) && getRefreshes(key).nonce == AdoptedKeys.NO_NONCE) {
      requestRefresh(key, getNextRefreshNumber());
    }
  }

  /** Continues after a pool's report. The restart of its link has dropped the refreshes. */
  void repeatRefreshes() {
    for (ObjectName key : List.copyOf(refreshesByKey.keySet())) {
      handleReturn(key);
      KeyRefreshes refreshes = refreshesByKey.get(key);
      if (refreshes != null) {
        refreshes.nonce = AdoptedKeys.NO_NONCE;
        sendRefresh(key, refreshes);
      }
    }
  }

  /** Fails the waiters of the keys whose refresh needs an unreachable pool. */
  void failStuckWaiters() {
    for (ObjectName key : List.copyOf(refreshesByKey.keySet())) {
      int shard = findUnreachableShard(key);
      if (shard != NO_SHARD) {
        failWaiters(key, shard);
      }
    }
  }

  /** Ends the waiters of {@code key} that must not wait for {@code unreachableShard}. */
  public void failWaiters(ObjectName key, int unreachableShard) {
    KeyRefreshes refreshes = refreshesByKey.get(key);
    for (Waiter waiter : refreshes == null ? List.<Waiter>of() : List.copyOf(refreshes.waiters)) {
      if (waiter.onStuck != null) {
        waiter.stop();
        waiter.onStuck.accept(unreachableShard);
      }
    }
  }
}
