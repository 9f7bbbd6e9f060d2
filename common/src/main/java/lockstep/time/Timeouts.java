package lockstep.time;

import java.time.Duration;

/**
 * The configured timeouts of a server, and the durations that derive from them. The constructor
 * refuses a combination that a server cannot meet. The failure detector starts nearly all
 * elections, so Raft's own timeouts are long, and a busy event loop causes none.
 *
 * @param sessionTimeout silence after which a session expires with its retained results
 * @param takerTimeout silence after which a session's deliveries are revoked
 * @param reconnectTimeout the taker timeout of a session whose connection has closed
 * @param failureTimeout silence after which a peer counts as failed and its shards elect
 */
public record Timeouts(
    Duration sessionTimeout,
    Duration takerTimeout,
    Duration reconnectTimeout,
    Duration failureTimeout) {
  public static final int SHARD_TICKS_PER_FAILURE_TIMEOUT = 5;
  public static final int CONTROL_TICKS_PER_FAILURE_TIMEOUT = 10;

  private static final long MIN_RETRANSMISSION_NANOS = Duration.ofMillis(250).toNanos();

  public static final Timeouts DEFAULTS =
      new Timeouts(
          Duration.ofMinutes(3),
          Duration.ofSeconds(5),
          Duration.ofMillis(500),
          Duration.ofMillis(250));

  public Timeouts {
    if (takerTimeout.compareTo(sessionTimeout) > 0
        || reconnectTimeout.compareTo(takerTimeout) > 0) {
      throw new IllegalArgumentException(
          "expected reconnect-timeout-ms (%d) <= taker-timeout-ms (%d) <= session-timeout-ms (%d)"
              .formatted(
                  reconnectTimeout.toMillis(), takerTimeout.toMillis(), sessionTimeout.toMillis()));
    } else if (failureTimeout.compareTo(takerTimeout.multipliedBy(SHARD_TICKS_PER_FAILURE_TIMEOUT))
        > 0) {
      throw new IllegalArgumentException(
          "expected failure-timeout-ms (%d) <= %d * taker-timeout-ms (%d), because takers are checked %2$d times per failure timeout"
              .formatted(
                  failureTimeout.toMillis(),
                  SHARD_TICKS_PER_FAILURE_TIMEOUT,
                  takerTimeout.toMillis()));
    }
  }

  public Timeouts withFailureTimeout(Duration timeout) {
    return new Timeouts(sessionTimeout, takerTimeout, reconnectTimeout, timeout);
  }

  public long getFailureNanos() {
    return failureTimeout.toNanos();
  }

  /** The interval at which a shard loop runs the timers of its replicas and leaders. */
  public long getShardTickNanos() {
    return getFailureNanos() / SHARD_TICKS_PER_FAILURE_TIMEOUT;
  }

  /** Time after which a shard's leader repeats an unanswered message to another shard. */
  public long getRetransmissionNanos() {
    return Math.max(MIN_RETRANSMISSION_NANOS, getShardTickNanos());
  }

  /** Time for which an acknowledgement between shards waits for a message that can carry it. */
  public long getAcknowledgementDelayNanos() {
    return 2 * MIN_RETRANSMISSION_NANOS / 5;
  }

  /** The interval at which the control loop runs its timers. */
  public long getControlTickNanos() {
    return getFailureNanos() / CONTROL_TICKS_PER_FAILURE_TIMEOUT;
  }

  /** Silence after which a follower abandons a leader whose node is alive, and the reverse. */
  public long getElectionNanos() {
    return 8 * getFailureNanos();
  }

  /** Replaces {@link #getElectionNanos} while long calls explain the silence. */
  public long getBlockedElectionNanos() {
    return 8 * getElectionNanos();
  }

  public long getHeartbeatNanos() {
    return getFailureNanos();
  }

  /** Delay between the first campaigns of successive voters, which avoids split votes. */
  public long getStaggerNanos() {
    return getShardTickNanos();
  }

  /** Time for which a node must have been healthy before leaders or replicas move to it. */
  public long getSettlingNanos() {
    return 20 * getFailureNanos();
  }

  /** Time for which a leader accepts no commands while the target of a hand-over catches up. */
  public long getTransferNanos() {
    return getFailureNanos();
  }
}
