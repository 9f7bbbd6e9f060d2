package lockstep.shard.link;

/**
 * A forced recovery forgets an unknown number of log entries, so the recovered shard continues all
 * its counters in a range that nothing has used: the top 16 bits of each counter are an epoch. That
 * covers log indexes, terms, replica ids, session ids, attempt ids, value ids and link sequences.
 */
public final class Epochs {
  public static final int MAX_EPOCH = Short.MAX_VALUE;
  private static final int COUNTER_BITS = 48;
  private static final int LINK_EPOCH_SHIFT = 32;

  /** Bits 22 to 31 of a term are the index of its range. Attempt ids use the lower bits. */
  public static final int TERM_RANGE_SHIFT = 22;

  private static final int REPLICA_COUNTER_BITS = 17;

  /** 2026-01-01 in Unix time. */
  private static final long FIRST_RECOVERY_SECOND = 1_767_225_600;

  private Epochs() {}

  public static int getEpoch(long counter) {
    return (int) (counter >>> COUNTER_BITS);
  }

  public static boolean isBase(long counter) {
    return counter == getBase(getEpoch(counter));
  }

  /** Returns the lowest counter value of {@code epoch}. */
  public static long getBase(int epoch) {
    return (long) epoch << COUNTER_BITS;
  }

  /**
   * Returns the epoch in which a leader of {@code term} must have its links. A shard that continues
   * without its absent voters keeps its Raft group, and gets that epoch in bits 32 to 47 of its
   * term.
   */
  public static int getLinkEpoch(long term) {
    return Math.max(getEpoch(term), getLinkEpochBits(term));
  }

  /**
   * Returns whether two logs have committed different entries in one link epoch. A history id is
   * the first committed term in that epoch, or 0 if unknown.
   */
  public static boolean areOtherHistories(long historyId, long otherId) {
    return historyId != 0
        && otherId != 0
        && historyId != otherId
        && getLinkEpoch(historyId) == getLinkEpoch(otherId);
  }

  /** Returns a term from {@code term} on whose {@link #getLinkEpoch} is at least {@code epoch}. */
  public static long raiseLinkEpoch(long term, int epoch) {
    return term + ((long) Math.max(0, epoch - getLinkEpochBits(term)) << LINK_EPOCH_SHIFT);
  }

  /**
   * Returns the link epoch and the range of {@code term}, or 0 if its group has skipped no terms.
   */
  public static long getTermSkipId(long term) {
    return getLinkEpochBits(term) == 0 ? 0 : (term - getBase(getEpoch(term))) >>> TERM_RANGE_SHIFT;
  }

  private static int getLinkEpochBits(long term) {
    return (int) (term >>> LINK_EPOCH_SHIFT) & MAX_EPOCH;
  }

  /**
   * Returns the first replica id of a forced recovery. Two recoveries that reach no common server
   * choose the same {@code epoch}, so the id also contains {@code unixSeconds}.
   */
  public static long createFirstReplicaId(int epoch, long unixSeconds) {
    long maxSeconds = (1L << (COUNTER_BITS - REPLICA_COUNTER_BITS)) - 1;
    long seconds = Math.max(0, Math.min(unixSeconds - FIRST_RECOVERY_SECOND, maxSeconds));
    return getBase(epoch) + (seconds << REPLICA_COUNTER_BITS);
  }

  /** Returns a number that orders the routes of Raft groups, and is higher in a later epoch. */
  public static long getRecoveryId(long replicaId) {
    return getEpoch(replicaId) == 0 ? 0 : replicaId >>> REPLICA_COUNTER_BITS;
  }
}
