package lockstep.shard.inspection;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ValueState;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.OldestValues;
import lockstep.shard.state.ShardState;
import lockstep.shard.topic.Feed;
import org.jspecify.annotations.Nullable;

/** Measures the channels and subscriptions of one shard that {@code monitored-channels} lists. */
public final class ChannelMonitor {
  /** A prefix can match any number of channels. Those with the most values are reported. */
  static final int MAX_CHANNEL_COUNT = 256;

  private final ShardState state;
  private final LongUnaryOperator ageEstimator;
  private final Set<ObjectName> names = new HashSet<>();
  private final List<byte[]> prefixes = new ArrayList<>();

  /**
   * Creates a monitor of {@code state}.
   *
   * @param patterns names, or prefixes that end in {@code *}
   * @param ageEstimator maps the id of a value to its age in milliseconds
   */
  public ChannelMonitor(List<String> patterns, ShardState state, LongUnaryOperator ageEstimator) {
    this.state = state;
    this.ageEstimator = ageEstimator;
    for (String pattern : patterns) {
      if (pattern.endsWith("*")) {
        prefixes.add(pattern.substring(0, pattern.length() - 1).getBytes(UTF_8));
      } else {
        names.add(ObjectName.of(pattern));
      }
    }
  }

  /** {@code nowMillis} is the time since 1970. */
  public List<MonitoredChannel> measureChannels(long nowMillis) {
    if (names.isEmpty() && prefixes.isEmpty()) {
      return List.of();
    }
    List<MonitoredChannel> parts = new ArrayList<>();
    state.channels.getChannels().stream()
        .filter(channel -> !channel.getName().isTopicName() && isListed(channel.getName()))
        .sorted(
            Comparator.comparing((Channel channel) -> names.contains(channel.getName()))
                .thenComparingLong(Channel::countAllValues)
                .reversed())
        .limit(MAX_CHANNEL_COUNT)
        .forEach(channel -> parts.add(measureChannel(channel)));
    for (Feed feed : state.topics.getFeeds()) {
      String name = feed.getSubscriptionName().toString();
      if (isListed(ObjectName.of(name))) {
        ChannelStatistics statistics = feed.createStatistics(state.channels, nowMillis);
        parts.add(createPart(name, "subscription", statistics, feed.getWindow()));
      }
    }
    return MonitoredChannel.mergeParts(parts);
  }

  private boolean isListed(ObjectName name) {
    return names.contains(name) || prefixes.stream().anyMatch(name::hasPrefix);
  }

  private MonitoredChannel measureChannel(Channel channel) {
    return createPart(
        channel.getName().toString(), "channel", state.channels.createStatistics(channel), channel);
  }

  /** The age in {@code statistics} covers files, but is only as recent as the logged clock. */
  private MonitoredChannel createPart(
      String name, String kind, ChannelStatistics statistics, @Nullable Channel channel) {
    return new MonitoredChannel(
        name,
        kind,
        statistics.bufferedCount(),
        statistics.delayedCount(),
        statistics.heldCount(),
        statistics.takerCount(),
        Math.max(statistics.oldestAgeMillis(), estimateOldestAge(channel, ValueState.BUFFERED)),
        estimateOldestAge(channel, ValueState.HELD));
  }

  private long estimateOldestAge(@Nullable Channel channel, ValueState valueState) {
    // The value of a promise channel stays for good, and is no backlog.
    if (channel == null || channel.isPromise()) {
      return 0;
    }
    return OldestValues.listValues(state.channels, channel, valueState, 1).stream()
        .mapToLong(value -> ageEstimator.applyAsLong(value.id()))
        .findFirst()
        .orElse(0);
  }
}
