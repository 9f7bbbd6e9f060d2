package lockstep.memory;

import java.util.EnumMap;
import java.util.Map;

/**
 * Divides the memory of one server among everything that clients can make it hold. Each use has a
 * pool of its own, so that a full pool cannot block the work that would drain it. Thread-safe.
 *
 * <p>The pools count bytes. With the server's JVM options a value takes at most a third more than
 * its size, and all pools fit in a heap of 1 GiB together. A leader's pools also bound what its
 * followers hold, which assumes that all servers have the same heap. Running calls share a third of
 * the heap for their own allocations, and at most half of what remains after twice the state.
 */
public final class MemoryBudget {
  /** What memory is used for. */
  public enum Use {
    /**
     * Replicas, with their retained results, bundles and the log entries that are in memory. From
     * 75% of the pool, bundles that have been idle for 2 s are evicted.
     */
    STATE(0),
    /**
     * The sessions of the shards that the server leads, without their results; part of the state.
     * New sessions wait while it is full. That of an absent client counts as its results do.
     */
    SESSIONS(8),
    /**
     * The retained results of the shards that the server leads; part of the state. Requests wait
     * while it is full. At twice its size, new sessions wait, and a call with a result of 4 KiB or
     * more is refused.
     */
    RESULTS(4),
    /**
     * The part of {@link #RESULTS} that belongs to absent clients, so no release frees it. A client
     * is absent after the taker timeout. Its results then count only as state, unless a replica's
     * node is short of heap or has used half of its disk reserve. If they then fill the pool, a
     * call with a result of over 96 KiB is refused.
     */
    ABSENT_RESULTS(RESULTS.heapPercent),
    /**
     * The recent writes from which watches resume, on the same shards; part of the state. The
     * oldest are dropped.
     */
    WATCH_HISTORY(2),
    /**
     * Frames and messages of clients that have not been handled. The server stops reading a
     * connection that has its share, or 4 MiB besides the frame being read. A message counts 128
     * bytes more, and 64 for each list element.
     */
    INPUTS(5),
    /**
     * Requests that a leader has queued or is running. Further ones wait, in the client if
     * necessary. A read that would wait is refused, and so is a transaction if none of its client's
     * has ended on that shard for 1 s.
     */
    REQUESTS(4),
    /**
     * The copies of values that running transactions exchange with other shards. They are estimated
     * from the objects on the coordinating shard. A transaction that waits for room or for a lost
     * shard does not count. At the limit, transactions wait and their clients take turns.
     */
    TRANSACTION_VALUES(4),
    /**
     * The large values that coordinators have asked other shards for. They count with their real
     * sizes. At the limit, a transaction releases its keys and retries every 250 ms.
     */
    GRANTED_VALUES(3),
    /**
     * Messages for clients that wait for a commit or for room in a socket. At the limit, reads and
     * watch events wait, and then all of the client's messages.
     */
    OUTPUTS(5),
    /**
     * Direct buffers that sockets have not accepted yet. They are outside the heap. At the limit,
     * replies wait unencoded.
     */
    SOCKET_BUFFERS(10),
    /**
     * Watch events that wait for a slow client. At the limit, the watches that are furthest behind
     * get one event with the current value.
     */
    WATCH_EVENTS(3),
    /**
     * What the open snapshots of clients keep of the shards that the server leads. They may also
     * use a quarter of the free {@link #STATE}. At the limit, new ones are refused, and the largest
     * of the principal that holds the most are dropped.
     */
    SNAPSHOTS(1),
    /**
     * The same for the shards that the server follows. They may use only half of the free {@link
     * #STATE}. At the limit, a follower drops its copy of the largest, which is then lost if that
     * follower comes to lead.
     */
    FOLLOWER_SNAPSHOTS(0),
    /**
     * Loaded bundles with their decoded constants. The least recently used is unloaded, and is
     * loaded again on demand. A call is refused if it and its validators need over twice the pool,
     * besides the last bundle to load. The bundles of one waiting call stay loaded for up to 256
     * other loads that each fit in the pool.
     */
    CODE(8),
    /** The same for the bundles of the comparators in stored values. */
    COMPARATOR_CODE(2),
    /**
     * The decoded copies of stored values that the sandbox caches. The least recently used is
     * dropped. Each thread also keeps eight small ones, which are not counted.
     */
    DECODED_VALUES(4);

    private final int heapPercent;

    Use(int heapPercent) {
      this.heapPercent = heapPercent;
    }
  }

  /** Below this multiple of the state's limit, the replica planner keeps unloaded voters. */
  private static final double MIN_CEILING_RATIO = 1.5;

  private final Map<Use, MemoryPool> pools = new EnumMap<>(Use.class);
  private final long stateCeilingBytes;
  private final WindowPool windows;
  private final QueueLimits queueLimits;

  /** {@code maxStateBytes} limits {@link Use#STATE}; the others are shares of {@code heapBytes}. */
  public MemoryBudget(long heapBytes, long maxStateBytes) {
    this(heapBytes, maxStateBytes, QueueLimits.DEFAULTS);
  }

  public MemoryBudget(long heapBytes, long maxStateBytes, QueueLimits queueLimits) {
    this.queueLimits = queueLimits;
    stateCeilingBytes = (long) Math.max(heapBytes * 2.0 / 3, MIN_CEILING_RATIO * maxStateBytes);
    for (Use use : Use.values()) {
      pools.put(
          use,
          new MemoryPool(use == Use.STATE ? maxStateBytes : heapBytes / 100 * use.heapPercent));
    }
    windows = new WindowPool(getPool(Use.STATE));
  }

  public QueueLimits getQueueLimits() {
    return queueLimits;
  }

  /** Returns the part of {@link Use#STATE} for the windows of subscriptions. */
  public WindowPool getWindowPool() {
    return windows;
  }

  @SuppressWarnings("NullAway") // Every use has a pool.
  public MemoryPool getPool(Use use) {
    return pools.get(use);
  }

  /**
   * Returns the size of the state above which replicas are unloaded. Writes stop far below it, but
   * shards can grow while the server is down. An unloaded replica votes, but accepts no entries.
   */
  public long getStateCeilingBytes() {
    return stateCeilingBytes;
  }

  /** Returns how much more state fits below the ceiling. */
  public long getLoadableBytes() {
    return stateCeilingBytes - getPool(Use.STATE).getUsedBytes();
  }

  /**
   * Returns the limit of the pool of {@code use}, a kind of snapshots, with its share of the free
   * state.
   */
  public long computeSnapshotLimitBytes(Use use) {
    long freeBytes = Math.max(0, getPool(Use.STATE).getFreeBytes());
    return getPool(use).getLimitBytes() + freeBytes / (use == Use.SNAPSHOTS ? 4 : 2);
  }

  /** Returns an empty account in the pool of {@code use}. */
  public MemoryAccount openAccount(Use use) {
    return new MemoryAccount(getPool(use));
  }
}
