package lockstep.shard.channel;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import lockstep.invariant.Invariants;
import lockstep.protocol.Envelope;

/**
 * Copies channels that no session or transaction uses to a shard with other ids and another clock.
 * Their values keep their order, their delivery counts, their ages and the rest of their delays.
 */
public final class ChannelImporter {
  /** The clock of a target. It exceeds any age, so that no arrival time is negative. */
  private static final long START_MILLIS = 1L << 40;

  private final ChannelTable source;
  private final ChannelTable target;

  /** The sorted ids of the source's values. The one at index i becomes {@code firstId + i}. */
  private final long[] sourceIds;

  private final long firstId;
  private final long shiftMillis;

  /**
   * Reserves ids in {@code target}, which only importers have changed.
   *
   * @param sourceIds the result of {@link #listValueIds} for {@code source}
   */
  public ChannelImporter(ChannelTable source, long[] sourceIds, ChannelTable target) {
    this.source = source;
    this.target = target;
    this.sourceIds = sourceIds;
    firstId = target.lastId + 1;
    target.lastId += sourceIds.length;
    shiftMillis =
        START_MILLIS - source.arrivalTimes.getLatestMillis(source.delays.getClockMillis());
    target.delays.setClockMillis(START_MILLIS);
    importArrivalTimes();
  }

  /** Returns the sorted ids of the values in {@code table}. */
  public static long[] listValueIds(ChannelTable table) {
    LongArrayList ids = new LongArrayList();
    for (Channel channel : table.getChannels()) {
      ValueQueue queue = channel.queue;
      queue.values.captureElements().get().forEach(value -> ids.add(value.id()));
      queue.returnedValues.forEach(value -> ids.add(value.id()));
      queue.orderingKeys.captureValues().get().forEach(value -> ids.add(value.id()));
      queue.delayedValues.forEach(value -> ids.add(value.id()));
      queue.suspendedValues.forEach(value -> ids.add(value.id()));
      queue.delayedPuts.forEach(value -> ids.add(value.id()));
    }
    table.delays.unstartedPuts.forEach(put -> ids.add(put.id()));
    long[] sortedIds = ids.toLongArray();
    Arrays.sort(sortedIds);
    return sortedIds;
  }

  /** Returns the new id of the first value whose old id is at least {@code sourceId}. */
  public long mapId(long sourceId) {
    int match = Arrays.binarySearch(sourceIds, sourceId);
    return firstId + (match >= 0 ? match : -match - 1);
  }

  private void importArrivalTimes() {
    Map<Long, ArrivalTimes.Range> rangesByFirstId = new TreeMap<>();
    for (ArrivalTimes.Range range : source.arrivalTimes.copyRanges()) {
      long id = mapId(range.firstId());
      if (id <= target.lastId) {
        // A start after the target's clock would advance it, and shorten every delay of the target.
        long startMillis = Math.min(range.startMillis() + shiftMillis, START_MILLIS);
        long lengthMillis = range.endMillis() - range.startMillis();
        rangesByFirstId.put(
            id, new ArrivalTimes.Range(id, startMillis, startMillis + lengthMillis));
      }
    }
    target.arrivalTimes.restoreRanges(rangesByFirstId.values().stream().toList());
  }

  /** Returns an id that no channel or value of the target has. */
  public long takeId() {
    return ++target.lastId;
  }

  /** Copies {@code channel} of the source, without the puts of {@link #importUnstartedPuts}. */
  public void importChannel(Channel channel) {
    Invariants.check(
        channel.deliveries.getSize() == 0 && channel.transactionReservationCount == 0,
        "an imported channel has %d deliveries and %d reservations",
        channel.deliveries.getSize(),
        channel.transactionReservationCount);
    Channel copy = target.addChannel(new ValueQueue(channel.name, takeId(), channel.queue.buffer));
    copy.isClosed = channel.isClosed;
    copy.wasDrained = channel.wasDrained;
    copy.matchCount = channel.matchCount;
    copyValues(channel.queue, copy.queue);
    target.expiries.setTtl(
        channel.name,
        source.expiries.getRemainingTtl(channel.name, source.delays.getClockMillis()));
  }

  private void copyValues(ValueQueue queue, ValueQueue copy) {
    for (BufferedValue value : queue.values.captureElements().get()) {
      copy.values.addLast(mapValue(value));
      QueueSnapshots.countUnblockedValue(copy, value.value());
    }
    for (BufferedValue value : queue.returnedValues) {
      copy.returnedValues.add(mapValue(value));
      QueueSnapshots.countUnblockedValue(copy, value.value());
    }
    queue.delayedValues.forEach(value -> copyDelayedValue(value, copy));
    queue.suspendedValues.forEach(value -> copyDelayedValue(value, copy));
    for (DelayedValue put : queue.delayedPuts) {
      target.delays.addPut(copy, mapValue(put));
      copy.byteCount += put.value().length;
    }
    for (BufferedValue value : queue.orderingKeys.captureValues().get()) {
      byte[] orderingKey = requireNonNull(Envelope.parse(value.value()).orderingKey());
      copy.orderingKeys.blockValue(orderingKey, mapValue(value));
      copy.byteCount += value.value().length;
    }
    queue
        .unattemptedCounts
        .long2IntEntrySet()
        .forEach(
            entry -> copy.unattemptedCounts.put(mapId(entry.getLongKey()), entry.getIntValue()));
  }

  private void copyDelayedValue(DelayedValue value, ValueQueue copy) {
    target.delays.addValue(copy, mapValue(value));
    QueueSnapshots.countUnblockedValue(copy, value.value());
  }

  /** Copies the delayed puts of the imported channels that the clock has not started. */
  public void importUnstartedPuts() {
    for (DelaySchedule.UnstartedPut put : source.delays.unstartedPuts) {
      Channel copy = target.findChannel(put.queue().name);
      if (copy != null) {
        target.delays.addUnstartedPut(copy.queue, mapId(put.id()), put.value());
      }
    }
  }

  private BufferedValue mapValue(BufferedValue value) {
    return new BufferedValue(
        mapId(value.id()), value.attempt(), value.failureCount(), value.value());
  }

  private DelayedValue mapValue(DelayedValue value) {
    return new DelayedValue(
        value.dueMillis() + shiftMillis,
        mapId(value.id()),
        value.attempt(),
        value.failureCount(),
        value.value());
  }
}
