package lockstep.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a {@link MemoryBudget} for one use: the sum of its accounts, and a limit. The pool
 * only counts. Its users stop allocating once it is exhausted, so each thread can exceed the limit
 * by one allocation, and no allocation is too large to be ever admitted. Thread-safe.
 */
public final class MemoryPool {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the limit minus the usage, which can be negative. */
  public long getFreeBytes() {
    return limitBytes - usedBytes.get();
  }

  public boolean isExhausted() {
    return getFreeBytes() <= 0;
  }

  void addBytes(long bytes) {
    usedBytes.addAndGet(bytes);
  }
}
