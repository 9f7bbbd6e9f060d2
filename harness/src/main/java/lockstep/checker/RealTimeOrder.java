package lockstep.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks that ranks agree with real time: what ends before another starts has no higher rank. */
final class RealTimeOrder {
  private record Interval(long rank, long startTime, long endTime, Object source) {}

  private final List<Interval> intervals = new ArrayList<>();

  void addInterval(long rank, long startTime, long endTime, Object source) {
    intervals.add(new Interval(rank, startTime, endTime, source));
  }

  /** Throws a violation of {@code guarantee} that names the order as {@code orderName}. */
  void checkOrder(String guarantee, String orderName) {
    // Within one rank, earlier starts come first, so that no pair of equal rank is reported.
    intervals.sort(Comparator.comparingLong(Interval::rank).thenComparingLong(Interval::startTime));
    Interval latestStart = null;
    for (Interval interval : intervals) {
      if (latestStart != null && interval.endTime < latestStart.startTime) {
        throw new ViolationException(
            guarantee,
            "%s ended before %s started, but follows it in %s"
                .formatted(interval.source, latestStart.source, orderName));
      }
      if (latestStart == null || interval.startTime > latestStart.startTime) {
        latestStart = interval;
      }
    }
  }
}
