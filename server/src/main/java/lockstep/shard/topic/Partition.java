package lockstep.shard.topic;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicSettings;
import lockstep.shard.channel.Channel;

/** One partition of a topic: its values, and the feed of each subscription. */
public final class Partition {
  record Image(
      ObjectName name,
      long id,
      TopicSettings settings,
      TopicLayout layout,
      PartitionLog.Image log,
      List<Feed.Image> feeds) {}

  /** A time that is further in the future is from a wrong clock, so its value's age is unknown. */
  private static final long MAX_FUTURE_MILLIS = 60_000;

  private static final int EVICTABLES_PER_TAIL = 8;

  final ObjectName name;

  /** Distinguishes this partition from earlier and later ones with the same name. */
  final long id;

  TopicSettings settings;
  final TopicLayout layout;
  final PartitionLog log = new PartitionLog();
  final List<Feed> feeds = new ArrayList<>();

  Partition(ObjectName name, long id, TopicSettings settings, TopicLayout layout) {
    this.name = name;
    this.id = id;
    this.settings = settings;
    this.layout = layout;
  }

  public ObjectName getName() {
    return name;
  }

  public TopicSettings getSettings() {
    return settings;
  }

  public List<Feed> getFeeds() {
    return feeds;
  }

  public long getStartOffset() {
    return log.getStartOffset();
  }

  public long getEndOffset() {
    return log.getEndOffset();
  }

  /** Returns the size of the retained values. */
  public long countBytes() {
    return log.countBytesFrom(log.getStartOffset());
  }

  /** Returns the size of the retained segments. */
  public long getFileBytes() {
    return log.fileBytes;
  }

  /** Returns the offset of the first value that the retention and the size limit keep. */
  public long findRetainedOffset(long nowMillis) {
    long expiredOffset = limitToAcknowledged(findExpiredOffset(nowMillis));
    long offset = log.getStartOffset();
    for (Segment segment : log.segments) {
      if (segment.endOffset() > expiredOffset
          && log.countBytesFrom(offset) <= settings.getMaxPartitionBytes()) {
        return offset;
      }
      offset = segment.endOffset();
    }
    return Math.max(offset, expiredOffset);
  }

  /** A value of unknown age expires with the first later one that does. */
  private long findExpiredOffset(long nowMillis) {
    long expiryMillis = nowMillis - settings.retentionMillis();
    long offset = log.getStartOffset();
    for (Segment segment : log.segments) {
      if (segment.lastMillis() <= expiryMillis) {
        offset = segment.endOffset();
      } else if (!isInFuture(segment.lastMillis(), nowMillis)) {
        return offset;
      }
    }
    long tailOffset = offset;
    for (int index = 0; index < log.tailMillis.size(); index++) {
      if (log.tailMillis.getLong(index) <= expiryMillis) {
        tailOffset = log.tailOffset + index + 1;
      } else if (!isInFuture(log.tailMillis.getLong(index), nowMillis)) {
        return offset;
      }
    }
    return tailOffset;
  }

  private static boolean isInFuture(long millis, long nowMillis) {
    return millis - nowMillis > MAX_FUTURE_MILLIS;
  }

  /** Lowers {@code offset} to the first value that a subscription may need. */
  private long limitToAcknowledged(long offset) {
    long result = offset;
    for (int index = 0; index < feeds.size() && result > log.getStartOffset(); index++) {
      result = Math.min(result, feeds.get(index).findAcknowledgedOffset());
    }
    return result;
  }

  /** Returns the values that every subscription has acknowledged, from the first one on. */
  public List<Evictable> listEvictables(long nowMillis) {
    long acknowledgedOffset = limitToAcknowledged(log.tailOffset + log.tailMillis.size());
    List<Evictable> evictables = new ArrayList<>();
    long remainingBytes = countBytes();
    for (int index = 0; index < log.segments.size(); index++) {
      Segment segment = log.segments.get(index);
      if (segment.endOffset() > acknowledgedOffset) {
        break;
      }
      long laterBytes = log.countBytesFrom(segment.endOffset());
      evictables.add(
          new Evictable(
              this,
              segment.endOffset(),
              segment.lastMillis(),
              segment.fileBytes(),
              remainingBytes - laterBytes));
      remainingBytes = laterBytes;
    }
    int tailCount = (int) Math.max(0, acknowledgedOffset - log.tailOffset);
    int step = 1 + tailCount / EVICTABLES_PER_TAIL;
    for (int start = 0; start < tailCount; start += step) {
      int end = Math.min(start + step, tailCount);
      long valueBytes =
          log.tail.subList(start, end).stream().mapToLong(PartitionLog::countBytes).sum();
      evictables.add(
          new Evictable(
              this, log.tailOffset + end, log.tailMillis.getLong(end - 1), 0, valueBytes));
    }
    orderTimes(evictables, nowMillis);
    return evictables;
  }

  /** Values of unknown age get the time of the next ones, and none precedes an earlier one. */
  private static void orderTimes(List<Evictable> evictables, long nowMillis) {
    long millis = nowMillis;
    for (int index = evictables.size() - 1; index >= 0; index--) {
      Evictable evictable = evictables.get(index);
      millis = isInFuture(evictable.millis(), nowMillis) ? millis : evictable.millis();
      evictables.set(index, evictable.withMillis(millis));
    }
    for (int index = 0; index < evictables.size(); index++) {
      millis = Math.max(millis, evictables.get(index).millis());
      evictables.set(index, evictables.get(index).withMillis(millis));
    }
  }

  void appendValue(byte[] value) {
    log.appendValue(value);
    for (int index = 0; index < feeds.size(); index++) {
      Feed feed = feeds.get(index);
      Channel window = feed.getWindow();
      if (window != null && window.hasTaker()) {
        feed.feedFromTail(/* isRefill= */ false);
      }
    }
  }

  void deleteBefore(long offset) {
    log.deleteBefore(offset);
    feeds.forEach(Feed::handleDeletion);
  }

  Image createImage() {
    return new Image(
        name,
        id,
        settings,
        layout,
        log.createImage(),
        feeds.stream().map(Feed::createImage).toList());
  }
}
