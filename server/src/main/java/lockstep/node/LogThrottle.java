package lockstep.node;

import java.util.concurrent.atomic.AtomicLongArray;

/** Limits the rate at which some shards add to the log, and divides it equally. Thread-safe. */
final class LogThrottle {
  /** What a shard may log before it waits, so that small requests pass at once. */
  private static final long BURST_BYTES = 64 << 10;

  /** By shard, the bytes that no allowance has covered yet. */
  private final AtomicLongArray excessBytes;

  LogThrottle(int shardCount) {
    excessBytes = new AtomicLongArray(shardCount);
  }

  void countBytes(int shard, long bytes) {
    excessBytes.addAndGet(shard, bytes);
  }

  boolean isPaused(int shard) {
    return excessBytes.get(shard) > BURST_BYTES;
  }

  /** Divides {@code bytes} among the shards that have logged anything. */
  void addAllowance(long bytes) {
    int activeCount = 0;
    for (int shard = 0; shard < excessBytes.length(); shard++) {
      activeCount += excessBytes.get(shard) > 0 ? 1 : 0;
    }
    for (int shard = 0; activeCount > 0 && shard < excessBytes.length(); shard++) {
      excessBytes.accumulateAndGet(
          shard, bytes / activeCount, (excess, share) -> Math.max(0, excess - share));
    }
  }
}
