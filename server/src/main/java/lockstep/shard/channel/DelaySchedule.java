package lockstep.shard.channel;

import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The replicated clock of a shard's delays, and an index of its channels by their next due time.
 * The clock has no origin, and only a logged command advances it. A value stays in its channel's
 * heap until it is taken, so advancing the clock does no work per value.
 */
public final class DelaySchedule {
  static final long UNSCHEDULED = Long.MAX_VALUE;

  /** The channels whose first delayed value is not due. */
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

  void addValue(Channel channel, DelayedValue value) {
    channel.delayedValues.add(value);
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
    valueCount -= channel.delayedValues.size();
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

  private void updateChannel(Channel channel) {
    DelayedValue first = channel.delayedValues.peek();
    channel.hasDueValue = first != null && first.dueMillis() <= clockMillis;
    long millis = first == null || channel.hasDueValue ? UNSCHEDULED : first.dueMillis();
    if (millis != channel.scheduledMillis) {
      channels.remove(channel);
      channel.scheduledMillis = millis;
      if (millis != UNSCHEDULED) {
        channels.add(channel);
      }
    }
  }
}
