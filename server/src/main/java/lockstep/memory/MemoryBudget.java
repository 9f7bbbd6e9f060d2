package lockstep.memory;

import java.util.EnumMap;
import java.util.Map;

/**
 * Divides the memory of one server among everything that clients can make it hold. Each use has a
 * pool of its own, so that a full pool cannot block the work that would drain it. Thread-safe.
 */
public final class MemoryBudget {
  /** What memory is used for. */
  public enum Use {
    /** Replicas, with their retained results, bundles and the log entries that are in memory. */
    STATE(0),
    /** The sessions and retained results of the shards that the server leads; part of the state. */
    RESULTS(4),
    /** The part of {@link #RESULTS} that belongs to absent clients, so no release frees it. */
    ABSENT_RESULTS(RESULTS.heapPercent),
    /** The recent writes from which watches resume, on the same shards; part of the state. */
    WATCH_HISTORY(2),
    /** Frames and messages of clients that have not been handled. */
    INPUTS(5),
    /** Requests that a leader has queued or is running. */
    REQUESTS(4),
    /** The copies of values that running transactions exchange with other shards. */
    TRANSACTION_VALUES(4),
    /** The large values that coordinators have asked other shards for. */
    GRANTED_VALUES(3),
    /** Messages for clients that wait for a commit or for room in a socket. */
    OUTPUTS(5),
    /** Direct buffers that sockets have not accepted yet. They are outside the heap. */
    SOCKET_BUFFERS(10),
    /** Watch events that wait for a slow client. */
    WATCH_EVENTS(3),
    /** What the open snapshots of clients keep of the shards that the server leads. */
    SNAPSHOTS(1),
    /** Loaded bundles with their decoded constants. */
    CODE(8),
    /** The same for the bundles of the comparators in stored values. */
    COMPARATOR_CODE(2),
    /** The decoded copies of stored values that the sandbox caches. */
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

  /** {@code maxStateBytes} limits {@link Use#STATE}; the others are shares of {@code heapBytes}. */
  public MemoryBudget(long heapBytes, long maxStateBytes) {
    stateCeilingBytes = (long) Math.max(heapBytes * 2.0 / 3, MIN_CEILING_RATIO * maxStateBytes);
    for (Use use : Use.values()) {
      pools.put(
          use,
          new MemoryPool(use == Use.STATE ? maxStateBytes : heapBytes / 100 * use.heapPercent));
    }
  }

  @SuppressWarnings("NullAway") // Every use has a pool.
  public MemoryPool getPool(Use use) {
    return pools.get(use);
  }

  /**
   * Returns the size of the state above which replicas are unloaded. Writes stop far below it, but
   * shards can grow while the server is down.
   */
  public long getStateCeilingBytes() {
    return stateCeilingBytes;
  }

  /** Returns how much more state fits below the ceiling. */
  public long getLoadableBytes() {
    return stateCeilingBytes - getPool(Use.STATE).getUsedBytes();
  }

  /** Returns an empty account in the pool of {@code use}. */
  public MemoryAccount openAccount(Use use) {
    return new MemoryAccount(getPool(use));
  }
}
