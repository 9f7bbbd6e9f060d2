package lockstep.memory;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;

/**
 * Bounds the windows of subscriptions on all shards that one server leads, with the blocks that are
 * being read for them. Refills that do not fit get their turns in order. Thread-safe.
 *
 * <p>The limit is half of the free state. The state includes the windows of the server's followers,
 * so all windows together stay below its limit, whichever servers lead them. The pool never shrinks
 * below 1/32 of that limit, and admits a value of any size while it has a free byte.
 */
public final class WindowPool {
  /** Why a window needs a refill, in ascending priority. */
  public enum Need {
    /** No take waits. It may use half of the pool. */
    PREFETCH,
    /** A take waits. Its subscription may use as much as the pool has left. */
    TAKE,
    /** A poll waits. It may use the whole pool. */
    POLL,
    /** The refill only skips values, so it waits only for other reads. */
    SEEK
  }

  private static final int FREE_STATE_DIVISOR = 2;
  private static final int MIN_LIMIT_DIVISOR = 32;

  /** The limit varies with the cached log entries, by less than this fraction of the state. */
  private static final int EXCESS_DIVISOR = 8;

  /** One refill may add this fraction of the free bytes, besides its first value. */
  private static final int REFILL_DIVISOR = 8;

  /** The size of a block's values is not known before it is read. */
  private static final long RESERVATION_BYTES = Limits.MAX_VALUE_BYTES;

  /** The turn of one subscription on one shard. */
  private record Turn(Account account, ObjectName subscription) {}

  private record Waiter(Need need, Runnable onGranted) {}

  private final MemoryPool statePool;

  /** The windows and the reservations of each subscription. */
  private final Map<ObjectName, Long> bytesBySubscription = new HashMap<>();

  private final Map<Turn, Waiter> waiters = new LinkedHashMap<>();
  private volatile boolean hasWaiters;
  private long windowBytes;
  private long reservedBytes;

  WindowPool(MemoryPool statePool) {
    this.statePool = statePool;
  }

  /** Returns an empty account for one term of one shard. */
  public Account openAccount() {
    return new Account();
  }

  private static void addToCount(Map<ObjectName, Long> counts, ObjectName name, long bytes) {
    if (counts.merge(name, bytes, Long::sum) == 0) {
      counts.remove(name);
    }
  }

  /** A take may be a clause of an {@code alts!} that never polls, so polls go first. */
  private void grantTurns() {
    if (hasWaiters) {
      grantTurnsFrom(Need.POLL);
      grantTurnsFrom(Need.PREFETCH);
      hasWaiters = !waiters.isEmpty();
    }
  }

  private void grantTurnsFrom(Need minNeed) {
    for (Iterator<Map.Entry<Turn, Waiter>> entries = waiters.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Turn, Waiter> entry = entries.next();
      Turn turn = entry.getKey();
      Waiter waiter = entry.getValue();
      if (waiter.need.compareTo(minNeed) >= 0
          && turn.account.admitsRefill(turn.subscription, waiter.need)) {
        entries.remove();
        turn.account.addReservation(turn.subscription, waiter.need);
        waiter.onGranted.run();
      }
    }
  }

  /** What one leader uses of the pool. Each subscription has at most one refill at a time. */
  public final class Account {
    private final Map<ObjectName, Long> windowBytesBySubscription = new LinkedHashMap<>();
    private final Map<ObjectName, Need> reservations = new LinkedHashMap<>();
    private boolean isShortOfHeap;

    private Account() {}

    /** Returns whether a refill on any shard waits for {@link #addBytes} to free memory. */
    public boolean hasWaiters() {
      return hasWaiters;
    }

    /**
     * Sets whether any node with a replica of the shard is short of heap, and follows the size of
     * the state.
     */
    public void updateLimit(boolean isShortOfHeap) {
      synchronized (WindowPool.this) {
        this.isShortOfHeap = isShortOfHeap;
        grantTurns();
      }
    }

    /** Counts {@code bytes} more in the windows of {@code subscription}, or fewer if negative. */
    public void addBytes(ObjectName subscription, long bytes) {
      synchronized (WindowPool.this) {
        windowBytes += bytes;
        addToCount(windowBytesBySubscription, subscription, bytes);
        addToCount(bytesBySubscription, subscription, bytes);
        if (bytes < 0) {
          grantTurns();
        }
      }
    }

    /** Returns whether puts have filled windows far beyond the limit, or the limit has fallen. */
    public boolean isOverfull() {
      synchronized (WindowPool.this) {
        return windowBytes > computeLimitBytes() + statePool.getLimitBytes() / EXCESS_DIVISOR;
      }
    }

    /** Returns whether values that no take fetches keep other subscriptions waiting. */
    public boolean isNearlyFull() {
      synchronized (WindowPool.this) {
        return windowBytes > computeLimitBytes() / 4 * 3;
      }
    }

    /** Returns whether the pool is full, and {@code subscription} has {@code minBytes} of it. */
    public boolean isFilledBy(ObjectName subscription, long minBytes) {
      synchronized (WindowPool.this) {
        return windowBytes >= computeLimitBytes()
            && bytesBySubscription.getOrDefault(subscription, 0L) >= minBytes;
      }
    }

    /** Returns how many bytes a refill may add. Its first value may exceed them. */
    public long computeRefillBytes() {
      synchronized (WindowPool.this) {
        return Math.max(1, (computeLimitBytes() - windowBytes) / REFILL_DIVISOR);
      }
    }

    /**
     * Returns whether a refill of {@code subscription} may start. It ends with {@link #endRefill}.
     */
    public boolean tryStartRefill(ObjectName subscription, Need need) {
      synchronized (WindowPool.this) {
        Need grantedNeed = reservations.get(subscription);
        if (grantedNeed != null) {
          return need.compareTo(grantedNeed) >= 0;
        } else if (!admitsRefill(subscription, need)) {
          return false;
        }
        waiters.remove(new Turn(this, subscription));
        addReservation(subscription, need);
        return true;
      }
    }

    /** Ends the refill of {@code subscription}, its unused turn, or its wait for one. */
    public void endRefill(ObjectName subscription) {
      synchronized (WindowPool.this) {
        waiters.remove(new Turn(this, subscription));
        removeReservation(subscription);
        grantTurns();
      }
    }

    /**
     * Runs {@code onGranted}, on any thread, once {@link #tryStartRefill} will succeed for {@code
     * need}. A repeated call keeps the position in the queue.
     */
    public void awaitTurn(ObjectName subscription, Need need, Runnable onGranted) {
      synchronized (WindowPool.this) {
        waiters.put(new Turn(this, subscription), new Waiter(need, onGranted));
        hasWaiters = true;
        if (removeReservation(subscription) || admitsRefill(subscription, need)) {
          grantTurns();
        }
      }
    }

    /** Releases everything. */
    public void close() {
      synchronized (WindowPool.this) {
        waiters.keySet().removeIf(turn -> turn.account.equals(this));
        List.copyOf(reservations.keySet()).forEach(this::removeReservation);
        new LinkedHashMap<>(windowBytesBySubscription)
            .forEach((subscription, bytes) -> addBytes(subscription, -bytes));
        grantTurns();
      }
    }

    private long computeLimitBytes() {
      return Math.max(
          1 + statePool.getLimitBytes() / MIN_LIMIT_DIVISOR,
          isShortOfHeap ? 0 : statePool.getFreeBytes() / FREE_STATE_DIVISOR);
    }

    private boolean admitsRefill(ObjectName subscription, Need need) {
      long limitBytes = computeLimitBytes();
      long freeBytes = limitBytes - windowBytes - reservedBytes;
      return switch (need) {
        case PREFETCH -> windowBytes < limitBytes / 2 && admitsRefill(subscription, Need.TAKE);
        case TAKE ->
            freeBytes > 0 && bytesBySubscription.getOrDefault(subscription, 0L) < freeBytes;
        case POLL -> freeBytes > 0;
        case SEEK -> reservedBytes < limitBytes;
      };
    }

    private void addReservation(ObjectName subscription, Need need) {
      reservations.put(subscription, need);
      reservedBytes += RESERVATION_BYTES;
      addToCount(bytesBySubscription, subscription, RESERVATION_BYTES);
    }

    private boolean removeReservation(ObjectName subscription) {
      if (reservations.remove(subscription) == null) {
        return false;
      }
      reservedBytes -= RESERVATION_BYTES;
      addToCount(bytesBySubscription, subscription, -RESERVATION_BYTES);
      return true;
    }
  }
}
