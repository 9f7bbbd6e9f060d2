package lockstep.shard.leader.transaction.origin;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Predicts how long a shard's next transaction takes, by Little's law, so that a backlog waits
 * before admission, where it costs nothing to refuse, and not in the queues of keys.
 *
 * <p>The later requests of its client on that shard wait with a transaction. A client can always
 * run one transaction, and those that acknowledge a value.
 */
public final class TransactionWindow {
  /** The time constant of the completion rate. */
  private static final double DECAY_NANOS = (double) Duration.ofMillis(250).toNanos();

  /** The rate that an idle shard assumes. */
  private static final double MIN_COMPLETIONS_PER_SECOND = 100;

  /** A transaction starts if it is predicted to take at most this fraction of its timeout. */
  private static final int TIMEOUT_DIVISOR = 8;

  /** It also starts if the prediction is at most this many commits, which it needs anyway. */
  private static final int COMMIT_COUNT = 4;

  private int runningCount;

  /** The running transactions that wait for room or for a shard, and so delay no others. */
  private int blockedCount;

  private double recentCompletionCount;
  private long lastTickNanos;

  TransactionWindow(long nowNanos) {
    lastTickNanos = nowNanos;
  }

  boolean isEmpty() {
    return runningCount == 0;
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

  public long predictLatencyMillis() {
    double completionsPerSecond =
        MIN_COMPLETIONS_PER_SECOND + recentCompletionCount * 1e9 / DECAY_NANOS;
    return (long) (1000 * Math.max(0, runningCount - blockedCount) / completionsPerSecond);
  }

  public boolean hasRoom(long timeoutMillis, long commitLatencyNanos) {
    long commitsMillis = TimeUnit.NANOSECONDS.toMillis(COMMIT_COUNT * commitLatencyNanos);
    return predictLatencyMillis()
        <= Math.max(timeoutMillis / TIMEOUT_DIVISOR, Math.min(commitsMillis, timeoutMillis / 2));
  }
}
