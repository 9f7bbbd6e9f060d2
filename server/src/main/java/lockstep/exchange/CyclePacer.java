package lockstep.exchange;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Chooses how long a cycle of the {@link Exchange} lasts at least. A cycle costs a frame for each
 * active connection, a wake-up for each loop and a sync, whatever it carries. The length is a
 * fraction of the commit latency, so a server batches more when its cores are scarce or its network
 * is slow. Waiting merges messages only if there are independent senders, so the number of recently
 * active connections limits it. journal/data-path.md has the measurements.
 */
public final class CyclePacer {
  private static final long WINDOW_NANOS = Duration.ofMillis(10).toNanos();

  /** Commits that take less than this have not queued anywhere. */
  private static final long FREE_COMMIT_NANOS = 1_500_000;

  /** A commit takes about three cycles, so with a lower divisor the cycles would never shorten. */
  private static final int COMMIT_LATENCY_DIVISOR = 4;

  /** One client of a small cluster is never paced. */
  private static final int FREE_CONNECTION_COUNT = 3;

  private static final long NANOS_PER_CONNECTION = 50_000;

  /**
   * Most clients have no message in a given cycle, so beyond this they gain little from waiting.
   */
  private static final long BASE_LIMIT_NANOS = 650_000;

  /** Every peer has messages in every cycle. This keeps their frames below 8,000 per second. */
  private static final long LIMIT_NANOS_PER_PEER = 125_000;

  /** Cycles in a window from which a sleeping thread's wake-up is much of a caller's latency. */
  private static final int BACK_TO_BACK_CYCLE_COUNT = 10;

  /** Above this average, a caller has several requests in flight and gains nothing by spinning. */
  private static final int MAX_SERIAL_MESSAGES_PER_CYCLE = 4;

  /** Records that one connection has been counted in a window. */
  public static final class Mark {
    private long window = -1;
  }

  private final LongSupplier commitLatencyNanos;
  private long window;
  private long windowStartNanos;
  private int connectionCount;
  private int peerCount;
  private int cycleCount;
  private long messageCount;
  private long cycleNanos;
  private boolean isServingOneCaller;

  CyclePacer(long nowNanos, LongSupplier commitLatencyNanos) {
    windowStartNanos = nowNanos;
    this.commitLatencyNanos = commitLatencyNanos;
  }

  /** Reports messages for the shard loops or the gateway. */
  void countMessages(int count) {
    messageCount += count;
  }

  /** Reports a frame from a client. */
  public void countClient(Mark mark) {
    if (mark.window != window) {
      mark.window = window;
      connectionCount++;
    }
  }

  /** Reports a frame from a peer. */
  void countPeer(Mark mark) {
    peerCount += mark.window != window ? 1 : 0;
    countClient(mark);
  }

  /** Returns the least time until the next cycle. */
  long startCycle(long nowNanos) {
    cycleCount++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      boolean wasIdle = cycleCount == 1 && nowNanos - windowStartNanos >= 2 * WINDOW_NANOS;
      cycleNanos = wasIdle ? 0 : computeCycleNanos();
      isServingOneCaller =
          connectionCount - peerCount <= 1
              && cycleCount >= BACK_TO_BACK_CYCLE_COUNT
              && messageCount <= (long) MAX_SERIAL_MESSAGES_PER_CYCLE * cycleCount
              && cycleNanos == 0;
      window++;
      windowStartNanos = nowNanos;
      connectionCount = 0;
      peerCount = 0;
      cycleCount = 0;
      messageCount = 0;
    }
    return cycleNanos;
  }

  private long computeCycleNanos() {
    long limitNanos =
        Math.min(
            (connectionCount - FREE_CONNECTION_COUNT) * NANOS_PER_CONNECTION,
            Math.max(BASE_LIMIT_NANOS, peerCount * LIMIT_NANOS_PER_PEER));
    long queueingNanos = commitLatencyNanos.getAsLong() - FREE_COMMIT_NANOS;
    return Math.max(0, Math.min(limitNanos, queueingNanos / COMMIT_LATENCY_DIVISOR));
  }

  /** Returns whether one client sends each request as soon as it has the previous result. */
  boolean isServingOneCaller() {
    return isServingOneCaller;
  }
}
