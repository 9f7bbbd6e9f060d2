package lockstep.shard.leader.topic;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.FeedChannels;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicTable;

/**
 * Frees the windows of subscriptions whose takers have stopped. If the server's pool is nearly
 * full, it also frees those whose takers are stuck, and if it is overfull, the largest. Delivered
 * values stay, and the others stay in the log.
 */
final class IdleWindows {
  /** The next take may have to read a segment from its start, so it must be rare. */
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Reading a value again uses up the catch-up rate, so a slow taker gets time to fetch it. */
  private static final long STUCK_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * Since {@code startNanos}, a window could be freed at each check, and delivered no new value.
   */
  private record IdlePeriod(long highestDeliveredId, long startNanos) {}

  private final Term term;
  private final TopicTable table;
  private final ChannelTable channelTable;
  private final Feeder feeder;
  private final WindowBudget budget;
  private Map<Channel, IdlePeriod> periodsByWindow = new HashMap<>();

  IdleWindows(
      Term term, TopicTable table, ChannelTable channelTable, Feeder feeder, WindowBudget budget) {
    this.term = term;
    this.table = table;
    this.channelTable = channelTable;
    this.feeder = feeder;
    this.budget = budget;
  }

  /** During a shortage of heap, a window is freed once two checks have found it idle. */
  void checkAllWindows() {
    budget.measureAllWindows();
    if (term.memory.windows.isOverfull()) {
      rewindLargestWindows();
    }
    boolean isShortOfHeap = budget.isShortOfHeap();
    boolean isPoolNearlyFull = term.memory.windows.isNearlyFull();
    long timeoutNanos = isPoolNearlyFull ? STUCK_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
    long nowNanos = term.context.nanoTime();
    Map<Channel, IdlePeriod> previousPeriods = periodsByWindow;
    periodsByWindow = new HashMap<>();
    for (Partition partition : table.getPartitions()) {
      for (Feed feed : partition.getFeeds()) {
        Channel window = feed.getWindow();
        if (window == null
            || (window.hasTaker() && !isPoolNearlyFull)
            || window.countAllValues() == 0
            || feeder.isBusy(feed)) {
          continue;
        }
        long highestDeliveredId = FeedChannels.getHighestDeliveredId(window);
        IdlePeriod period = previousPeriods.get(window);
        if (period == null || period.highestDeliveredId() != highestDeliveredId) {
          periodsByWindow.put(window, new IdlePeriod(highestDeliveredId, nowNanos));
        } else if ((isShortOfHeap && !window.hasTaker())
            || nowNanos - period.startNanos() >= timeoutNanos) {
          rewindFeed(feed);
        } else {
          periodsByWindow.put(window, period);
        }
      }
    }
  }

  private void rewindLargestWindows() {
    List<Feed> feeds =
        table.getFeeds().stream()
            .filter(feed -> feed.countWindowBytes() > 0 && !feeder.isBusy(feed))
            .sorted(
                Comparator.comparingLong(Feed::countWindowBytes)
                    .reversed()
                    .thenComparing(Feed::getName))
            .toList();
    for (int index = 0; index < feeds.size() && term.memory.windows.isOverfull(); index++) {
      rewindFeed(feeds.get(index));
    }
  }

  private void rewindFeed(Feed feed) {
    if (feed.canRewind()) {
      long nowMillis = term.context.getTopicContext().currentTimeMillis();
      long ageMillis = feed.createStatistics(channelTable, nowMillis).oldestAgeMillis();
      term.appendCommand(
          new Command.ChangeTopic(new TopicCommand.Rewind(feed.getName(), nowMillis - ageMillis)));
      budget.measureWindow(feed.getName());
    }
  }
}
