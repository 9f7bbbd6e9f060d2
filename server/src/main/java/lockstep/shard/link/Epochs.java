package lockstep.shard.link;

/**
 * A forced recovery forgets an unknown number of log entries, so the recovered shard continues all
 * its counters in a range that nothing has used: the top 16 bits of each counter are an epoch. That
 * covers log indexes, terms, replica ids, session ids, attempt ids, value ids and link sequences.
 */
public final class Epochs {
  public static final int MAX_EPOCH = Short.MAX_VALUE;
  private static final int COUNTER_BITS = 48;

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
}
