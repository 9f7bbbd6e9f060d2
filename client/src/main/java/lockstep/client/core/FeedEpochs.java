package lockstep.client.core;

import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;

/**
 * The epochs of the partitions of subscriptions, within one taker epoch of a session. A partition's
 * channel is never closed, so the notice of its end means that a seek, an unsubscription or a loss
 * of values has deleted it with its deliveries. Confined to the loop.
 */
final class FeedEpochs {
  /**
   * The client does not hear of each deletion, so it forgets the least recently used partitions.
   */
  private static final int MAX_FEED_COUNT = 8192;

  /** {@code noticeSequence} is the sequence number in the notice that ended the previous epoch. */
  private record Feed(TakerEpoch epoch, long noticeSequence) {}

  private final TakerEpoch parent;
  private final Map<ObjectName, Feed> feeds = new LinkedHashMap<>(16, 0.75f, true);

  FeedEpochs(TakerEpoch parent) {
    this.parent = parent;
  }

  TakerEpoch getEpoch(ObjectName name) {
    Feed feed = feeds.get(name);
    return feed == null ? startEpoch(name, -1) : feed.epoch();
  }

  /** A leader repeats a notice after a reattachment, when later deliveries may be held. */
  void handleEndNotice(ObjectName name, long nextSequence) {
    Feed feed = feeds.get(name);
    if (feed == null || nextSequence > feed.noticeSequence()) {
      if (feed != null) {
        feed.epoch().end();
      }
      startEpoch(name, nextSequence);
    }
  }

  private TakerEpoch startEpoch(ObjectName name, long noticeSequence) {
    Feed feed = new Feed(new TakerEpoch(parent), noticeSequence);
    feeds.put(name, feed);
    if (feeds.size() > MAX_FEED_COUNT) {
      feeds.remove(feeds.keySet().iterator().next());
    }
    return feed.epoch();
  }
}
