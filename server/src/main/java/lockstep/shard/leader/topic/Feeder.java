package lockstep.shard.leader.topic;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.Channel;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicTable;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the windows of feeds filled while they have takers. It reads files off the loop, and logs
 * the values that it has read.
 */
final class Feeder {
  /** A poll that found its window empty, although the partition has further values. */
  private final class WaitingPoll extends RunningRequest {
    final ObjectName feed;
    final Runnable retry;

    WaitingPoll(ObjectName feed, Runnable retry) {
      super(0);
      this.feed = feed;
      this.retry = retry;
    }

    @Override
    protected void stop() {
      Set<WaitingPoll> polls = pollsByFeed.get(feed);
      if (polls != null && polls.remove(this) && polls.isEmpty()) {
        pollsByFeed.remove(feed);
      }
    }
  }

  private final Term term;
  private final TopicTable table;
  private final Map<ObjectName, Set<WaitingPoll>> pollsByFeed = new HashMap<>();

  /** The feeds for which a refill is scheduled, or a read is under way. */
  private final Set<ObjectName> busyFeeds = new HashSet<>();

  Feeder(Term term, TopicTable table) {
    this.term = term;
    this.table = table;
  }

  /** Starts the feeds that an earlier term left, and retries those whose files were damaged. */
  void checkAllFeeds() {
    for (Partition partition : table.getPartitions()) {
      partition.getFeeds().forEach(feed -> checkFeed(feed.getName()));
    }
  }

  /** Reacts to a change of feed {@code name}. A listener may call it. */
  void checkFeed(ObjectName name) {
    Feed feed = table.findFeed(name);
    boolean needsRefill = feed != null && needsRefill(feed);
    boolean hasPolls = !pollsByFeed.isEmpty() && pollsByFeed.containsKey(name);
    if ((needsRefill || hasPolls) && busyFeeds.add(name)) {
      term.scheduleTask(() -> refillFeed(name));
    }
  }

  /** Returns null if a poll of {@code feed} can be answered now. Otherwise {@code retry} runs. */
  @Nullable RunningRequest deferPoll(Feed feed, Runnable retry) {
    if (!mustPollWait(feed)) {
      return null;
    }
    WaitingPoll poll = new WaitingPoll(feed.getName(), retry);
    pollsByFeed.computeIfAbsent(feed.getName(), unused -> new LinkedHashSet<>()).add(poll);
    checkFeed(feed.getName());
    return poll;
  }

  /** Returns whether a refill of feed {@code name} is under way, or a poll waits for one. */
  boolean isBusy(ObjectName name) {
    return busyFeeds.contains(name) || pollsByFeed.containsKey(name);
  }

  private static boolean mustPollWait(Feed feed) {
    return feed.needsRefill() && !requireNonNull(feed.getWindow()).hasQueuedValue();
  }

  private boolean needsRefill(Feed feed) {
    return feed.needsRefill()
        && (requireNonNull(feed.getWindow()).hasTaker()
            || feed.isSeeking()
            || pollsByFeed.containsKey(feed.getName()));
  }

  private void refillFeed(ObjectName name) {
    Feed feed = table.findFeed(name);
    if (feed == null || !mustPollWait(feed)) {
      resumePolls(name);
    }
    if (feed != null && needsRefill(feed)) {
      Feed.Range range = feed.findNextRange();
      if (range != null) {
        readRange(feed, range);
        return;
      }
      term.appendCommand(new Command.ChangeTopic(new TopicCommand.FeedFromTail(name)));
    }
    busyFeeds.remove(name);
    checkFeed(name);
  }

  private void resumePolls(ObjectName name) {
    Set<WaitingPoll> polls = pollsByFeed.remove(name);
    if (polls != null) {
      polls.forEach(poll -> poll.retry.run());
    }
  }

  private void readRange(Feed feed, Feed.Range range) {
    Channel window = requireNonNull(feed.getWindow());
    term.context
        .getTopicContext()
        .readBlocks(range, blocks -> term.executeInput(() -> finishRead(feed, window, blocks)));
  }

  /** A seek, a deletion or a trim that has passed the feed has replaced its {@code window}. */
  private void finishRead(Feed feed, Channel window, List<TopicBlock> blocks) {
    boolean isCurrent = window.equals(feed.getWindow());
    if (isCurrent && !blocks.isEmpty()) {
      term.appendCommand(new Command.ChangeTopic(feed.createRefill(blocks)));
    }
    busyFeeds.remove(feed.getName());
    if (!isCurrent || !blocks.isEmpty()) {
      checkFeed(feed.getName());
    }
  }
}
