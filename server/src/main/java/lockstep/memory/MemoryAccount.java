package lockstep.memory;

import java.util.concurrent.atomic.AtomicLong;

/** What one holder, such as a connection or a shard, uses of a {@link MemoryPool}. Thread-safe. */
public final class MemoryAccount {
  /**
   * The pool sees an account's size rounded down to a multiple of this, so that small messages do
   * not contend for its counter. A holder of less is never limited.
   */
  public static final int GRANULE_BYTES = 4096;

  /** So far below 0 that no later addition makes the account count again. */
  private static final long CLOSED = Long.MIN_VALUE / 2;

  private final MemoryPool pool;
  private final AtomicLong heldBytes = new AtomicLong();

  MemoryAccount(MemoryPool pool) {
    this.pool = pool;
  }

  public MemoryPool getPool() {
    return pool;
  }

  public long getBytes() {
    return Math.max(0, heldBytes.get());
  }

  /** Counts {@code bytes} more, or fewer if it is negative, whatever the pool's limit. */
  public void addBytes(long bytes) {
    long previousBytes = heldBytes.getAndAdd(bytes);
    updatePool(previousBytes, previousBytes + bytes);
  }

  /** Replaces the count by a measured size. */
  public void setBytes(long bytes) {
    while (true) {
      long previousBytes = heldBytes.get();
      if (previousBytes == bytes || previousBytes < CLOSED / 2) {
        return;
      } else if (heldBytes.compareAndSet(previousBytes, bytes)) {
        updatePool(previousBytes, bytes);
        return;
      }
    }
  }

  /** Returns whether the holder has its share of the pool, and should get back-pressure. */
  public boolean isFull() {
    return isOverShare(heldBytes.get());
  }

  /**
   * Returns whether a holder of {@code bytes} has as much as the pool has left. Under that rule, n
   * greedy holders get 1/(n+1) of the pool each, and the same share stays free for all others. It
   * is the dynamic threshold of shared-buffer network switches.
   */
  public boolean isOverShare(long bytes) {
    return bytes >= GRANULE_BYTES && bytes >= pool.getFreeBytes();
  }

  /** Returns whether the holder may allocate {@code bytes} now. */
  public boolean canAdd(long bytes) {
    return !isFull() && (bytes < GRANULE_BYTES || !pool.isExhausted());
  }

  /** Releases everything. Later changes are ignored. */
  public void close() {
    updatePool(heldBytes.getAndSet(CLOSED), 0);
  }

  private void updatePool(long previousBytes, long bytes) {
    long change = roundDown(bytes) - roundDown(previousBytes);
    if (change != 0) {
      pool.addBytes(change);
    }
  }

  private static long roundDown(long bytes) {
    return Math.max(0, bytes) & -GRANULE_BYTES;
  }
}
