package lockstep.shard.topic;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import lockstep.shard.channel.ArrivalTimes;

/**
 * When the values of a window were put, by ranges of their ids. Only reports use it. It is empty
 * before version 5.
 */
final class PutTimes {
  /** The time of a value that entered the window with its put, so that its arrival has its age. */
  static final long AT_ARRIVAL = Long.MAX_VALUE;

  /**
   * The ranges of acknowledged values are removed whenever the count reaches a multiple of this.
   */
  private static final int RANGES_PER_PRUNING = 64;

  record Image(List<Long> firstIds, List<Long> timesMillis) {
    Image mapIds(LongUnaryOperator mapId) {
      return new Image(firstIds.stream().map(mapId::applyAsLong).toList(), timesMillis);
    }
  }

  private final LongArrayList firstIds = new LongArrayList();
  private final LongArrayList timesMillis = new LongArrayList();

  /** Returns whether a value from {@code millis} does not belong to the last range. */
  boolean needsRange(long millis) {
    long lastMillis = timesMillis.isEmpty() ? AT_ARRIVAL : timesMillis.topLong();
    return millis < lastMillis || millis - lastMillis > ArrivalTimes.RESOLUTION_MILLIS;
  }

  /** {@code findLowestId} returns the lowest id of the window's values. */
  void addRange(long firstId, long millis, LongSupplier findLowestId) {
    firstIds.add(firstId);
    timesMillis.add(millis);
    if (firstIds.size() % RANGES_PER_PRUNING == 0) {
      int count = findIndex(findLowestId.getAsLong());
      firstIds.removeElements(0, count);
      timesMillis.removeElements(0, count);
    }
  }

  /** Returns the time of a value. One that precedes all ranges was put no later than the first. */
  long findMillis(long valueId) {
    return timesMillis.isEmpty() ? AT_ARRIVAL : timesMillis.getLong(findIndex(valueId));
  }

  private int findIndex(long valueId) {
    int low = 0;
    int high = firstIds.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstIds.getLong(middle) <= valueId) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  void clear() {
    firstIds.clear();
    timesMillis.clear();
    firstIds.trim();
    timesMillis.trim();
  }

  Image createImage() {
    return new Image(new LongArrayList(firstIds), new LongArrayList(timesMillis));
  }

  void restore(Image image) {
    firstIds.addAll(image.firstIds());
    timesMillis.addAll(image.timesMillis());
  }
}
