package lockstep.shard;

import java.util.List;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;

/**
 * Timeouts and limits of a shard's leader. They decide which commands it appends, never how one is
 * applied, so replicas may differ in them.
 *
 * @param maxBatchSize the most due puts in one command, and the most TTL deletions in one input
 * @param topicLayout the sizes for new topics
 * @param monitoredChannels the names, and the prefixes that end in {@code *}, that have metrics
 * @param retainedReturnBytes the size of the newest returns of keys that a pool keeps although all
 *     replicas of their homes have them
 */
public record ShardOptions(
    Timeouts timeouts,
    int maxBatchSize,
    TopicLayout topicLayout,
    List<String> monitoredChannels,
    int retainedReturnBytes) {
  private static final int DEFAULT_MAX_BATCH_SIZE = 1024;
  private static final int DEFAULT_RETAINED_RETURN_BYTES = 512 << 10;

  public static final ShardOptions DEFAULTS = new ShardOptions(Timeouts.DEFAULTS);

  public ShardOptions(
      Timeouts timeouts, int maxBatchSize, TopicLayout topicLayout, int retainedReturnBytes) {
    this(timeouts, maxBatchSize, topicLayout, List.of(), retainedReturnBytes);
  }

  public ShardOptions(Timeouts timeouts) {
    this(timeouts, DEFAULT_MAX_BATCH_SIZE, TopicLayout.DEFAULT);
  }

  public ShardOptions(Timeouts timeouts, int maxBatchSize, TopicLayout topicLayout) {
    this(timeouts, maxBatchSize, topicLayout, DEFAULT_RETAINED_RETURN_BYTES);
  }

  public ShardOptions withMonitoredChannels(List<String> patterns) {
    return new ShardOptions(timeouts, maxBatchSize, topicLayout, patterns, retainedReturnBytes);
  }
}
