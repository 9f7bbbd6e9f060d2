package lockstep.cluster;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a node may send to replicas that lag: snapshots and old entries. It has two parts. Each
 * receiver gets few shards at a time, the least redundant first. All transfers share one rate,
 * which falls while they delay the node's commits. The subscriptions that lag share the rate of a
 * second instance. Thread-safe.
 */
public final class TransferBudget {
  /** The size of one message. Client traffic on the same connection waits behind it. */
  public static final int CHUNK_BYTES = 64 * 1024;

  /** With two, one shard is sent while the other's snapshot is written or loaded. */
  static final int SLOTS_PER_RECEIVER = 2;

  /** A transfer that takes longer continues without its slot, so that it blocks no other. */
  static final long MAX_SLOT_NANOS = Duration.ofSeconds(10).toNanos();

  /** At this rate four nodes send 1 GB in 30 s. Below it, a second fault is the greater risk. */
  static final double MIN_BYTES_PER_SECOND = 8 << 20;

  private static final double MAX_BYTES_PER_SECOND = 256 << 20;
  private static final double INITIAL_BYTES_PER_SECOND = 2 * MIN_BYTES_PER_SECOND;
  private static final double INCREASE_FACTOR = 1.2;
  private static final double DECREASE_FACTOR = 0.6;

  /** Transfers may raise the commit latency by this factor, plus {@link #TOLERATED_NANOS}. */
  private static final double TOLERATED_LATENCY_FACTOR = 1.5;

  private static final long TOLERATED_NANOS = Duration.ofMillis(3).toNanos();
  private static final double BASELINE_SMOOTHING = 0.1;

  /** Unused budget that is kept, so that the time to read a chunk does not lower the rate. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(4).toNanos();

  /** About the commit latency under a moderate load. An idle node's own would allow too little. */
  private static final double MIN_CATCH_UP_BASELINE_NANOS = 4e6;

  private record Key(int shard, int nodeId) {}

  private static final class Request {
    int redundancy;
    boolean isStarted;
    long startNanos;
  }

  /** In order of arrival. */
  private final Map<Key, Request> requests = new LinkedHashMap<>();

  private final double minBaselineNanos;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double baselineLatencyNanos;
  private long nextSendNanos;
  private boolean hasSent;
  private boolean wasRateLimiting;
  private boolean wasCongested;

  public TransferBudget(long nowNanos) {
    this(0, nowNanos);
  }

  private TransferBudget(double minBaselineNanos, long nowNanos) {
    this.minBaselineNanos = minBaselineNanos;
    nextSendNanos = nowNanos;
  }

  /** Returns a budget for the values that subscriptions read from the files of topics. */
  public static TransferBudget createForCatchUp(long nowNanos) {
    return new TransferBudget(MIN_CATCH_UP_BASELINE_NANOS, nowNanos);
  }

  /**
   * Returns whether {@code shard} may be sent to {@code nodeId}. The request stays queued, or keeps
   * its slot, until {@link #releaseSlot}.
   *
   * @param redundancy the number of the shard's voters that are current
   */
  public synchronized boolean tryAcquireSlot(int shard, int nodeId, int redundancy, long nowNanos) {
    Request request = requests.computeIfAbsent(new Key(shard, nodeId), key -> new Request());
    request.redundancy = redundancy;
    if (!request.isStarted) {
      request.startNanos = nowNanos;
      request.isStarted =
          requests.entrySet().stream()
              .filter(entry -> entry.getKey().nodeId() == nodeId)
              .map(Map.Entry::getValue)
              .filter(other -> !other.isStarted || nowNanos - other.startNanos < MAX_SLOT_NANOS)
              .sorted(Comparator.comparingInt(other -> other.isStarted ? 0 : 1 + other.redundancy))
              .limit(SLOTS_PER_RECEIVER)
              .anyMatch(request::equals);
    }
    return request.isStarted;
  }

  public synchronized void releaseSlot(int shard, int nodeId) {
    requests.remove(new Key(shard, nodeId));
  }

  /**
   * Charges {@code bytes}, and returns how long to wait before sending them.
   *
   * @param isCongested whether their connection or their loop is backed up
   */
  public synchronized long reserveBytes(long bytes, boolean isCongested, long nowNanos) {
    long delayNanos = Math.max(-MAX_CREDIT_NANOS, nextSendNanos - nowNanos);
    nextSendNanos = nowNanos + delayNanos + (long) (bytes * 1e9 / bytesPerSecond);
    hasSent = true;
    wasRateLimiting |= delayNanos > 0;
    wasCongested |= isCongested;
    return Math.max(0, delayNanos);
  }

  /** Called once per failure timeout, with the typical latency of the node's commits. */
  public synchronized void adjustRate(long commitLatencyNanos) {
    if (!hasSent && requests.isEmpty()) {
      baselineLatencyNanos += BASELINE_SMOOTHING * (commitLatencyNanos - baselineLatencyNanos);
      bytesPerSecond = Math.min(bytesPerSecond, INITIAL_BYTES_PER_SECOND);
    } else if (wasCongested
        || commitLatencyNanos
            > TOLERATED_LATENCY_FACTOR * Math.max(minBaselineNanos, baselineLatencyNanos)
                + TOLERATED_NANOS) {
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, DECREASE_FACTOR * bytesPerSecond);
    } else if (wasRateLimiting) {
      bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, INCREASE_FACTOR * bytesPerSecond);
    }
    hasSent = false;
    wasRateLimiting = false;
    wasCongested = false;
  }
}
