package lockstep.shard.leader;

import java.time.Duration;

/**
 * Predicts how long a shard's next transaction takes, by Little's law, so that a backlog waits
 * before admission, where it costs nothing to refuse, and not in the queues of keys.
 */
final class TransactionWindow {
  /** The time constant of the completion rate. */
  private static final double DECAY_NANOS = (double) Duration.ofMillis(250).toNanos();

  /** The rate that an idle shard assumes. */
  private static final double MIN_COMPLETIONS_PER_SECOND = 100;

  /** A transaction starts if it is predicted to take at most this fraction of its timeout. */
  private static final int TIMEOUT_DIVISOR = 3;

  private int runningCount;

  /** The running transactions that wait for room or for a shard, and so delay no others. */
  private int blockedCount;

  private double recentCompletionCount;
  private long lastTickNanos;

  TransactionWindow(long nowNanos) {
    lastTickNanos = nowNanos;
  }

  void recordStart() {
    runningCount++;
  }

  void recordEnd() {
    runningCount--;
    recentCompletionCount++;
  }

  void handleTick(long nowNanos, int blockedCount) {
    recentCompletionCount *= StrictMath.exp((lastTickNanos - nowNanos) / DECAY_NANOS);
    lastTickNanos = nowNanos;
    this.blockedCount = blockedCount;
  }

  long predictLatencyMillis() {
    double completionsPerSecond =
        MIN_COMPLETIONS_PER_SECOND + recentCompletionCount * 1e9 / DECAY_NANOS;
    return (long) (1000 * Math.max(0, runningCount - blockedCount) / completionsPerSecond);
  }

  boolean hasRoom(long timeoutMillis) {
    return predictLatencyMillis() <= timeoutMillis / TIMEOUT_DIVISOR;
  }
}
