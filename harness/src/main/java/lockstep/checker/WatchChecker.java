package lockstep.checker;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import lockstep.checker.HistoryEvent.WatchFinished;
import lockstep.checker.HistoryEvent.WatchNotified;

/** Checks that each watch sees each commit once and in order, and ends at the final version. */
final class WatchChecker {
  private static final String GUARANTEE = "watch";

  private WatchChecker() {}

  static void checkHistory(History history, Collection<KeyHistory> keys, WatchSkipRule skipRule) {
    ClientFaultIndex faults = new ClientFaultIndex(history);
    Set<Long> finishedWatchIds =
        history.getEvents(WatchFinished.class).stream()
            .map(WatchFinished::watchId)
            .collect(Collectors.toSet());
    for (KeyHistory key : keys) {
      key.notifications.sort(Comparator.comparingLong(WatchNotified::time));
      Map<Long, WatchNotified> lastEvents = new HashMap<>();
      for (WatchNotified event : key.notifications) {
        WatchNotified previous = lastEvents.put(event.watchId(), event);
        long distance =
            previous == null ? 1 : event.version().number() - previous.version().number();
        // A watch also skips when the session of a failed client has expired.
        if (distance < 1
            || (distance > 1
                && !skipRule.allowsSkip(distance, listWriterIds(key, event, distance))
                && !faults.hasFault(event.clientId(), event.requestTime(), event.time()))) {
          throw new ViolationException(GUARANTEE, event + " directly follows " + previous);
        }
      }
      for (WatchNotified last : lastEvents.values()) {
        if (finishedWatchIds.contains(last.watchId())
            && last.version().number() != key.getLastNumber()) {
          throw new ViolationException(
              GUARANTEE,
              "the final version is " + key.getLastNumber() + ", but the last event is " + last);
        }
      }
    }
  }

  /** Returns the known writers of the {@code distance} versions that end at {@code event}. */
  private static List<Long> listWriterIds(KeyHistory key, WatchNotified event, long distance) {
    long number = event.version().number();
    return key.writers.subMap(number - distance, false, number, true).values().stream()
        .map(writer -> writer.invocation.operationId())
        .toList();
  }
}
