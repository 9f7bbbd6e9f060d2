package lockstep.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import lockstep.checker.HistoryEvent.Delivered;
import lockstep.checker.HistoryEvent.FoundEmpty;
import lockstep.checker.HistoryEvent.TakeFailed;

/**
 * Checks the takes that ended without a value. One that was cancelled, lost its {@code alts!} or
 * found nothing has taken nothing, so no value is reordered without an exception or a fault.
 */
final class TakeChecker {
  private final List<TakeFailed> failures;
  private final List<FoundEmpty> emptyResults;
  private final ClientFaultIndex faults;
  private final Map<Integer, Long> endOfChannelTimes;

  TakeChecker(History history, ClientFaultIndex faults, Map<Integer, Long> endOfChannelTimes) {
    this.failures = history.getEvents(TakeFailed.class);
    this.emptyResults = history.getEvents(FoundEmpty.class);
    this.faults = faults;
    this.endOfChannelTimes = endOfChannelTimes;
  }

  void checkChannel(int channel, List<ValueHistory> values) {
    checkUnseenDeliveries(channel, values);
    checkEmptyResults(channel, values);
  }

  /** Each delivery that no client saw needs a failed take of its own, or a fault. */
  private void checkUnseenDeliveries(int channel, List<ValueHistory> values) {
    List<Delivered> successors = listSuccessorsOfUnseenDeliveries(channel, values);
    successors.sort(Comparator.comparingLong(Delivered::time));
    long[] failureTimes =
        failures.stream()
            .filter(failure -> failure.channel() == channel)
            .mapToLong(TakeFailed::requestTime)
            .sorted()
            .toArray();
    for (int index = 0; index < successors.size(); index++) {
      if (index >= failureTimes.length || failureTimes[index] > successors.get(index).time()) {
        throw new ViolationException(
            "redelivery",
            "no client had a fault, a failed take or the attempt before " + successors.get(index));
      }
    }
  }

  /** A take that sees the end of a channel leaves demand behind, so later ones are left out. */
  private List<Delivered> listSuccessorsOfUnseenDeliveries(int channel, List<ValueHistory> values) {
    long endTime = endOfChannelTimes.getOrDefault(channel, Long.MAX_VALUE);
    List<Delivered> successors = new ArrayList<>();
    for (ValueHistory value : values) {
      long startTime = value.putter.getStartTime();
      int attempt = 0;
      for (Delivered delivery : value.deliveries) {
        while (++attempt < delivery.attempt()) {
          if (delivery.time() < endTime && !faults.hasAnyFault(startTime, delivery.time())) {
            successors.add(delivery);
          }
        }
        startTime = Math.max(startTime, delivery.requestTime());
      }
    }
    return successors;
  }

  /** No value was in the channel throughout a poll that found nothing. */
  private void checkEmptyResults(int channel, List<ValueHistory> values) {
    List<ValueHistory> readyValues =
        values.stream()
            .filter(value -> value.put.delayNanos() == 0 && value.put.orderingKey() == 0)
            .filter(value -> !value.deliveries.isEmpty() && value.deliveries.get(0).attempt() == 1)
            .sorted(Comparator.comparingLong(value -> value.putter.endTime))
            .toList();
    // By the end of a put: of the values that were put by then, the one that was requested last.
    NavigableMap<Long, Delivered> lastRequested = new TreeMap<>();
    for (ValueHistory value : readyValues) {
      Delivered first = value.deliveries.get(0);
      if (lastRequested.isEmpty()
          || first.requestTime() > lastRequested.lastEntry().getValue().requestTime()) {
        lastRequested.put(value.putter.endTime, first);
      }
    }
    for (FoundEmpty empty : emptyResults) {
      Map.Entry<Long, Delivered> entry = lastRequested.lowerEntry(empty.requestTime());
      if (empty.channel() == channel
          && entry != null
          && entry.getValue().requestTime() > empty.time()) {
        throw new ViolationException(
            "empty result", empty + " missed the buffered value of " + entry.getValue());
      }
    }
  }
}
