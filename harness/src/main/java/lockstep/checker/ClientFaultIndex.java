package lockstep.checker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import lockstep.checker.HistoryEvent.ClientFault;

/** Answers in logarithmic time whether a client had a fault in an interval. */
final class ClientFaultIndex {
  /** Per client and start time, the latest end of the faults that have started by then. */
  private final Map<Integer, NavigableMap<Long, Long>> latestEndTimes = new HashMap<>();

  ClientFaultIndex(History history) {
    List<ClientFault> faults = history.getEvents(ClientFault.class);
    faults.sort(Comparator.comparingLong(ClientFault::startTime));
    for (ClientFault fault : faults) {
      NavigableMap<Long, Long> endTimes =
          latestEndTimes.computeIfAbsent(fault.clientId(), clientId -> new TreeMap<>());
      long previousEnd = endTimes.isEmpty() ? Long.MIN_VALUE : endTimes.lastEntry().getValue();
      endTimes.put(fault.startTime(), Math.max(previousEnd, fault.endTime()));
    }
  }

  boolean hasFault(int clientId, long startTime, long endTime) {
    NavigableMap<Long, Long> endTimes = latestEndTimes.get(clientId);
    Map.Entry<Long, Long> entry = endTimes == null ? null : endTimes.floorEntry(endTime);
    return entry != null && entry.getValue() >= startTime;
  }

  boolean hasAnyFault(long startTime, long endTime) {
    return latestEndTimes.keySet().stream()
        .anyMatch(clientId -> hasFault(clientId, startTime, endTime));
  }
}
