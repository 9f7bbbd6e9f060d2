package lockstep.checker;

import lockstep.checker.HistoryEvent.WatchNotified;

/** Checks that the version order of a key agrees with real time. */
final class LinearizabilityChecker {
  private LinearizabilityChecker() {}

  static void checkKey(KeyHistory key) {
    // The reads of version n rank between the writes of versions n and n + 1.
    RealTimeOrder order = new RealTimeOrder();
    key.writers.forEach(
        (number, writer) ->
            order.addInterval(2 * number, writer.getStartTime(), writer.endTime, writer));
    for (KeyHistory.Read read : key.reads) {
      RecordedOperation reader = read.operation();
      order.addInterval(2 * read.number() + 1, reader.getStartTime(), reader.endTime, reader);
    }
    for (WatchNotified event : key.notifications) {
      order.addInterval(2 * event.version().number() + 1, event.requestTime(), event.time(), event);
    }
    order.checkOrder("linearizability", "the version order of key " + key.key);
  }
}
