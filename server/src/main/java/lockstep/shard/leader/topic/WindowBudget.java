package lockstep.shard.leader.topic;

import java.util.function.Predicate;
import lockstep.memory.MemoryBudget;
import lockstep.shard.channel.Channel;
import lockstep.shard.leader.term.Term;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.TopicTable;

/**
 * Bounds the heap that refills add to the windows of one shard, whatever the count of partitions.
 * Each shard gets an equal share, so the bound holds on a server with replicas of all shards.
 *
 * <p>A subscription may use as much of the share as is left, and always the window of one
 * partition. So one whose takers are stuck stops no other.
 */
final class WindowBudget {
  /** The windows of all shards get the limit of the state divided by this. */
  private static final int STATE_DIVISOR = 4;

  private final Term term;
  private final TopicTable table;

  WindowBudget(Term term, TopicTable table) {
    this.term = term;
    this.table = table;
  }

  boolean admitsRefill(Feed feed) {
    return hasRoom(feed, window -> true);
  }

  /**
   * A poll takes no value of another partition, so it must not wait for one to be taken. The
   * windows that have such a value do not count.
   */
  boolean admitsPoll(Feed feed) {
    return hasRoom(feed, window -> !window.hasQueuedValue());
  }

  private boolean hasRoom(Feed feed, Predicate<Channel> isCounted) {
    long maxStateBytes = term.context.getMemory().getPool(MemoryBudget.Use.STATE).getLimitBytes();
    long freeBytes = maxStateBytes / STATE_DIVISOR / term.shardMap.shardCount();
    long subscriptionBytes = 0;
    for (Feed other : table.getFeeds()) {
      Channel window = other.getWindow();
      if (window != null && isCounted.test(window)) {
        long byteCount = other.countWindowBytes();
        freeBytes -= byteCount;
        subscriptionBytes +=
            other.getSubscriptionName().equals(feed.getSubscriptionName()) ? byteCount : 0;
      }
    }
    return subscriptionBytes < Math.max(feed.getLayout().windowBytes(), freeBytes);
  }
}
