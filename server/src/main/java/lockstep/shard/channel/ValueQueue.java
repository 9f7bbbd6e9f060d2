package lockstep.shard.channel;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.shard.snapshot.ChunkedQueue;
import org.jspecify.annotations.Nullable;

/** The values of one channel: buffered, blocked by an ordering key, or delayed. */
public final class ValueQueue {
  /**
   * Delayed and blocked values beyond this count take up room in the buffer, so that producers
   * wait. A buffer that never makes them wait drops such values instead.
   */
  static final int MAX_UNCOUNTED_DELAYED_VALUES = 1 << 20;

  public final ObjectName name;

  /** Distinguishes this channel from earlier and later ones with the same name. */
  public final long id;

  public ChannelBuffer buffer;
  final ChunkedQueue<BufferedValue> values = new ChunkedQueue<>();

  /**
   * Values that a taker gave back, or that their ordering key no longer blocks. They merge with
   * {@link #values} by id, and are never dropped.
   */
  final PriorityQueue<BufferedValue> returnedValues =
      new PriorityQueue<>(1, Comparator.comparingLong(BufferedValue::id));

  final OrderingKeyTable orderingKeys = new OrderingKeyTable();

  /**
   * Values that were given back with a delay, and are never dropped. Only {@link DelaySchedule}
   * changes this and the next five fields.
   */
  final PriorityQueue<DelayedValue> delayedValues = new PriorityQueue<>(1, DelayedValue.ORDER);

  /** Values that wait for {@link DelaySchedule#resumeValues}, which makes them delayed values. */
  final PriorityQueue<DelayedValue> suspendedValues = new PriorityQueue<>(1, DelayedValue.ORDER);

  /** Values that were put with a delay, and have not joined the queue. */
  final PriorityQueue<DelayedValue> delayedPuts = new PriorityQueue<>(1, DelayedValue.ORDER);

  int unstartedPutCount;
  boolean hasDueValue;
  long scheduledMillis = DelaySchedule.UNSCHEDULED;

  /** By value id, the part of a delivery count that is not due to attempts, unless it is 0. */
  final Long2IntOpenHashMap unattemptedCounts = new Long2IntOpenHashMap(0);

  /** The size of the buffered, delayed and held values. */
  long byteCount;

  public ValueQueue(ObjectName name, long id, ChannelBuffer buffer) {
    this.name = name;
    this.id = id;
    this.buffer = buffer;
  }

  public boolean isUnbuffered() {
    return buffer.kind() == ChannelBuffer.Kind.UNBUFFERED;
  }

  public boolean isPromise() {
    return buffer.kind() == ChannelBuffer.Kind.PROMISE;
  }

  /** Returns whether a put waits for room. */
  public boolean isBlocking() {
    return buffer.kind() == ChannelBuffer.Kind.FIXED || isUnbuffered();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns whether a value that was given back with a delay is due. */
  public boolean hasDueValue() {
    return hasDueValue;
  }

  /** Returns whether {@link #deliverValue} has a value. */
  public boolean hasValue() {
    return countValues() > 0 || hasDueValue;
  }

  /** Returns the count of buffered values that no ordering key blocks. */
  public int countValues() {
    return values.size() + returnedValues.size();
  }

  /** Returns the count of delayed and blocked values. */
  public int countWithheldValues() {
    return countDelayedValues() + orderingKeys.getBlockedCount();
  }

  public long countUsedRoom() {
    return (long) countValues() + Math.max(countWithheldValues() - MAX_UNCOUNTED_DELAYED_VALUES, 0);
  }

  int countBufferedValues() {
    return countValues() + orderingKeys.getBlockedCount();
  }

  int countDelayedValues() {
    return delayedValues.size() + suspendedValues.size() + delayedPuts.size() + unstartedPutCount;
  }

  boolean hasBacklog() {
    return countBufferedValues() > 0 && !isPromise();
  }

  /** Returns the lowest id of a buffered value, or {@link Long#MAX_VALUE}. */
  long findOldestId() {
    return Math.min(
        Math.min(getFirstId(), orderingKeys.getOldestId()),
        returnedValues.isEmpty() ? Long.MAX_VALUE : returnedValues.element().id());
  }

  private long getFirstId() {
    return values.size() == 0 ? Long.MAX_VALUE : values.getFirst().id();
  }

  /** Returns false if a further delayed or blocked value must be dropped. */
  public boolean canWithholdValue() {
    return isBlocking()
        || countWithheldValues() + returnedValues.size() < MAX_UNCOUNTED_DELAYED_VALUES;
  }

  /**
   * Adds a new value, or drops one as the buffer kind demands.
   *
   * @param extraCount how many values a dropping or sliding buffer keeps beyond its size
   */
  public void appendValue(
      long valueId, byte[] value, byte @Nullable [] orderingKey, long extraCount) {
    if (orderingKey != null && !isPromise() && orderingKeys.containsKey(orderingKey)) {
      if (canWithholdValue()) {
        orderingKeys.blockValue(orderingKey, new BufferedValue(valueId, 0, 0, value));
        byteCount += value.length;
      }
      return;
    }
    if (!isBlocking() && values.size() >= computeDropThreshold(extraCount)) {
      if (buffer.kind() != ChannelBuffer.Kind.SLIDING) {
        return;
      }
      dropValue(values.removeFirst());
    }
    values.addLast(new BufferedValue(valueId, 0, 0, value));
    byteCount += value.length;
    if (orderingKey != null) {
      orderingKeys.addKey(orderingKey);
    }
  }

  /**
   * Returns the values that a full buffer drops if {@code newValues} are put. It omits those that
   * only a delayed value, or one that its ordering key may block, could displace.
   */
  List<byte[]> listDroppedValues(List<byte[]> newValues, long extraCount) {
    if (isBlocking() || values.size() < computeDropThreshold(extraCount)) {
      return List.of();
    }
    List<byte[]> appendedValues =
        newValues.stream().filter(value -> isAppendedAtOnce(value, newValues.size())).toList();
    if (buffer.kind() != ChannelBuffer.Kind.SLIDING) {
      return appendedValues;
    }
    Stream<byte[]> oldestValues =
        values.copyFirst(appendedValues.size()).stream().map(BufferedValue::value);
    return Stream.concat(oldestValues, appendedValues.stream())
        .limit(appendedValues.size())
        .toList();
  }

  /** Another of the {@code batchSize} values may have the same ordering key. */
  private boolean isAppendedAtOnce(byte[] value, int batchSize) {
    Envelope envelope = Envelope.parse(value);
    byte[] orderingKey = envelope.orderingKey();
    return envelope.delayMillis() == 0
        && (orderingKey == null || (batchSize == 1 && !orderingKeys.containsKey(orderingKey)));
  }

  private long computeDropThreshold(long extraCount) {
    return buffer.size() + (isPromise() ? 0 : extraCount);
  }

  /** Drops the values that {@link #appendValue} has kept with a higher {@code extraCount}. */
  public void dropExcessValues(long extraCount) {
    long keptCount = computeDropThreshold(extraCount);
    if (isBlocking() || values.size() <= keptCount) {
      return;
    }
    if (buffer.kind() == ChannelBuffer.Kind.DROPPING) {
      for (long count = 0; count < keptCount; count++) {
        values.addLast(values.removeFirst());
      }
    }
    while (values.size() > keptCount) {
      dropValue(values.removeFirst());
    }
  }

  /** Returns the count of the values that {@link #dropValuesAfter} would drop. */
  long countValuesAfter(long deliveredId) {
    return values.size()
        + Stream.concat(returnedValues.stream(), orderingKeys.captureValues().get().stream())
            .filter(value -> value.id() > deliveredId)
            .count();
  }

  /**
   * Drops the values with an id above {@code deliveredId}, the highest that has been delivered.
   * Those include all of {@link #values}, because no delivery passes the first of them.
   */
  void dropValuesAfter(long deliveredId) {
    List<BufferedValue> blockedValues = orderingKeys.captureValues().get();
    blockedValues.forEach(value -> orderingKeys.unblockValue(getOrderingKey(value)));
    for (BufferedValue value : blockedValues) {
      if (value.id() <= deliveredId) {
        orderingKeys.blockValue(getOrderingKey(value), value);
      } else {
        byteCount -= value.value().length;
      }
    }
    List<BufferedValue> unblockedValues =
        returnedValues.stream().filter(value -> value.id() > deliveredId).toList();
    returnedValues.removeIf(value -> value.id() > deliveredId);
    unblockedValues.forEach(this::dropValue);
    while (values.size() > 0) {
      dropValue(values.removeFirst());
    }
  }

  private static byte[] getOrderingKey(BufferedValue blocked) {
    return Objects.requireNonNull(Envelope.parse(blocked.value()).orderingKey(), "ordering key");
  }

  private void dropValue(BufferedValue dropped) {
    byteCount -= dropped.value().length;
    unblockSuccessor(dropped.value());
  }

  private void unblockSuccessor(byte[] removedValue) {
    byte[] orderingKey = Envelope.parse(removedValue).orderingKey();
    BufferedValue successor = orderingKey == null ? null : orderingKeys.unblockValue(orderingKey);
    if (successor != null) {
      returnedValues.add(successor);
    }
  }

  /** Removes the next value, or copies that of a promise. Its ordering key stays in use. */
  public DeliveredValue deliverValue(
      DelaySchedule schedule, boolean isDueValueNext, long takerEpoch) {
    BufferedValue next = isPromise() ? values.getFirst() : removeValue(schedule, isDueValueNext);
    int attempt = isPromise() ? DeliveryId.PROMISE_ATTEMPT : next.attempt() + 1;
    return new DeliveredValue(
        new DeliveryId(name, next.id(), attempt),
        takerEpoch,
        next.failureCount() + 1,
        next.value());
  }

  private BufferedValue removeValue(DelaySchedule schedule, boolean isDueValueNext) {
    BufferedValue first = returnedValues.peek();
    // A value that was never delivered has only been unblocked, and alternates like a new one.
    if (first != null && first.id() < getFirstId() && (first.attempt() > 0 || !isDueValueNext)) {
      return returnedValues.remove();
    }
    return values.size() == 0 || isDueValueNext
        ? schedule.removeDueValue(this)
        : values.removeFirst();
  }

  /** Discards the value of {@code delivery}, which it reads only for an ordering key. */
  public void acknowledgeValue(DeliveredValue delivery, long valueId, int valueBytes) {
    byteCount -= valueBytes;
    if (!unattemptedCounts.isEmpty()) {
      unattemptedCounts.remove(valueId);
    }
    if (!orderingKeys.isEmpty()) {
      unblockSuccessor(delivery.value());
    }
  }

  /** Raises the delivery count, and puts the value back in its original position. */
  public void returnValue(DeliveredValue delivery, boolean usesAttempt) {
    if (!usesAttempt) {
      unattemptedCounts.addTo(delivery.id().valueId(), 1);
    }
    addReturnedValue(delivery, delivery.deliveryCount());
  }

  /** Puts the value back in its original position, with the delivery count that it had. */
  void returnUnseenValue(DeliveredValue delivery) {
    addReturnedValue(delivery, delivery.deliveryCount() - 1);
  }

  private void addReturnedValue(DeliveredValue delivery, int failureCount) {
    DeliveryId deliveryId = delivery.id();
    returnedValues.add(
        new BufferedValue(
            deliveryId.valueId(), deliveryId.attempt(), failureCount, delivery.value()));
  }

  /** Withholds the value of {@code delivery}, with its delivery count, until it is resumed. */
  void suspendValue(DeliveredValue delivery, DelaySchedule schedule) {
    DeliveryId deliveryId = delivery.id();
    schedule.addValue(
        this,
        new DelayedValue(
            DelaySchedule.SUSPENSION_OFFSET + schedule.getClockMillis(),
            deliveryId.valueId(),
            deliveryId.attempt(),
            delivery.deliveryCount() - 1,
            delivery.value()));
  }

  /** Withholds the value of {@code delivery} for {@code delayMillis}. */
  public void delayValue(
      DeliveredValue delivery,
      DelaySchedule schedule,
      long delayMillis,
      boolean isFailure,
      byte @Nullable [] failure) {
    long dueMillis = schedule.computeDueMillis(delayMillis);
    int failureCount = delivery.deliveryCount() - (isFailure ? 0 : 1);
    byte[] value =
        failure == null ? delivery.value() : Envelope.replaceFailure(delivery.value(), failure);
    byteCount += value.length - delivery.value().length;
    DeliveryId deliveryId = delivery.id();
    schedule.addValue(
        this,
        new DelayedValue(
            dueMillis, deliveryId.valueId(), deliveryId.attempt(), failureCount, value));
  }
}
