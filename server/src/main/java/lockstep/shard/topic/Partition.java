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

  final ObjectName name;

  /** Distinguishes this partition from earlier and later ones with the same name. */
  final long id;

  final TopicSettings settings;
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

  /**
   * Returns the offset of the first value that must stay.
   *
   * @param evictsSegment whether the oldest segment may go before the end of its retention
   */
  public long findRetainedOffset(long nowMillis, boolean evictsSegment) {
    long expiryMillis = nowMillis - settings.retentionMillis();
    long expiredOffset = log.getStartOffset();
    for (Segment segment : log.segments) {
      if (segment.lastMillis() > expiryMillis
          && !(evictsSegment && expiredOffset == log.getStartOffset())) {
        break;
      }
      expiredOffset = segment.endOffset();
    }
    if (expiredOffset == log.tailOffset
        && log.tailMillis.size() == log.tail.size()
        && log.tailMillis.longStream().allMatch(millis -> millis <= expiryMillis)) {
      expiredOffset = log.getEndOffset();
    }
    for (int index = 0; index < feeds.size() && expiredOffset > log.getStartOffset(); index++) {
      expiredOffset = Math.min(expiredOffset, feeds.get(index).findAcknowledgedOffset());
    }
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
