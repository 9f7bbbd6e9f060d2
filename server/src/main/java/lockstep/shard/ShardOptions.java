package lockstep.shard;

import java.time.Duration;

/**
 * Timeouts of a shard's leader. They decide when it appends a command, never how one is applied, so
 * replicas may differ in them.
 *
 * @param sessionTimeout silence after which a session expires with its retained results
 * @param takerTimeout silence after which a session's deliveries are revoked
 * @param reconnectTimeout the taker timeout of a session whose connection has closed
 */
public record ShardOptions(
    Duration sessionTimeout, Duration takerTimeout, Duration reconnectTimeout) {
  public static final ShardOptions DEFAULTS =
      new ShardOptions(Duration.ofMinutes(3), Duration.ofSeconds(5), Duration.ofMillis(500));
}
