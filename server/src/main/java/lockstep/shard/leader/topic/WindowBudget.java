package lockstep.shard.leader.topic;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.memory.WindowPool;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.shard.channel.Channel;
import lockstep.shard.leader.term.Term;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.TopicTable;

/**
 * Bounds the heap that refills add to the windows of one shard, whatever the count of partitions,
 * and reports their size to the server's {@link WindowPool}.
 *
 * <p>Each shard gets an equal share. A subscription may use as much of it as is left, and always
 * the window of one partition, so one whose takers are stuck stops no other. The pool bounds the
 * sum of those windows.
 */
final class WindowBudget {
  /** The windows of all shards get the limit of the state divided by this. */
  private static final int STATE_DIVISOR = 4;

  private final Term term;
  private final TopicTable table;

  /** The size of each window that is not empty, as the pool knows it. */
  private final Map<ObjectName, Long> reportedBytesByFeed = new LinkedHashMap<>();

  WindowBudget(Term term, TopicTable table) {
    this.term = term;
    this.table = table;
  }

  /** Reports the size of the window of feed {@code name}, which may have been deleted. */
  void measureWindow(ObjectName name) {
    Feed feed = table.findFeed(name);
    long bytes = feed == null ? 0 : feed.countWindowBytes();
    Long previousBytes =
        bytes == 0 ? reportedBytesByFeed.remove(name) : reportedBytesByFeed.put(name, bytes);
    long addedBytes = bytes - (previousBytes == null ? 0 : previousBytes);
    if (addedBytes != 0) {
      term.memory.windows.addBytes(
          feed == null ? TopicName.getSubscriptionName(name) : feed.getSubscriptionName(),
          addedBytes);
    }
  }

  /** A put fills the windows of current subscriptions without a refill. */
  void measureAllWindows() {
    table.getFeeds().forEach(feed -> measureWindow(feed.getName()));
    reportedBytesByFeed.keySet().stream()
        .filter(name -> table.findFeed(name) == null)
        .toList()
        .forEach(this::measureWindow);
    term.memory.windows.updateLimit(isShortOfHeap());
  }

  boolean isShortOfHeap() {
    ResourcePressure pressure = term.findPressure();
    return pressure != null && pressure.resource() == ResourcePressure.Resource.HEAP;
  }

  boolean admitsRefill(Feed feed) {
    return hasRoom(feed, window -> true);
  }

  /**
   * A poll takes no value of another partition, so it must not wait for one to be taken. The
   * windows that have such a value do not count. Nor does it wait for the pool if its own
   * subscription may be what fills that, because its caller may hold those values.
   */
  boolean admitsPoll(Feed feed) {
    return hasRoom(feed, window -> !window.hasQueuedValue())
        && !term.memory.windows.isFilledBy(
            feed.getSubscriptionName(), feed.getLayout().windowBytes());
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
