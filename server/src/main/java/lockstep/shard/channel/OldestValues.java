package lockstep.shard.channel;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import lockstep.protocol.ValueState;

/** Selects the values with the lowest ids that a channel has in one state. It changes nothing. */
public final class OldestValues {
  /** The {@link Value#holderId} of a value that no session holds. */
  public static final long NO_HOLDER = HeldDelivery.NO_HOLDER;

  /** {@code deliveryCount} includes a present delivery. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Value(long id, byte[] bytes, int deliveryCount, long holderId) {}

  private static final Comparator<Value> BY_ID = Comparator.comparingLong(Value::id);

  private final PriorityQueue<Value> selected = new PriorityQueue<>(BY_ID.reversed());
  private final int limit;

  private OldestValues(int limit) {
    this.limit = limit;
  }

  /** Returns up to {@code limit} values by id. It scans those that no order by id covers. */
  public static List<Value> listValues(
      ChannelTable table, Channel channel, ValueState state, int limit) {
    OldestValues oldest = new OldestValues(limit);
    switch (state) {
      case HELD -> oldest.addHeldValues(channel);
      case BUFFERED -> oldest.addBufferedValues(channel.queue);
      case DELAYED -> oldest.addDelayedValues(channel.queue, table.delays);
    }
    return oldest.selected.stream().sorted(BY_ID).toList();
  }

  private void addHeldValues(Channel channel) {
    for (HeldDelivery held : channel.deliveries.copyValues()) {
      addValue(held.valueId, held.delivery.value(), held.delivery.deliveryCount(), held.holderId);
    }
  }

  private void addBufferedValues(ValueQueue queue) {
    queue.values.copyFirst(limit).forEach(this::addBufferedValue);
    queue.orderingKeys.copyOldestValues(limit).forEach(this::addBufferedValue);
    queue.returnedValues.forEach(this::addBufferedValue);
  }

  private void addBufferedValue(BufferedValue value) {
    addValue(value.id(), value.value(), value.failureCount(), NO_HOLDER);
  }

  private void addDelayedValues(ValueQueue queue, DelaySchedule schedule) {
    queue.delayedValues.forEach(this::addDelayedValue);
    queue.suspendedValues.forEach(this::addDelayedValue);
    queue.delayedPuts.forEach(this::addDelayedValue);
    for (DelaySchedule.UnstartedPut put : schedule.unstartedPuts) {
      if (put.queue().equals(queue)) {
        addValue(put.id(), put.value(), 0, NO_HOLDER);
      }
    }
  }

  private void addDelayedValue(DelayedValue value) {
    addValue(value.id(), value.value(), value.failureCount(), NO_HOLDER);
  }

  private void addValue(long id, byte[] bytes, int deliveryCount, long holderId) {
    if (selected.size() == limit) {
      if (id > selected.element().id()) {
        return;
      }
      selected.remove();
    }
    selected.add(new Value(id, bytes, deliveryCount, holderId));
  }
}
