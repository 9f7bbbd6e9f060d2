package lockstep.shard.transaction;

import lockstep.shard.link.Epochs;

/**
 * The layout of an attempt id: 22 bits for the coordinator's term, a set bit and a counter. No two
 * leaders produce the same id, so an id needs no log entry. The ids of format 1 have that bit
 * clear.
 *
 * <p>The terms of an epoch start at the epoch's bits in reverse order, which keeps the first n
 * epochs at least 2^21 / n terms apart.
 */
public final class AttemptIds {
  private static final int TERM_BITS = 22;
  private static final int COUNTER_BITS = 40;
  private static final long COUNTER_MASK = (1L << COUNTER_BITS) - 1;

  private AttemptIds() {}

  public static long createId(long term, long counter) {
    int epochOffset = Integer.reverse(Epochs.getLinkEpoch(term)) >>> (Integer.SIZE - TERM_BITS);
    return (((term + epochOffset) << 1 | 1) << COUNTER_BITS | (counter & COUNTER_MASK))
        & Long.MAX_VALUE;
  }

  public static boolean haveSameTerm(long firstId, long secondId) {
    return (firstId ^ secondId) >>> COUNTER_BITS == 0;
  }
}
