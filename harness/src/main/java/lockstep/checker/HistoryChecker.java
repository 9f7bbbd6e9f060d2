package lockstep.checker;

import java.util.Collection;
import java.util.List;

/** Checks a recorded history against every guarantee. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Checks linearizability, exactly-once, atomicity, strict serializability, watches, channels,
   * TTLs and scans.
   *
   * @throws ViolationException describing the first violation found
   */
  public static void checkHistory(List<HistoryEvent> events, WatchSkipRule watchSkipRule) {
    // Both indexes mark the operations whose effects they see, so the checks come after both.
    History history = new History(events);
    Collection<KeyHistory> keys = KeyHistory.groupByKey(history);
    ChannelChecker channelChecker = new ChannelChecker(history);

    keys.forEach(ExactlyOnceChecker::checkKey);
    keys.forEach(LinearizabilityChecker::checkKey);
    StrictSerializabilityChecker.checkHistory(history, keys);
    WatchChecker.checkHistory(history, keys, watchSkipRule);
    LifecycleChecker.checkHistory(history);
    StrictSerializabilityChecker.checkPutOrder(history, keys, channelChecker.checkChannels());
  }
}
