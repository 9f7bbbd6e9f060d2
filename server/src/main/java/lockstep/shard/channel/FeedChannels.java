package lockstep.shard.channel;

import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/** Creates, fills and deletes the channels through which topics deliver their values. */
public final class FeedChannels {
  /** Its size has no effect, because no request puts on such a channel. */
  private static final ChannelBuffer BUFFER = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1);

  private final ChannelTable table;
  private final ChannelRequests requests;

  public FeedChannels(ChannelTable table, ChannelRequests requests) {
    this.table = table;
    this.requests = requests;
  }

  /** Returns an id that no channel or value of the shard has. */
  public long takeId() {
    return ++table.lastId;
  }

  /** Returns the lowest id that a later value can get. */
  public long getNextId() {
    return table.lastId + 1;
  }

  public Channel createChannel(ObjectName name) {
    return table.addChannel(new ValueQueue(name, takeId(), BUFFER));
  }

  public @Nullable Channel findChannel(ObjectName name) {
    return table.findChannel(name);
  }

  public void deleteChannel(Channel channel) {
    requests.deleteChannel(channel);
  }

  /** Appends {@code value}. The caller ends with {@link #settleChannel}. */
  public void appendValue(Channel channel, byte[] value) {
    table.appendValue(channel, value);
  }

  public void settleChannel(Channel channel) {
    table.matcher.settleChannel(channel);
  }

  /** Returns the count of the values in {@code channel} that no taker holds. */
  public static int countUnheldValues(Channel channel) {
    return channel.queue.countValues() + channel.queue.countWithheldValues();
  }

  /** Returns whether a take waits for a value that {@code channel} lacks, and has had no notice. */
  public static boolean hasStarvingTake(Channel channel) {
    return !channel.hasQueuedValue()
        && (channel.totalDemand > 0 || !channel.parkedAwaits.isEmpty());
  }

  public static long getHighestDeliveredId(Channel channel) {
    return channel.highestDeliveredId;
  }

  public static void setHighestDeliveredId(Channel channel, long valueId) {
    channel.highestDeliveredId = valueId;
  }

  /** Returns the count of the values that were appended after every delivered one. It scans. */
  public static long countUndeliveredValues(Channel channel) {
    return channel.queue.countValuesAfter(channel.highestDeliveredId);
  }

  /** Removes the values of {@link #countUndeliveredValues}. */
  public void dropUndeliveredValues(Channel channel) {
    channel.queue.dropValuesAfter(channel.highestDeliveredId);
    settleChannel(channel);
  }

  /** Returns the lowest id of a buffered value, or {@link Long#MAX_VALUE}. */
  public static long findOldestBufferedId(Channel channel) {
    return channel.queue.findOldestId();
  }

  /** Returns the lowest id of a value that is not acknowledged, or {@link Long#MAX_VALUE}. */
  public static long findLowestValueId(Channel channel) {
    long lowestId = channel.queue.findOldestId();
    for (DelayedValue delayed : channel.queue.delayedValues) {
      lowestId = Math.min(lowestId, delayed.id());
    }
    for (DelayedValue suspended : channel.queue.suspendedValues) {
      lowestId = Math.min(lowestId, suspended.id());
    }
    for (long heldId : channel.deliveries.copyKeys()) {
      lowestId = Math.min(lowestId, heldId);
    }
    return lowestId;
  }
}
