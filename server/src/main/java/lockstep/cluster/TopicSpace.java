package lockstep.cluster;

/** The thresholds of a node's disk space for topics. */
public final class TopicSpace {
  private static final int BUDGET_PERCENT = 80;
  private static final int EVICTION_PERCENT = 85;

  private TopicSpace() {}

  /**
   * Returns the budget of a disk on which topics and the WAL can take {@code usableBytes} without a
   * shortage. The WAL gives way to topics, down to {@code minWalBytes}.
   */
  public static long computeBudgetBytes(long usableBytes, long minWalBytes) {
    long availableBytes = Math.max(0, usableBytes - Math.min(usableBytes / 2, minWalBytes));
    return availableBytes / 100 * BUDGET_PERCENT;
  }

  /** Returns the size above which the values that all subscriptions have acknowledged go. */
  public static long computeEvictionBytes(long budgetBytes) {
    return budgetBytes / 100 * EVICTION_PERCENT;
  }
}
