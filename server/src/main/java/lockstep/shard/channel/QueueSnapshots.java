package lockstep.shard.channel;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/** Writes and reads the sections of a snapshot that hold the values of a {@link ValueQueue}. */
public final class QueueSnapshots {
  private record UnstartedPutImage(ObjectName channel, long id, byte[] value) {}

  private record UnattemptedImage(long valueId, int deliveryCount) {}

  private static final Codec<BufferedValue> VALUE_CODEC = Codec.of(BufferedValue.class);
  private static final Codec<DelayedValue> DELAYED_CODEC = Codec.of(DelayedValue.class);
  private static final Codec<UnstartedPutImage> UNSTARTED_CODEC = Codec.of(UnstartedPutImage.class);
  private static final Codec<UnattemptedImage> UNATTEMPTED_CODEC = Codec.of(UnattemptedImage.class);

  private QueueSnapshots() {}

  /** Writes what {@link #restoreBufferedValues} and {@link #restoreDelayedValues} read. */
  public static void captureUnblockedValues(ValueQueue queue, SnapshotWriter snapshot) {
    snapshot.addLazily(VALUE_CODEC, queue.values.captureElements());
    List<BufferedValue> returnedValues = new ArrayList<>(queue.returnedValues);
    snapshot.addLazily(
        VALUE_CODEC,
        () -> returnedValues.stream().sorted(Comparator.comparingLong(BufferedValue::id)).toList());
    List<DelayedValue> givenBackValues = new ArrayList<>(queue.delayedValues);
    givenBackValues.addAll(queue.suspendedValues);
    for (List<DelayedValue> delayedValues :
        List.of(givenBackValues, new ArrayList<>(queue.delayedPuts))) {
      snapshot.addLazily(
          DELAYED_CODEC, () -> delayedValues.stream().sorted(DelayedValue.ORDER).toList());
    }
  }

  public static void restoreBufferedValues(ValueQueue queue, SnapshotReader snapshot)
      throws IOException {
    for (Consumer<BufferedValue> addValue :
        List.<Consumer<BufferedValue>>of(queue.values::addLast, queue.returnedValues::add)) {
      for (BufferedValue value : snapshot.readAll(VALUE_CODEC)) {
        addValue.accept(value);
        countUnblockedValue(queue, value.value());
      }
    }
  }

  public static void restoreDelayedValues(
      ValueQueue queue, DelaySchedule schedule, SnapshotReader snapshot) throws IOException {
    for (DelayedValue value : snapshot.readAll(DELAYED_CODEC)) {
      schedule.addValue(queue, value);
      countUnblockedValue(queue, value.value());
    }
    for (DelayedValue value : snapshot.readAll(DELAYED_CODEC)) {
      schedule.addPut(queue, value);
      queue.byteCount += value.value().length;
    }
  }

  /** Counts a restored value that has joined the queue, and that no ordering key blocks. */
  public static void countUnblockedValue(ValueQueue queue, byte[] value) {
    queue.byteCount += value.length;
    byte[] orderingKey = Envelope.parse(value).orderingKey();
    if (orderingKey != null) {
      queue.orderingKeys.addKey(orderingKey);
    }
  }

  /** Writes what {@link #restoreBlockedValues} and {@link #restoreCounts} read. */
  public static void captureBlockedValuesAndCounts(ValueQueue queue, SnapshotWriter snapshot) {
    snapshot.addLazily(VALUE_CODEC, queue.orderingKeys.captureValues());
    snapshot.addAll(
        UNATTEMPTED_CODEC,
        queue.unattemptedCounts.long2IntEntrySet().stream()
            .map(entry -> new UnattemptedImage(entry.getLongKey(), entry.getIntValue()))
            .sorted(Comparator.comparingLong(UnattemptedImage::valueId))
            .toList());
  }

  /** Must follow the other values of {@code queue}, also the held ones. */
  public static void restoreBlockedValues(ValueQueue queue, SnapshotReader snapshot)
      throws IOException {
    for (BufferedValue value : snapshot.readAll(VALUE_CODEC)) {
      byte[] orderingKey = requireNonNull(Envelope.parse(value.value()).orderingKey());
      queue.orderingKeys.blockValue(orderingKey, value);
      queue.byteCount += value.value().length;
    }
  }

  public static void restoreCounts(ValueQueue queue, SnapshotReader snapshot) throws IOException {
    for (UnattemptedImage value : snapshot.readAll(UNATTEMPTED_CODEC)) {
      queue.unattemptedCounts.put(value.valueId(), value.deliveryCount());
    }
  }

  public static void captureUnstartedPuts(DelaySchedule schedule, SnapshotWriter snapshot) {
    snapshot.addAll(
        UNSTARTED_CODEC,
        schedule.unstartedPuts.stream()
            .map(put -> new UnstartedPutImage(put.queue().name, put.id(), put.value()))
            .toList());
  }

  public static void restoreUnstartedPuts(
      DelaySchedule schedule, Function<ObjectName, ValueQueue> queueGetter, SnapshotReader snapshot)
      throws IOException {
    for (UnstartedPutImage put : snapshot.readAll(UNSTARTED_CODEC)) {
      schedule.addUnstartedPut(queueGetter.apply(put.channel()), put.id(), put.value());
    }
  }
}
