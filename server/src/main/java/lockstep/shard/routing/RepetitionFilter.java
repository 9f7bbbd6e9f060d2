package lockstep.shard.routing;

import lockstep.protocol.ObjectName;

/**
 * Counts uses per hash of a name, so that the many names that are used once need no table entry.
 */
final class RepetitionFilter {
  static final int THRESHOLD = 3;

  private static final int CLUSTER_COUNTER_COUNT = 1 << 19;
  private static final int MIN_COUNTER_COUNT = 1 << 12;
  private static final int MAX_COUNTER_COUNT = 1 << 16;

  private final byte[] counts;
  private boolean isUsed;

  RepetitionFilter(int shardCount) {
    int share = Integer.highestOneBit(CLUSTER_COUNTER_COUNT / shardCount);
    counts = new byte[Math.max(MIN_COUNTER_COUNT, Math.min(MAX_COUNTER_COUNT, share))];
  }

  /** Returns true at every {@link #THRESHOLD}th recent use of a name with this hash. */
  boolean countUse(ObjectName name) {
    isUsed = true;
    int index = name.hashCode() & (counts.length - 1);
    counts[index] = (byte) ((counts[index] + 1) % THRESHOLD);
    return counts[index] == 0;
  }

  void decayCounts() {
    if (isUsed) {
      isUsed = false;
      for (int index = 0; index < counts.length; index++) {
        counts[index] = (byte) (counts[index] >> 1);
      }
    }
  }
}
