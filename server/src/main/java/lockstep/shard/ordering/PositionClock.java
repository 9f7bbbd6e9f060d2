package lockstep.shard.ordering;

import lockstep.protocol.Limits;

/**
 * A hybrid logical clock, which runs with the local time and never stays behind a reading that it
 * has received. A position is a reading followed by the coordinator's shard number. Clocks decide
 * only how often a proposed position is accepted.
 */
public final class PositionClock {
  /** A reading counts units of about 16 microseconds. */
  private static final int UNIT_BITS = 14;

  private static final int SHARD_FACTOR = Limits.MAX_SHARD_COUNT;

  private final int shard;
  private long offset;

  /** Starts the clock of {@code shard} after {@code highestPosition}. */
  public PositionClock(int shard, long highestPosition, long nowNanos) {
    this.shard = shard;
    offset = highestPosition / SHARD_FACTOR + 1 - (nowNanos >> UNIT_BITS);
  }

  public long getReading(long nowNanos) {
    return (nowNanos >> UNIT_BITS) + offset;
  }

  public void observeReading(long reading, long nowNanos) {
    offset = Math.max(offset, reading + 1 - (nowNanos >> UNIT_BITS));
  }

  public static long convertToUnits(long nanos) {
    return nanos >> UNIT_BITS;
  }

  /** Returns the lowest position of coordinator {@code shard} that is at least {@code bound}. */
  public static long findLowestPosition(int shard, long bound) {
    return bound + Math.floorMod(shard - bound, SHARD_FACTOR);
  }

  /**
   * Returns a position of this shard that is at least {@code bound}, and not in the past. Its
   * reading is rounded up to a power of two of at most {@code intervalNanos}.
   */
  public long createPosition(long bound, long intervalNanos, long nowNanos) {
    long reading = Math.max(getReading(nowNanos), findLowestPosition(shard, bound) / SHARD_FACTOR);
    long mask = Long.highestOneBit(Math.max(1, convertToUnits(intervalNanos))) - 1;
    return ((reading + mask) & ~mask) * SHARD_FACTOR + shard;
  }
}
