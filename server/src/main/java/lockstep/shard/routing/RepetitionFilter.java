package lockstep.shard.routing;

import lockstep.protocol.ObjectName;

/**
 * Counts uses per hash of a name, and marks the hashes of the tracked names. So the many names that
 * are used once need no table entry, and no lookup in the table.
 */
final class RepetitionFilter {
  static final int THRESHOLD = 3;

  private static final int CLUSTER_COUNTER_COUNT = 1 << 19;
  private static final int MIN_COUNTER_COUNT = 1 << 12;
  private static final int MAX_COUNTER_COUNT = 1 << 16;

  /** The bit of a counter that marks its hash. */
  private static final int TRACKED = 0x40;

  private final byte[] counts;
  private boolean isUsed;

  RepetitionFilter(int shardCount) {
    int share = Integer.highestOneBit(CLUSTER_COUNTER_COUNT / shardCount);
    counts = new byte[Math.max(MIN_COUNTER_COUNT, Math.min(MAX_COUNTER_COUNT, share))];
  }

  private int getIndex(ObjectName name) {
    return name.hashCode() & (counts.length - 1);
  }

  boolean mayBeTracked(ObjectName name) {
    return (counts[getIndex(name)] & TRACKED) != 0;
  }

  void markTracked(ObjectName name) {
    isUsed = true;
    counts[getIndex(name)] |= TRACKED;
  }

  /** Returns true at every {@link #THRESHOLD}th recent use of a name with this hash. */
  boolean countUse(ObjectName name) {
    isUsed = true;
    int index = getIndex(name);
    int count = ((counts[index] & ~TRACKED) + 1) % THRESHOLD;
    counts[index] = (byte) ((counts[index] & TRACKED) | count);
    return count == 0;
  }

  /** Halves the counts, and removes the marks. */
  void decayCounts() {
    if (isUsed) {
      isUsed = false;
      for (int index = 0; index < counts.length; index++) {
        counts[index] = (byte) ((counts[index] & ~TRACKED) >> 1);
      }
    }
  }
}
