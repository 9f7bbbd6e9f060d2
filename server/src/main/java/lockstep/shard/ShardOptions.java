package lockstep.shard;

import lockstep.time.Timeouts;

/**
 * Timeouts and limits of a shard's leader. They decide which commands it appends, never how one is
 * applied, so replicas may differ in them.
 *
 * @param maxBatchSize the most due puts in one command, and the most TTL deletions in one input
 */
public record ShardOptions(Timeouts timeouts, int maxBatchSize) {
  private static final int DEFAULT_MAX_BATCH_SIZE = 1024;

  public static final ShardOptions DEFAULTS = new ShardOptions(Timeouts.DEFAULTS);

  public ShardOptions(Timeouts timeouts) {
    this(timeouts, DEFAULT_MAX_BATCH_SIZE);
  }
}
