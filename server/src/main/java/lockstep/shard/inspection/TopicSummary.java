package lockstep.shard.inspection;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.TopicName;
import lockstep.shard.state.ShardState;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.Partition;

/**
 * Some or all partitions of a topic. Its components are the JSON schema.
 *
 * @param reportedPartitionCount how many of its partitions the counts cover
 * @param valueCount the retained values
 */
public record TopicSummary(
    String name,
    int partitionCount,
    int reportedPartitionCount,
    long valueCount,
    long byteCount,
    List<Subscription> subscriptions) {

  /**
   * One subscription on those partitions.
   *
   * @param lagCount the retained values that it has not acknowledged, with the held ones
   * @param lagBytes about the size of the values that the topic retains for it
   * @param missedCount the values that it has lost to the size limit, until its next seek
   */
  public record Subscription(
      String name,
      long lagCount,
      long lagBytes,
      long heldCount,
      long oldestAgeMs,
      long missedCount) {
    private Subscription addCounts(Subscription other) {
      return new Subscription(
          name,
          lagCount + other.lagCount,
          lagBytes + other.lagBytes,
          heldCount + other.heldCount,
          Math.max(oldestAgeMs, other.oldestAgeMs),
          missedCount + other.missedCount);
    }
  }

  /** Returns the topics of a shard. {@code nowMillis} is the time since 1970. */
  static List<TopicSummary> listTopics(ShardState state, long nowMillis) {
    List<TopicSummary> parts = new ArrayList<>();
    for (Partition partition : state.topics.getPartitions()) {
      TopicName name = requireNonNull(TopicName.parse(partition.getName()));
      parts.add(
          new TopicSummary(
              name.topic(),
              name.partitionCount(),
              1,
              partition.getEndOffset() - partition.getStartOffset(),
              partition.countBytes(),
              partition.getFeeds().stream()
                  .map(feed -> describeFeed(feed, state, nowMillis))
                  .toList()));
    }
    return merge(parts);
  }

  private static Subscription describeFeed(Feed feed, ShardState state, long nowMillis) {
    ChannelStatistics statistics = feed.createStatistics(state.channels, nowMillis);
    return new Subscription(
        requireNonNull(TopicName.parse(feed.getName())).subscription(),
        (long) statistics.bufferedCount() + statistics.delayedCount() + statistics.heldCount(),
        feed.estimateLagBytes(),
        statistics.heldCount(),
        statistics.oldestAgeMillis(),
        feed.countMissedValues());
  }

  /** Adds up the {@code parts} of each topic. Topics and subscriptions are sorted by name. */
  public static List<TopicSummary> merge(List<TopicSummary> parts) {
    Map<String, List<TopicSummary>> partsByName =
        parts.stream()
            .collect(Collectors.groupingBy(TopicSummary::name, TreeMap::new, Collectors.toList()));
    return partsByName.values().stream().map(TopicSummary::mergeTopic).toList();
  }

  private static TopicSummary mergeTopic(List<TopicSummary> parts) {
    Map<String, Subscription> subscriptions = new TreeMap<>();
    for (TopicSummary part : parts) {
      part.subscriptions.forEach(
          next -> subscriptions.merge(next.name, next, Subscription::addCounts));
    }
    return new TopicSummary(
        parts.get(0).name,
        parts.get(0).partitionCount,
        parts.stream().mapToInt(TopicSummary::reportedPartitionCount).sum(),
        parts.stream().mapToLong(TopicSummary::valueCount).sum(),
        parts.stream().mapToLong(TopicSummary::byteCount).sum(),
        List.copyOf(subscriptions.values()));
  }
}
