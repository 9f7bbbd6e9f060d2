package lockstep.shard.channel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Maps the ids of a shard's values to the times at which they joined their queues, on the clock of
 * {@link DelaySchedule}. Ids increase with time, so a value needs no timestamp of its own. Ranges
 * merge as they age, which keeps their count logarithmic in the age of the shard.
 */
public final class ArrivalTimes {
  /** The time that a new range covers. */
  public static final long RESOLUTION_MILLIS = 100;

  /** A merged range covers at most its age divided by this. */
  private static final int AGE_PER_RANGE_LENGTH = 20;

  private static final int RANGES_PER_MERGE = 64;

  /** The values from {@code firstId} to the next range arrived between the two times. */
  public record Range(long firstId, long startMillis, long endMillis) {}

  private final List<Range> ranges = new ArrayList<>();

  ArrivalTimes() {}

  public List<Range> copyRanges() {
    return List.copyOf(ranges);
  }

  public void restoreRanges(List<Range> restored) {
    ranges.addAll(restored);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns the start of the last range, or 0 if there is none. */
  public long getLastStartMillis() {
    return ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).startMillis();
  }

  /**
   * Returns the shard's latest logged time: an arrival can follow the reading {@code clockMillis}.
   */
  public long getLatestMillis(long clockMillis) {
    return Math.max(clockMillis, getLastStartMillis());
  }

  /** Both arguments must be at least those of the previous call. */
  public void startRange(long firstId, long nowMillis) {
    ranges.add(new Range(firstId, nowMillis, nowMillis + RESOLUTION_MILLIS));
    if (ranges.size() % RANGES_PER_MERGE == 0) {
      mergeRanges(nowMillis);
    }
  }

  private void mergeRanges(long nowMillis) {
    int lastIndex = 0;
    for (Range next : List.copyOf(ranges.subList(1, ranges.size()))) {
      Range last = ranges.get(lastIndex);
      // After a change of the shard count, times start again with each former shard.
      if (next.startMillis >= last.startMillis
          && next.endMillis - last.startMillis
              <= (nowMillis - next.endMillis) / AGE_PER_RANGE_LENGTH) {
        ranges.set(lastIndex, new Range(last.firstId, last.startMillis, next.endMillis));
      } else {
        ranges.set(++lastIndex, next);
      }
    }
    ranges.subList(lastIndex + 1, ranges.size()).clear();
  }

  /** Returns 0 for a value that precedes all ranges. */
  public long estimateAgeMillis(long valueId, long nowMillis) {
    int match =
        Collections.binarySearch(
            ranges, new Range(valueId, 0, 0), Comparator.comparingLong(Range::firstId));
    int index = match >= 0 ? match : -match - 2;
    return index < 0 ? 0 : Math.max(nowMillis - ranges.get(index).startMillis, 0);
  }
}
