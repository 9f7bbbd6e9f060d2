package lockstep.shard;

import java.time.Duration;

/**
 * Timeouts and limits of a shard's leader. They decide which commands it appends, never how one is
 * applied, so replicas may differ in them. The constructor refuses a combination that a leader
 * cannot meet.
 *
 * @param sessionTimeout silence after which a session expires with its retained results
 * @param takerTimeout silence after which a session's deliveries are revoked
 * @param reconnectTimeout the taker timeout of a session whose connection has closed
 * @param failureTimeout the node's failure timeout, which sets the interval of the leader's ticks
 * @param maxBatchSize the most due puts in one command, and the most TTL deletions in one input
 */
public record ShardOptions(
    Duration sessionTimeout,
    Duration takerTimeout,
    Duration reconnectTimeout,
    Duration failureTimeout,
    int maxBatchSize) {
  private static final int DEFAULT_MAX_BATCH_SIZE = 1024;
  public static final int TICKS_PER_FAILURE_TIMEOUT = 5;

  public static final ShardOptions DEFAULTS =
      new ShardOptions(
          Duration.ofMinutes(3),
          Duration.ofSeconds(5),
          Duration.ofMillis(500),
          Duration.ofMillis(250));

  public ShardOptions {
    if (takerTimeout.compareTo(sessionTimeout) > 0
        || reconnectTimeout.compareTo(takerTimeout) > 0) {
      throw new IllegalArgumentException(
          "expected reconnect-timeout-ms (%d) <= taker-timeout-ms (%d) <= session-timeout-ms (%d)"
              .formatted(
                  reconnectTimeout.toMillis(), takerTimeout.toMillis(), sessionTimeout.toMillis()));
    } else if (failureTimeout.compareTo(takerTimeout.multipliedBy(TICKS_PER_FAILURE_TIMEOUT)) > 0) {
      throw new IllegalArgumentException(
          "expected failure-timeout-ms (%d) <= %d * taker-timeout-ms (%d), because takers are checked %2$d times per failure timeout"
              .formatted(
                  failureTimeout.toMillis(), TICKS_PER_FAILURE_TIMEOUT, takerTimeout.toMillis()));
    }
  }

  public ShardOptions(
      Duration sessionTimeout,
      Duration takerTimeout,
      Duration reconnectTimeout,
      Duration failureTimeout) {
    this(sessionTimeout, takerTimeout, reconnectTimeout, failureTimeout, DEFAULT_MAX_BATCH_SIZE);
  }

  /** Returns the time between two calls of {@link ShardLeader#handleTick}. */
  public Duration getTickInterval() {
    return failureTimeout.dividedBy(TICKS_PER_FAILURE_TIMEOUT);
  }
}
