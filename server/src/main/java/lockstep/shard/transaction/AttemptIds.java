package lockstep.shard.transaction;

/**
 * The layout of an attempt id: the coordinator's term, a set bit and a counter. No two leaders
 * produce the same id, so an id needs no log entry. The ids of format 1 have that bit clear.
 */
public final class AttemptIds {
  private static final int COUNTER_BITS = 40;
  private static final long COUNTER_MASK = (1L << COUNTER_BITS) - 1;

  private AttemptIds() {}

  public static long createId(long term, long counter) {
    return ((term << 1 | 1) << COUNTER_BITS | (counter & COUNTER_MASK)) & Long.MAX_VALUE;
  }

  public static boolean haveSameTerm(long firstId, long secondId) {
    return (firstId ^ secondId) >>> COUNTER_BITS == 0;
  }

  static boolean isLegacy(long id) {
    return (id >>> COUNTER_BITS & 1) == 0;
  }
}
