package lockstep.shard.channel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import lockstep.protocol.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * The replicated clock of a shard's delays, and an index of its channels by their next due time.
 * The clock has no origin, and only a logged command advances it. A value that was given back stays
 * in its channel's heap until it is taken, and a delayed put until it joins the queue.
 */
public final class DelaySchedule {
  static final long UNSCHEDULED = Long.MAX_VALUE;

  /** The due time of a suspended value is the time of its suspension plus this. */
  static final long SUSPENSION_OFFSET = 1L << 62;

  /** A delayed put that arrived after the last reading of the clock, which may be long ago. */
  record UnstartedPut(ValueQueue queue, long id, byte[] value) {}

  final List<UnstartedPut> unstartedPuts = new ArrayList<>();

  /** The channels that have a delayed put, or whose first delayed value is not due. */
  private final TreeSet<ValueQueue> queues =
      new TreeSet<>(
          Comparator.<ValueQueue>comparingLong(queue -> queue.scheduledMillis)
              .thenComparingLong(queue -> queue.id));

  private final TreeSet<ValueQueue> queuesWithSuspendedValues =
      new TreeSet<>(Comparator.comparingLong(queue -> queue.id));

  private long clockMillis;
  private long valueCount;

  /** An upper bound of all due times. It is not replicated. */
  private long lastDueMillis;

  DelaySchedule() {}

  public long getClockMillis() {
    return clockMillis;
  }

  /** Returns the time at which the next channel gets a due value, or {@link Long#MAX_VALUE}. */
  public long getNextDueMillis() {
    return queues.isEmpty() ? UNSCHEDULED : queues.first().scheduledMillis;
  }

  /** Returns false if no value waits for the clock to advance. */
  public boolean hasRunningDelay() {
    return valueCount > 0 && lastDueMillis > clockMillis;
  }

  /** Returns whether a put waits for a reading of the clock, to start or to end its delay. */
  public boolean needsReading() {
    return !unstartedPuts.isEmpty() || getNextDueMillis() <= clockMillis;
  }

  public void setClockMillis(long millis) {
    clockMillis = millis;
  }

  long computeDueMillis(long delayMillis) {
    // The clock's reading was rounded down.
    return clockMillis + delayMillis + 1;
  }

  public void addUnstartedPut(ValueQueue queue, long id, byte[] value) {
    unstartedPuts.add(new UnstartedPut(queue, id, value));
    queue.unstartedPutCount++;
    queue.orderingKeys.reserveKey(value);
    queue.byteCount += value.length;
  }

  /**
   * Starts the delays of the puts that have arrived since the previous reading. Returns the
   * channels that this found to have a newly due value, which {@link #pollDueQueue} will not
   * report.
   */
  public List<ValueQueue> startDelays() {
    List<ValueQueue> dueQueues = new ArrayList<>();
    for (UnstartedPut put : unstartedPuts) {
      long dueMillis = computeDueMillis(Envelope.parse(put.value).delayMillis());
      put.queue.unstartedPutCount--;
      put.queue.orderingKeys.releaseKey(put.value);
      boolean hadDueValue = put.queue.hasDueValue;
      addPut(put.queue, new DelayedValue(dueMillis, put.id, 0, 0, put.value));
      if (put.queue.hasDueValue && !hadDueValue) {
        dueQueues.add(put.queue);
      }
    }
    unstartedPuts.clear();
    return dueQueues;
  }

  void addPut(ValueQueue queue, DelayedValue put) {
    queue.delayedPuts.add(put);
    queue.orderingKeys.reserveKey(put.value());
    countValue(queue, put);
  }

  /** Removes the first delayed put of {@code queue} if it is due, and returns its value. */
  public byte @Nullable [] pollDuePut(ValueQueue queue) {
    DelayedValue first = queue.delayedPuts.peek();
    if (first == null || first.dueMillis() > clockMillis) {
      return null;
    }
    queue.delayedPuts.remove();
    queue.orderingKeys.releaseKey(first.value());
    queue.byteCount -= first.value().length;
    valueCount--;
    return first.value();
  }

  void addValue(ValueQueue queue, DelayedValue value) {
    if (value.dueMillis() >= SUSPENSION_OFFSET) {
      queue.suspendedValues.add(value);
      queuesWithSuspendedValues.add(queue);
    } else {
      queue.delayedValues.add(value);
      countValue(queue, value);
    }
  }

  public boolean hasSuspendedValues() {
    return !queuesWithSuspendedValues.isEmpty();
  }

  /** Returns when the oldest suspended value was suspended, or {@link Long#MAX_VALUE}. */
  public long findFirstSuspensionMillis() {
    return queuesWithSuspendedValues.stream()
        .mapToLong(DelaySchedule::getFirstSuspensionMillis)
        .min()
        .orElse(UNSCHEDULED);
  }

  private static long getFirstSuspensionMillis(ValueQueue queue) {
    DelayedValue first = queue.suspendedValues.peek();
    return first == null ? UNSCHEDULED : first.dueMillis() - SUSPENSION_OFFSET;
  }

  /**
   * Makes up to {@code maxCount} values due that were suspended at or before {@code
   * lastSuspensionMillis}, and returns their channels.
   */
  List<ValueQueue> resumeValues(long lastSuspensionMillis, int maxCount) {
    List<ValueQueue> dueQueues = new ArrayList<>();
    int count = 0;
    for (ValueQueue queue : queuesWithSuspendedValues) {
      int firstCount = count;
      for (; count < maxCount && getFirstSuspensionMillis(queue) <= lastSuspensionMillis; count++) {
        DelayedValue value = queue.suspendedValues.remove();
        addValue(
            queue,
            new DelayedValue(
                clockMillis, value.id(), value.attempt(), value.failureCount(), value.value()));
      }
      if (count > firstCount) {
        dueQueues.add(queue);
      }
    }
    queuesWithSuspendedValues.removeIf(queue -> queue.suspendedValues.isEmpty());
    return dueQueues;
  }

  private void countValue(ValueQueue queue, DelayedValue value) {
    lastDueMillis = Math.max(valueCount++ == 0 ? 0 : lastDueMillis, value.dueMillis());
    updateQueue(queue);
  }

  /** Requires {@link ValueQueue#hasDueValue}. */
  BufferedValue removeDueValue(ValueQueue queue) {
    DelayedValue due = queue.delayedValues.remove();
    valueCount--;
    updateQueue(queue);
    return new BufferedValue(due.id(), due.attempt(), due.failureCount(), due.value());
  }

  /** Forgets a deleted channel. */
  public void removeQueue(ValueQueue queue) {
    valueCount -= queue.delayedValues.size() + queue.delayedPuts.size();
    unstartedPuts.removeIf(put -> put.queue.equals(queue));
    queues.remove(queue);
    queuesWithSuspendedValues.remove(queue);
  }

  /** Returns a channel whose first delayed value has become due, or null if there is none left. */
  public @Nullable ValueQueue pollDueQueue() {
    if (getNextDueMillis() > clockMillis) {
      return null;
    }
    ValueQueue queue = queues.first();
    updateQueue(queue);
    return queue;
  }

  /** Must follow {@link #pollDuePut}. */
  public void updateQueue(ValueQueue queue) {
    DelayedValue first = queue.delayedValues.peek();
    scheduleQueue(queue, first != null && first.dueMillis() <= clockMillis);
  }

  /** Without {@code hasDueValue}, a value that is due waits for {@link #pollDueQueue}. */
  public void scheduleQueue(ValueQueue queue, boolean hasDueValue) {
    DelayedValue first = queue.delayedValues.peek();
    queue.hasDueValue = hasDueValue;
    long millis = first == null || queue.hasDueValue ? UNSCHEDULED : first.dueMillis();
    if (!queue.delayedPuts.isEmpty()) {
      millis = Math.min(millis, queue.delayedPuts.element().dueMillis());
    }
    if (millis != queue.scheduledMillis) {
      queues.remove(queue);
      queue.scheduledMillis = millis;
      if (millis != UNSCHEDULED) {
        queues.add(queue);
      }
    }
  }
}
