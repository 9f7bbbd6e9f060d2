package lockstep.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import lockstep.checker.HistoryEvent.ClockFault;
import lockstep.checker.HistoryEvent.Scanned;
import lockstep.checker.HistoryEvent.TtlAnswered;
import lockstep.checker.HistoryEvent.TtlRequested;

/**
 * Checks that a key is present from its creation until its last TTL has passed, and that it never
 * returns. Each scan is an observation of every key, so that also checks that scans omit nothing.
 */
final class LifecycleChecker {
  private record Observation(long startTime, long endTime, boolean isPresent) {}

  private final List<ClockFault> clockFaults;
  private final Map<Long, List<TtlAnswered>> answersByKey;
  private final Map<Scanned, Set<Long>> keysByScan = new LinkedHashMap<>();

  private LifecycleChecker(History history) {
    clockFaults = history.getEvents(ClockFault.class);
    answersByKey =
        history.getEvents(TtlAnswered.class).stream()
            .collect(Collectors.groupingBy(TtlAnswered::key));
    for (Scanned scan : history.getEvents(Scanned.class)) {
      Set<Long> keys = new HashSet<>(scan.keys());
      if (keys.size() < scan.keys().size()) {
        throw new ViolationException("scan", scan + " has a key twice");
      }
      keysByScan.put(scan, keys);
    }
  }

  /** Takes time in proportion to the number of keys times the number of scans. */
  static void checkHistory(History history) {
    history.getEvents(TtlRequested.class).stream()
        .sorted(Comparator.comparingLong(TtlRequested::time))
        .collect(Collectors.groupingBy(TtlRequested::key))
        .forEach(new LifecycleChecker(history)::checkKey);
  }

  private void checkKey(long key, List<TtlRequested> requests) {
    List<Observation> observations = listObservations(key);
    long creationTime = Long.MAX_VALUE;
    long lastPresenceTime = Long.MIN_VALUE;
    for (Observation observation : observations) {
      if (observation.isPresent()) {
        creationTime = Math.min(creationTime, observation.endTime());
        lastPresenceTime = Math.max(lastPresenceTime, observation.startTime());
      }
    }
    List<TtlRequested> candidates = selectPossiblyLast(key, requests);
    for (Observation absence : observations) {
      if (absence.isPresent() || absence.startTime() <= creationTime) {
        continue;
      }
      if (absence.endTime() < lastPresenceTime) {
        throw new ViolationException(
            "expiry", "key " + key + " was present again after " + absence);
      } else if (candidates.stream()
          .noneMatch(request -> canHaveEnded(request, absence.endTime()))) {
        throw new ViolationException("expiry", absence + " precedes the end of " + candidates);
      }
    }
  }

  private List<Observation> listObservations(long key) {
    List<Observation> observations = new ArrayList<>();
    for (TtlAnswered answer : answersByKey.getOrDefault(key, List.of())) {
      observations.add(new Observation(answer.requestTime(), answer.time(), answer.isPresent()));
    }
    if (key > 0) {
      keysByScan.forEach(
          (scan, keys) ->
              observations.add(
                  new Observation(scan.startTime(), scan.endTime(), keys.contains(key))));
    }
    return observations;
  }

  /** Returns the last request that succeeded, and the one after it if that has no answer. */
  private List<TtlRequested> selectPossiblyLast(long key, List<TtlRequested> requests) {
    List<TtlAnswered> answers = answersByKey.getOrDefault(key, List.of());
    int successCount = (int) answers.stream().filter(TtlAnswered::isPresent).count();
    return requests.subList(
        Math.max(0, successCount - 1),
        successCount < answers.size() ? successCount : requests.size());
  }

  private boolean canHaveEnded(TtlRequested request, long time) {
    return request.ttlNanos() > 0
        && (time >= request.time() + request.ttlNanos()
            || clockFaults.stream()
                .anyMatch(fault -> fault.startTime() <= time && fault.endTime() >= request.time()));
  }
}
