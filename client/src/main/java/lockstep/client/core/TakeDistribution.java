package lockstep.client.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides on which partitions of a subscription a client's takes wait. */
final class TakeDistribution {
  /** A take moves to a partition that has values once it has waited for this long. */
  static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A partition that has not answered a cancellation for this long is left out until it does. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final List<FeedReader> feeds;

  /** The feeds that can get takes, starting with the one whose turn it is. */
  private final List<FeedReader> usableFeeds = new ArrayList<>();

  private int firstIndex;

  /** The cancelled takes of stalled feeds whose callers have got a value from another feed. */
  private int orphanCount;

  /** Whether the last distribution has left out a stalled feed. */
  private boolean hasStalledFeed;

  TakeDistribution(List<FeedReader> feeds) {
    this.feeds = feeds;
  }

  /** Follows a delivery, after which {@code callerCount} takes of the application remain. */
  void handleDelivery(int callerCount, long now) {
    if (!hasStalledFeed) {
      return;
    }
    int takeCount = 0;
    int stalledCount = 0;
    for (FeedReader feed : feeds) {
      takeCount += feed.getTakeCount() + feed.cancelledCount;
      stalledCount += isStalled(feed, now) ? feed.cancelledCount : 0;
    }
    orphanCount = Math.min(stalledCount, Math.max(orphanCount, takeCount - callerCount));
  }

  /** Returns the cancelled takes that can still get a value for a take of the application. */
  int countUnconfirmedCancellations(long now) {
    int cancelledCount = 0;
    for (FeedReader feed : feeds) {
      cancelledCount += feed.cancelledCount;
    }
    orphanCount = Math.min(orphanCount, cancelledCount - countCancelledTakes(now));
    return cancelledCount - orphanCount;
  }

  /** Returns the cancelled takes that can be expected to end soon. */
  private int countCancelledTakes(long now) {
    int count = 0;
    for (FeedReader feed : feeds) {
      count += isStalled(feed, now) ? 0 : feed.cancelledCount;
    }
    return count;
  }

  /**
   * Starts, moves and cancels takes, so that at most {@code demand} of them can get a value. With
   * fewer than one for each partition, they wait until a notice tells where a value is.
   *
   * @return whether it must be called again after {@link #MIN_WAIT_NANOS}
   */
  boolean distributeTakes(int demand, long now) {
    usableFeeds.clear();
    hasStalledFeed = false;
    int takeCount = 0;
    for (int index = 0; index < feeds.size(); index++) {
      FeedReader feed = feeds.get((firstIndex + index) % feeds.size());
      takeCount += feed.getTakeCount();
      if (isStalled(feed, now)) {
        hasStalledFeed = true;
      } else if (!feed.isChecking) {
        usableFeeds.add(feed);
      }
    }
    int freeCount = demand - takeCount - countCancelledTakes(now);
    if (takeCount > demand) {
      cancelTakes(takeCount - demand);
    } else if (freeCount > 0) {
      addTakes(freeCount, demand);
    }
    boolean isAnyStarved = demand > 0 && usableFeeds.stream().anyMatch(FeedReader::isStarved);
    if (isAnyStarved && countCancelledTakes(now) == 0) {
      withdrawIdleTakes(now);
    }
    if (demand > 0) {
      usableFeeds.forEach(FeedReader::awaitNotice);
    }
    return isAnyStarved || countCancelledTakes(now) > 0;
  }

  private static boolean isStalled(FeedReader feed, long now) {
    return feed.cancelledCount > 0 && now - feed.cancelledSinceTime >= STALL_NANOS;
  }

  /** Half of the demand is spread evenly, and the rest goes where there is a backlog. */
  private void addTakes(int count, int demand) {
    int freeCount = count;
    int backlogCount = 0;
    for (FeedReader feed : usableFeeds) {
      backlogCount += feed.hasBacklog ? 1 : 0;
      if (freeCount > 0 && feed.isStarved()) {
        feed.addTakes(1);
        freeCount--;
        firstIndex = feeds.indexOf(feed) + 1;
      }
    }
    boolean coversAllFeeds = demand >= feeds.size();
    int evenCount = coversAllFeeds ? Math.max(1, demand / (2 * feeds.size())) : 0;
    for (FeedReader feed : usableFeeds) {
      int addedCount = Math.min(freeCount, evenCount - feed.getTakeCount());
      if (addedCount > 0) {
        feed.addTakes(addedCount);
        freeCount -= addedCount;
      }
    }
    int targetCount = backlogCount > 0 || !coversAllFeeds ? backlogCount : usableFeeds.size();
    for (FeedReader feed : usableFeeds) {
      if (freeCount > 0 && targetCount > 0 && (backlogCount == 0 || feed.hasBacklog)) {
        int addedCount = (freeCount + targetCount - 1) / targetCount;
        feed.addTakes(addedCount);
        freeCount -= addedCount;
        targetCount--;
        firstIndex = feeds.indexOf(feed) + 1;
      }
    }
  }

  private void cancelTakes(int count) {
    for (int excessCount = count; excessCount > 0; ) {
      FeedReader fullest =
          Collections.max(feeds, Comparator.comparingInt(FeedReader::getTakeCount));
      int cancelledCount = Math.min(excessCount, (fullest.getTakeCount() + 1) / 2);
      fullest.cancelTakes(cancelledCount);
      excessCount -= cancelledCount;
    }
  }

  /** Cancels half of the takes of the fullest partition on which they wait in vain. */
  private void withdrawIdleTakes(long now) {
    feeds.stream()
        .filter(feed -> feed.getTakeCount() > 0 && now - feed.progressTime >= MIN_WAIT_NANOS)
        .max(Comparator.comparingInt(FeedReader::getTakeCount))
        .ifPresent(feed -> feed.cancelTakes((feed.getTakeCount() + 1) / 2));
  }
}
