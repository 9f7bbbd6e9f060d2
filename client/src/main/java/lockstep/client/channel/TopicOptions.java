package lockstep.client.channel;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import org.jspecify.annotations.Nullable;

/**
 * The settings that a topic is created with. One that is null accepts that of an existing topic.
 *
 * @param partitionCount 1 to 256; by default the number of shards
 * @param retention how long acknowledged values stay while there is room; by default a day
 * @param maxBytes the size above which the oldest values are deleted, even if a subscription needs
 *     them; by default unlimited
 */
public record TopicOptions(
    @Nullable Integer partitionCount, @Nullable Duration retention, @Nullable Long maxBytes) {
  public static final TopicOptions DEFAULTS = new TopicOptions(null, null, null);

  public TopicOptions {
    var unused = createRequest(partitionCount, retention, maxBytes);
  }

  public TopicOptions withPartitionCount(long count) {
    TopicSettings.requirePartitionCount(count);
    return new TopicOptions((int) count, retention, maxBytes);
  }

  public TopicOptions withRetention(Duration newRetention) {
    return new TopicOptions(partitionCount, newRetention, maxBytes);
  }

  public TopicOptions withMaxBytes(long byteCount) {
    return new TopicOptions(partitionCount, retention, byteCount);
  }

  TopicRequest.Open toRequest() {
    return createRequest(partitionCount, retention, maxBytes);
  }

  private static TopicRequest.Open createRequest(
      @Nullable Integer partitionCount, @Nullable Duration retention, @Nullable Long maxBytes) {
    Long retentionMillis = retention == null ? null : TimeUnit.MILLISECONDS.convert(retention);
    return new TopicRequest.Open(partitionCount, retentionMillis, maxBytes);
  }
}
