package lockstep.resource;

/**
 * Limits the rate at which some shards add to the log, and divides it equally. A shard above its
 * rate first delays the sessions that log much, and pauses if that does not suffice. Thread-safe.
 */
final class LogThrottle {
  private static final long THROTTLE_THRESHOLD_BYTES = 32 << 10;
  private static final long PAUSE_THRESHOLD_BYTES = 128 << 10;
  private static final long LARGE_ENTRY_BYTES = PAUSE_THRESHOLD_BYTES - THROTTLE_THRESHOLD_BYTES;

  /** By shard, the bytes that no allowance has covered yet. */
  private final long[] excessBytes;

  /** By shard, the part of those that belongs to one large entry, and causes no pause. */
  private final long[] largeEntryBytes;

  LogThrottle(int shardCount) {
    excessBytes = new long[shardCount];
    largeEntryBytes = new long[shardCount];
  }

  /** Counts one entry of {@code bytes}. */
  synchronized void countBytes(int shard, long bytes) {
    excessBytes[shard] += bytes;
    if (bytes > LARGE_ENTRY_BYTES) {
      largeEntryBytes[shard] = Math.max(largeEntryBytes[shard], bytes);
    }
  }

  synchronized WriteAdmission.Decision getDecision(int shard) {
    if (excessBytes[shard] - largeEntryBytes[shard] > PAUSE_THRESHOLD_BYTES) {
      return WriteAdmission.Decision.PAUSE;
    }
    return excessBytes[shard] > THROTTLE_THRESHOLD_BYTES
        ? WriteAdmission.Decision.THROTTLE
        : WriteAdmission.Decision.ACCEPT;
  }

  /** Divides {@code bytes} among the shards that have logged anything. */
  synchronized void addAllowance(long bytes) {
    int activeCount = 0;
    for (long excess : excessBytes) {
      activeCount += excess > 0 ? 1 : 0;
    }
    for (int shard = 0; activeCount > 0 && shard < excessBytes.length; shard++) {
      long shareBytes = bytes / activeCount;
      excessBytes[shard] = Math.max(0, excessBytes[shard] - shareBytes);
      // The other entries get at most half of the share.
      largeEntryBytes[shard] =
          Math.min(excessBytes[shard], Math.max(0, largeEntryBytes[shard] - shareBytes / 2));
    }
  }
}
