package lockstep.shard.leader.topic;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.memory.WindowPool;
import lockstep.memory.WindowPool.Need;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.FeedChannels;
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
 * Keeps the windows of feeds filled while they have takers, within the {@link WindowBudget} and the
 * {@link WindowPool}. It reads files off the loop, and logs the values that it has read. Reads that
 * reduce a lag are paced, so that they delay no other work. Polls and seeks do not wait for that.
 */
final class Feeder {
  /** A smaller value is charged as this, because its delivery takes as much CPU time. */
  private static final int MIN_CHARGED_BYTES = 128;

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

  /** The feeds of one subscription that need a refill. They get it in turn, one at a time. */
  private static final class RefillQueue {
    final ObjectName subscription;
    final Set<ObjectName> feeds = new LinkedHashSet<>();

    /** Whether a turn is scheduled, or its read is under way. */
    boolean isRunning;

    /** Whether it waits for the node's catch-up rate to allow another refill. */
    boolean isPaused;

    @Nullable ObjectName readingFeed;

    RefillQueue(ObjectName subscription) {
      this.subscription = subscription;
    }
  }

  private final Term term;
  private final TopicTable table;
  private final WindowBudget budget;
  private final WindowPool.Account pool;
  private final Map<ObjectName, Set<WaitingPoll>> pollsByFeed = new HashMap<>();
  private final Map<ObjectName, RefillQueue> queuesBySubscription = new HashMap<>();

  /** For each feed, the count of its unfed values after its last read. */
  private final Map<ObjectName, Long> unfedCountsByFeed = new HashMap<>();

  Feeder(Term term, TopicTable table, WindowBudget budget) {
    this.term = term;
    this.table = table;
    this.budget = budget;
    pool = term.memory.windows;
  }

  /**
   * Starts the feeds that an earlier term left, and retries those whose files were damaged or whose
   * budget another subscription had used.
   */
  void checkAllFeeds() {
    unfedCountsByFeed.keySet().removeIf(name -> table.findFeed(name) == null);
    for (Partition partition : table.getPartitions()) {
      partition.getFeeds().forEach(feed -> checkFeed(feed.getName()));
    }
  }

  /** Reacts to a change of feed {@code name}. A listener may call it. */
  void checkFeed(ObjectName name) {
    if (pool.hasWaiters()) {
      budget.measureWindow(name);
    }
    Feed feed = table.findFeed(name);
    boolean needsTurn =
        (feed != null && needsRefill(feed))
            || (!pollsByFeed.isEmpty() && pollsByFeed.containsKey(name));
    if (!needsTurn && queuesBySubscription.isEmpty()) {
      return;
    }
    ObjectName subscription =
        feed == null ? TopicName.getSubscriptionName(name) : feed.getSubscriptionName();
    if (needsTurn) {
      queuesBySubscription.computeIfAbsent(subscription, RefillQueue::new).feeds.add(name);
    }
    resumeQueue(subscription);
  }

  private void startTurns(RefillQueue queue) {
    if (!queue.isRunning) {
      queue.isRunning = true;
      term.scheduleTask(() -> runTurns(queue));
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

  /** Returns whether a read for {@code feed} is under way, or a poll waits for one. */
  boolean isBusy(Feed feed) {
    RefillQueue queue = queuesBySubscription.get(feed.getSubscriptionName());
    return (queue != null && feed.getName().equals(queue.readingFeed))
        || pollsByFeed.containsKey(feed.getName());
  }

  private boolean mustPollWait(Feed feed) {
    return feed.needsRefill()
        && !requireNonNull(feed.getWindow()).hasQueuedValue()
        && (feed.isSeeking() || budget.admitsPoll(feed));
  }

  private boolean needsRefill(Feed feed) {
    return feed.needsRefill()
        && (requireNonNull(feed.getWindow()).hasTaker()
            || feed.isSeeking()
            || pollsByFeed.containsKey(feed.getName()));
  }

  /** Serves the feeds of {@code queue} that the budget admits, until one needs a read. */
  private void runTurns(RefillQueue queue) {
    boolean isOverBudget = queue.isPaused;
    boolean hasRefilled = false;
    Need deniedNeed = null;
    for (ObjectName name : List.copyOf(queue.feeds)) {
      Feed feed = table.findFeed(name);
      if (feed == null || (pollsByFeed.containsKey(name) && !mustPollWait(feed))) {
        resumePolls(name);
      }
      if (feed == null || !needsRefill(feed)) {
        queue.feeds.remove(name);
        continue;
      }
      Need need = findNeed(feed);
      if (deniedNeed != null && need.compareTo(deniedNeed) <= 0) {
        continue;
      } else if (need.compareTo(Need.POLL) < 0) {
        isOverBudget = isOverBudget || !budget.admitsRefill(feed);
        if (isOverBudget) {
          continue;
        }
      }
      budget.measureWindow(name);
      if (!pool.tryStartRefill(queue.subscription, need)) {
        deniedNeed = need;
        continue;
      }
      queue.feeds.remove(name);
      Feed.Range range = feed.findNextRange();
      if (range != null) {
        readRange(queue, feed, range);
        return;
      }
      term.appendCommand(new Command.ChangeTopic(new TopicCommand.FeedFromTail(name)));
      endRefill(queue, name);
      checkFeed(name);
      hasRefilled = true;
    }
    if (deniedNeed == null) {
      pool.endRefill(queue.subscription);
    } else {
      pool.awaitTurn(
          queue.subscription,
          deniedNeed,
          () -> term.executeInput(() -> resumeQueue(queue.subscription)));
    }
    if (queue.feeds.isEmpty() && !queue.isPaused) {
      queuesBySubscription.remove(queue.subscription);
    } else if (hasRefilled || (!isOverBudget && deniedNeed == null)) {
      term.scheduleTask(() -> runTurns(queue));
    } else {
      queue.isRunning = false;
    }
  }

  private Need findNeed(Feed feed) {
    if (feed.isSeeking()) {
      return Need.SEEK;
    } else if (pollsByFeed.containsKey(feed.getName())) {
      return Need.POLL;
    }
    return FeedChannels.hasStarvingTake(requireNonNull(feed.getWindow()))
        ? Need.TAKE
        : Need.PREFETCH;
  }

  private void resumeQueue(ObjectName subscription) {
    RefillQueue queue = queuesBySubscription.get(subscription);
    if (queue != null) {
      startTurns(queue);
    }
  }

  private void endRefill(RefillQueue queue, ObjectName feed) {
    budget.measureWindow(feed);
    pool.endRefill(queue.subscription);
  }

  private void resumePolls(ObjectName name) {
    Set<WaitingPoll> polls = pollsByFeed.remove(name);
    if (polls != null) {
      polls.forEach(poll -> poll.retry.run());
    }
  }

  private void readRange(RefillQueue queue, Feed feed, Feed.Range range) {
    Channel window = requireNonNull(feed.getWindow());
    queue.readingFeed = feed.getName();
    term.context
        .getTopicContext()
        .readBlocks(
            range, blocks -> term.executeInput(() -> finishRead(queue, feed, window, blocks)));
  }

  /** A seek, a deletion or a trim that has passed the feed has replaced its {@code window}. */
  private void finishRead(RefillQueue queue, Feed feed, Channel window, List<TopicBlock> blocks) {
    queue.readingFeed = null;
    boolean isCurrent = window.equals(feed.getWindow());
    if (isCurrent && blocks.isEmpty()) {
      // The block awaits its repair, so only the next tick retries it.
      queue.feeds.remove(feed.getName());
    } else {
      if (isCurrent) {
        refillFromFile(
            queue,
            feed,
            feed.createRefill(
                blocks,
                pool.computeRefillBytes(),
                term.context.getTopicContext().currentTimeMillis()));
      }
      resumePolls(feed.getName());
      checkFeed(feed.getName());
    }
    endRefill(queue, feed.getName());
    term.scheduleTask(() -> runTurns(queue));
  }

  /**
   * As many values as were put since the feed's last read are not charged. Otherwise producers that
   * exceed the catch-up rate would leave the subscription further and further behind.
   */
  private void refillFromFile(RefillQueue queue, Feed feed, TopicCommand.FeedFromFile refill) {
    long unfedCount = feed.countUnfedValues();
    long putCount = unfedCount - unfedCountsByFeed.getOrDefault(feed.getName(), unfedCount);
    term.appendCommand(new Command.ChangeTopic(refill));
    unfedCountsByFeed.put(feed.getName(), feed.countUnfedValues());
    long chargedBytes =
        refill.values().stream()
            .skip(Math.max(0, putCount))
            .mapToLong(value -> Math.max(MIN_CHARGED_BYTES, value.length))
            .sum();
    if (chargedBytes > 0 && !queue.isPaused) {
      queue.isPaused = true;
      term.context
          .getTopicContext()
          .paceCatchUp(chargedBytes, () -> term.executeInput(() -> endPause(queue)));
    }
  }

  private void endPause(RefillQueue queue) {
    queue.isPaused = false;
    startTurns(queue);
  }
}
