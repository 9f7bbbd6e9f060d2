package lockstep.shard.legacy;

import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TimeToLive;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The channel operations that formats 1 to 3 logged. */
sealed interface LegacyOperation {
  ObjectName channel();

  /** Returns the values that this puts. */
  default List<byte[]> values() {
    return this instanceof SinglePut put ? List.of(put.value()) : List.of();
  }

  /** Returns whether this has values, and waits for room. */
  default boolean isPut() {
    return !(this instanceof Offer) && !values().isEmpty();
  }

  sealed interface SinglePut extends LegacyOperation {
    byte[] value();
  }

  sealed interface BatchPut extends LegacyOperation {
    long reservationSequence();

    /** Whether this only waits for the session's parked puts, and not for room. */
    boolean isContinuation();

    /** Whether the values may contain the inputs of earlier puts, which have returned. */
    default boolean isAccumulated() {
      return this instanceof PutAccumulated;
    }

    /** The only channel that may accept the values, or 0 for any. */
    default long channelId() {
      return 0;
    }
  }

  sealed interface Settlement extends LegacyOperation {
    DeliveryId delivery();

    @Override
    default ObjectName channel() {
      return delivery().channel();
    }
  }

  record UndoEntry(long valueId, int attempt) {}

  @Tag(10)
  record CreateChannel(ObjectName channel, ChannelBuffer buffer) implements LegacyOperation {}

  @Tag(11)
  record DeleteChannel(ObjectName channel) implements LegacyOperation {}

  @Tag(12)
  record CloseChannel(ObjectName channel, boolean flushesPuts) implements LegacyOperation {}

  @Tag(13)
  record Put(ObjectName channel, byte[] value) implements SinglePut {}

  @Tag(14)
  record Offer(ObjectName channel, byte[] value) implements SinglePut {}

  @Tag(15)
  record Reserve(ObjectName channel, boolean canPark) implements LegacyOperation {}

  @Tag(16)
  record PutReserved(ObjectName channel, long reservationSequence, byte[] value)
      implements SinglePut {}

  @Tag(17)
  record CancelReservation(ObjectName channel, long reservationSequence)
      implements LegacyOperation {}

  @Tag(18)
  record AddDemand(ObjectName channel, long takerEpoch, int count) implements LegacyOperation {}

  @Tag(19)
  record CancelDemand(ObjectName channel) implements LegacyOperation {}

  @Tag(20)
  record Poll(ObjectName channel) implements LegacyOperation {}

  @Tag(21)
  record AwaitValue(ObjectName channel) implements LegacyOperation {}

  @Tag(22)
  record Ack(DeliveryId delivery) implements Settlement {}

  @Tag(23)
  record Nack(DeliveryId delivery, boolean isFailure) implements Settlement {}

  @Tag(24)
  record Peek(ObjectName channel) implements LegacyOperation {}

  @Tag(25)
  record DelayedNack(DeliveryId delivery, long delayMillis, byte @Nullable [] failure)
      implements Settlement {}

  @Tag(26)
  record Postpone(DeliveryId delivery, long delayMillis) implements Settlement {}

  @Tag(27)
  record GetStatistics(ObjectName channel) implements LegacyOperation {}

  @Tag(28)
  record CheckDelivery(DeliveryId delivery) implements Settlement {}

  @Tag(40)
  record PutAll(
      ObjectName channel, List<byte[]> values, long reservationSequence, boolean isContinuation)
      implements BatchPut {}

  @Tag(41)
  record AwaitNotice(ObjectName channel, int takeCount) implements LegacyOperation {}

  @Tag(42)
  record ReleaseNotices(ObjectName channel) implements LegacyOperation {}

  @Tag(60)
  record ReduceDemand(ObjectName channel, int count) implements LegacyOperation {}

  @Tag(70)
  record CreateExpiringChannel(ObjectName channel, ChannelBuffer buffer, TimeToLive ttl)
      implements LegacyOperation {}

  @Tag(71)
  record SetChannelTtl(ObjectName channel, TimeToLive ttl) implements LegacyOperation {}

  @Tag(100)
  record UndoDeliveries(ObjectName channel, List<UndoEntry> entries) implements LegacyOperation {}

  @Tag(101)
  record StartAttempt(DeliveryId delivery) implements Settlement {}

  @Tag(102)
  record StartClose(ObjectName channel) implements LegacyOperation {}

  @Tag(103)
  record FinishClose(ObjectName channel) implements LegacyOperation {}

  @Tag(104)
  record FlushPuts(ObjectName channel) implements LegacyOperation {}

  @Tag(105)
  record PutPart(
      ObjectName channel,
      List<byte[]> values,
      long reservationSequence,
      boolean isContinuation,
      boolean isAccumulated,
      long channelId,
      long putId,
      int index,
      boolean isLast)
      implements BatchPut {}

  @Tag(141)
  record PutAccumulated(
      ObjectName channel,
      List<byte[]> values,
      long reservationSequence,
      boolean isContinuation,
      long channelId,
      boolean flushesOutputs)
      implements BatchPut {}

  @Tag(143)
  record AwaitClose(ObjectName channel) implements LegacyOperation {}

  @Tag(220)
  record ReduceNotices(ObjectName channel, int count) implements LegacyOperation {}
}
