package lockstep.shard.ordering;

import lockstep.protocol.Limits;

/**
 * A hybrid logical clock, which runs with the local time and never stays behind a reading that it
 * has received. A rank, like a position, is a reading followed by the coordinator's shard number.
 * Clocks decide only who waits for whom.
 */
public final class RankClock {
  /** A reading counts units of about a microsecond. */
  private static final int UNIT_BITS = 10;

  private static final int SHARD_FACTOR = Limits.MAX_SHARD_COUNT;

  private final int shard;
  private long offset;

  /** Starts the clock of {@code shard} after {@code highestPosition}. */
  public RankClock(int shard, long highestPosition, long nowNanos) {
    this.shard = shard;
    offset = highestPosition / SHARD_FACTOR + 1 - convertToUnits(nowNanos);
  }

  public long getReading(long nowNanos) {
    return convertToUnits(nowNanos) + offset;
  }

  public void observeReading(long reading, long nowNanos) {
    offset = Math.max(offset, reading + 1 - convertToUnits(nowNanos));
  }

  static long convertToUnits(long nanos) {
    return nanos >> UNIT_BITS;
  }

  /** Returns the lowest rank or position of coordinator {@code shard} from {@code bound} on. */
  public static long roundUp(long bound, int shard) {
    return bound + Math.floorMod(shard - bound, SHARD_FACTOR);
  }

  /**
   * Returns a rank of this shard that is at least {@code bound}, and not in the past. Its reading
   * is rounded up to a power of two of at most {@code intervalNanos}.
   */
  public long createRank(long bound, long intervalNanos, long nowNanos) {
    long reading = Math.max(getReading(nowNanos), roundUp(bound, shard) / SHARD_FACTOR);
    long mask = Long.highestOneBit(Math.max(1, convertToUnits(intervalNanos))) - 1;
    return ((reading + mask) & ~mask) * SHARD_FACTOR + shard;
  }
}
