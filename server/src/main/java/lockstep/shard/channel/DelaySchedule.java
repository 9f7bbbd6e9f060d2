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

  /** A delayed put that arrived after the last reading of the clock, which may be long ago. */
  record UnstartedPut(Channel channel, long id, byte[] value) {}

  final List<UnstartedPut> unstartedPuts = new ArrayList<>();

  /** The channels that have a delayed put, or whose first delayed value is not due. */
  private final TreeSet<Channel> channels =
      new TreeSet<>(
          Comparator.<Channel>comparingLong(channel -> channel.scheduledMillis)
              .thenComparingLong(channel -> channel.id));

  long clockMillis;
  private long valueCount;

  /** An upper bound of all due times. It is not replicated. */
  private long lastDueMillis;

  DelaySchedule() {}

  public long getClockMillis() {
    return clockMillis;
  }

  /** Returns the time at which the next channel gets a due value, or {@link Long#MAX_VALUE}. */
  public long getNextDueMillis() {
    return channels.isEmpty() ? UNSCHEDULED : channels.first().scheduledMillis;
  }

  /** Returns false if no value waits for the clock to advance. */
  public boolean hasRunningDelay() {
    return valueCount > 0 && lastDueMillis > clockMillis;
  }

  /** Returns whether a put waits for a reading of the clock, to start or to end its delay. */
  public boolean needsReading() {
    return !unstartedPuts.isEmpty() || getNextDueMillis() <= clockMillis;
  }

  long computeDueMillis(long delayMillis) {
    // The clock's reading was rounded down.
    return clockMillis + delayMillis + 1;
  }

  void addUnstartedPut(Channel channel, long id, byte[] value) {
    unstartedPuts.add(new UnstartedPut(channel, id, value));
    channel.unstartedPutCount++;
    channel.byteCount += value.length;
  }

  /**
   * Starts the delays of the puts that have arrived since the previous reading. Returns the
   * channels that this found to have a newly due value, which {@link #pollDueChannel} will not
   * report.
   */
  List<Channel> startDelays() {
    List<Channel> dueChannels = new ArrayList<>();
    for (UnstartedPut put : unstartedPuts) {
      long dueMillis = computeDueMillis(Envelope.parse(put.value).delayMillis());
      put.channel.unstartedPutCount--;
      boolean hadDueValue = put.channel.hasDueValue;
      addPut(put.channel, new DelayedValue(dueMillis, put.id, 0, 0, put.value));
      if (put.channel.hasDueValue && !hadDueValue) {
        dueChannels.add(put.channel);
      }
    }
    unstartedPuts.clear();
    return dueChannels;
  }

  void addPut(Channel channel, DelayedValue put) {
    channel.delayedPuts.add(put);
    countValue(channel, put);
  }

  /** Removes the first delayed put of {@code channel} if it is due, and returns its value. */
  byte @Nullable [] pollDuePut(Channel channel) {
    DelayedValue first = channel.delayedPuts.peek();
    if (first == null || first.dueMillis() > clockMillis) {
      return null;
    }
    channel.delayedPuts.remove();
    valueCount--;
    return first.value();
  }

  void addValue(Channel channel, DelayedValue value) {
    channel.delayedValues.add(value);
    countValue(channel, value);
  }

  private void countValue(Channel channel, DelayedValue value) {
    lastDueMillis = Math.max(valueCount++ == 0 ? 0 : lastDueMillis, value.dueMillis());
    updateChannel(channel);
  }

  /** Requires {@link Channel#hasDueValue}. */
  BufferedValue removeDueValue(Channel channel) {
    DelayedValue due = channel.delayedValues.remove();
    valueCount--;
    updateChannel(channel);
    return new BufferedValue(due.id(), due.attempt(), due.failureCount(), due.value());
  }

  /** Forgets a deleted channel. */
  void removeChannel(Channel channel) {
    valueCount -= channel.delayedValues.size() + channel.delayedPuts.size();
    unstartedPuts.removeIf(put -> put.channel.equals(channel));
    channels.remove(channel);
  }

  /** Returns a channel whose first delayed value has become due, or null if there is none left. */
  @Nullable Channel pollDueChannel() {
    if (getNextDueMillis() > clockMillis) {
      return null;
    }
    Channel channel = channels.first();
    updateChannel(channel);
    return channel;
  }

  /** Must follow {@link #pollDuePut}. */
  void updateChannel(Channel channel) {
    DelayedValue first = channel.delayedValues.peek();
    scheduleChannel(channel, first != null && first.dueMillis() <= clockMillis);
  }

  /** Without {@code hasDueValue}, a value that is due waits for {@link #pollDueChannel}. */
  void scheduleChannel(Channel channel, boolean hasDueValue) {
    DelayedValue first = channel.delayedValues.peek();
    channel.hasDueValue = hasDueValue;
    long millis = first == null || channel.hasDueValue ? UNSCHEDULED : first.dueMillis();
    if (!channel.delayedPuts.isEmpty()) {
      millis = Math.min(millis, channel.delayedPuts.element().dueMillis());
    }
    if (millis != channel.scheduledMillis) {
      channels.remove(channel);
      channel.scheduledMillis = millis;
      if (millis != UNSCHEDULED) {
        channels.add(channel);
      }
    }
  }
}
