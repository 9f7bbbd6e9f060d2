package lockstep.protocol;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lockstep.wire.CodecField;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What a sequenced request asks of a shard. Each takes effect exactly once and has one {@link
 * Result}. Any of them can end in {@link Result.Failed} or, if abandoned, {@link
 * Result.NotApplied}.
 */
public sealed interface Operation {
  /**
   * Returns this if it is a {@link ChannelOperation}. Before JDK 23, {@code instanceof} with a
   * second interface writes a field of the class that all threads read, so code that runs for each
   * request calls this and {@link #asSettlement}.
   */
  default @Nullable ChannelOperation asChannelOperation() {
    return null;
  }

  default @Nullable Settlement asSettlement() {
    return null;
  }

  /** Returns whether this operation counts toward {@link Limits#MAX_PARKED_REQUESTS}. */
  default boolean canPark() {
    return false;
  }

  /** Returns whether this only reports the values of a channel. It follows earlier operations. */
  default boolean isChannelRead() {
    return this instanceof GetStatistics || this instanceof PeekValues;
  }

  /** Returns whether this adds values to a channel, and waits if the channel has no room. */
  default boolean isPut() {
    return this instanceof Put
        || this instanceof PutReserved
        || (this instanceof PutAll put && !put.values().isEmpty());
  }

  /** Returns about the size of the names and recorded values in this operation. */
  default int countNameBytes() {
    if (!(this instanceof Transact transact)) {
      ChannelOperation use = asChannelOperation();
      return use == null ? 0 : use.channel().getBytes().length;
    }
    int byteCount = 0;
    for (int index = 0; index < transact.keys().size(); index++) {
      byteCount += transact.keys().get(index).getBytes().length + Short.BYTES;
    }
    for (int index = 0; index < transact.unadmittedPuts().size(); index++) {
      byteCount += transact.unadmittedPuts().get(index).channel().getBytes().length + Short.BYTES;
    }
    RecordedValues values = transact.recordedValues();
    return byteCount + (values == null ? 0 : values.estimateHeapBytes());
  }

  /** Returns the size of the call or the channel value that this operation carries. */
  default int getPayloadBytes() {
    if (this instanceof Transact transact) {
      return transact.call().payload().length;
    } else if (this instanceof Put put) {
      return put.value().length;
    } else if (this instanceof Offer offer) {
      return offer.value().length;
    } else if (this instanceof DelayedNack nack && nack.failure() != null) {
      return nack.failure().length;
    }
    return this instanceof PutReserved put ? put.value().length : 0;
  }

  /**
   * Runs {@code call} atomically. Every write to an atom or a ref is a transaction: a swap, a
   * creation, a deletion and a dosync alike. The receiving shard chooses the coordinator. Result:
   * {@link Result.Returned}.
   *
   * @param keys the atoms and refs that the call is predicted to use; it may use others
   * @param deliveries the deliveries that the call is predicted to acknowledge or check
   * @param putChannels the channels that the call is predicted to put on; it may put on others
   * @param isOrdered whether the call follows the session's earlier ordered calls on its one key
   * @param areKeysPredicted whether the call may leave its key unused, even if it has just one
   * @param unadmittedPuts the earlier puts of the client, which the call must not overtake
   * @param furtherDeliveries the other deliveries that it may use, which are acquired once it does
   * @param recordedValues those of {@link Result.RejectedAfterRun}, if this is a resubmission
   */
  @Tag(0)
  record Transact(
      Call call,
      List<ObjectName> keys,
      List<DeliveryId> deliveries,
      List<ObjectName> putChannels,
      boolean isOrdered,
      boolean areKeysPredicted,
      List<UnadmittedPuts> unadmittedPuts,
      List<DeliveryId> furtherDeliveries,
      @Nullable RecordedValues recordedValues)
      implements Operation {
    public Transact(
        Call call,
        List<ObjectName> keys,
        List<DeliveryId> deliveries,
        List<ObjectName> putChannels,
        boolean isOrdered,
        boolean areKeysPredicted,
        List<UnadmittedPuts> unadmittedPuts,
        List<DeliveryId> furtherDeliveries) {
      this(
          call,
          keys,
          deliveries,
          putChannels,
          isOrdered,
          areKeysPredicted,
          unadmittedPuts,
          furtherDeliveries,
          null);
    }

    public Transact(
        Call call,
        List<ObjectName> keys,
        List<DeliveryId> deliveries,
        List<ObjectName> putChannels) {
      this(call, keys, deliveries, putChannels, false);
    }

    public Transact(
        Call call,
        List<ObjectName> keys,
        List<DeliveryId> deliveries,
        List<ObjectName> putChannels,
        boolean isOrdered) {
      this(call, keys, deliveries, putChannels, isOrdered, false, List.of(), List.of());
    }

    Transact withPayload(byte[] payload) {
      return new Transact(
          new Call(call.bundleId(), payload),
          keys,
          deliveries,
          putChannels,
          isOrdered,
          areKeysPredicted,
          unadmittedPuts,
          furtherDeliveries,
          recordedValues);
    }

    public Transact withPredictedKeys() {
      return new Transact(
          call,
          keys,
          deliveries,
          putChannels,
          isOrdered,
          true,
          unadmittedPuts,
          furtherDeliveries,
          recordedValues);
    }

    public Transact withRecordedValues(@Nullable RecordedValues values) {
      return values == null
          ? this
          : new Transact(
              call,
              keys,
              deliveries,
              putChannels,
              isOrdered,
              areKeysPredicted,
              unadmittedPuts,
              furtherDeliveries,
              values);
    }

    /**
     * Returns {@link #deliveries} and then {@link #furtherDeliveries}. A call can use no others.
     */
    public List<DeliveryId> listAllDeliveries() {
      return furtherDeliveries.isEmpty()
          ? deliveries
          : Stream.concat(deliveries.stream(), furtherDeliveries.stream()).toList();
    }

    public Transact withUnadmittedPuts(List<UnadmittedPuts> puts) {
      return new Transact(
          call,
          keys,
          deliveries,
          putChannels,
          isOrdered,
          areKeysPredicted,
          puts,
          furtherDeliveries,
          recordedValues);
    }
  }

  /**
   * Subscribes the session to {@link ServerMessage.WatchEvent}s of an atom or a ref. Idempotent.
   * Result: {@link Result.Watching}, or {@code NOT_FOUND} if the object is absent or is not of
   * {@code kind}. A null {@code kind} accepts both.
   */
  @Tag(1)
  record Watch(ObjectName name, @Nullable ObjectKind kind) implements Operation {
    public Watch(ObjectName name) {
      this(name, null);
    }
  }

  /** Ends a {@link Watch}. Result: {@link Result.Done}. */
  @Tag(2)
  record Unwatch(ObjectName name) implements Operation {}

  /**
   * An operation on one channel. All but {@link CreateChannel} fail with {@code NOT_FOUND} if it is
   * absent.
   */
  sealed interface ChannelOperation extends Operation {
    ObjectName channel();

    @Override
    default ChannelOperation asChannelOperation() {
      return this;
    }
  }

  /**
   * Creates the channel unless it exists; one that exists keeps its own TTL. Result: {@link
   * Result.ChannelOpened}, or {@code FUNCTION_REJECTED} if {@code buffer} conflicts with it.
   *
   * @param buffer null accepts any existing buffer, and creates an unbuffered channel
   */
  @Tag(10)
  record CreateChannel(ObjectName channel, @Nullable ChannelBuffer buffer, TimeToLive ttl)
      implements ChannelOperation {
    public CreateChannel(ObjectName channel, @Nullable ChannelBuffer buffer) {
      this(channel, buffer, TimeToLive.UNLIMITED);
    }
  }

  /** Replaces the TTL of the channel, which starts again. Result: {@link Result.Done}. */
  @Tag(71)
  record SetChannelTtl(ObjectName channel, TimeToLive ttl) implements ChannelOperation {}

  /** Removes the channel with its values and deliveries. Result: {@link Result.Done}. */
  @Tag(11)
  record DeleteChannel(ObjectName channel) implements ChannelOperation {}

  /** Refuses later puts. Parked puts stay, as in core.async. Result: {@link Result.Done}. */
  @Tag(12)
  record CloseChannel(ObjectName channel) implements ChannelOperation {}

  /**
   * A {@link CloseChannel} that has overtaken earlier puts of its session. The channel accepts that
   * session's puts, and does not end, until {@link FinishClose} or the end of the taker epoch.
   */
  @Tag(102)
  record StartClose(ObjectName channel) implements ChannelOperation {}

  /** Follows the puts that a {@link StartClose} has overtaken. Result: {@link Result.Done}. */
  @Tag(103)
  record FinishClose(ObjectName channel) implements ChannelOperation {}

  /**
   * Adds {@code value}, parking until it is in the buffer or matched to demand. Result: {@link
   * Result.Done} or {@link Result.Closed}.
   */
  @Tag(13)
  record Put(@CodecField("INTERNING_CODEC") ObjectName channel, byte[] value)
      implements ChannelOperation {
    @Override
    public boolean canPark() {
      return true;
    }
  }

  /**
   * Adds all values once there is room for one, as core.async does with the outputs of a
   * transducer. Without values it never parks. Results as for {@link Put}.
   *
   * @param reservationSequence as in {@link PutReserved}, or 0
   */
  @Tag(40)
  record PutAll(ObjectName channel, List<byte[]> values, long reservationSequence)
      implements ChannelOperation {
    /** The heap overhead of a value, which the payload includes for each one after the first. */
    public static final int FURTHER_VALUE_BYTES = 32;

    @Override
    public boolean canPark() {
      return reservationSequence == 0 && !values.isEmpty();
    }

    @Override
    public int getPayloadBytes() {
      return values.stream().mapToInt(value -> value.length).sum()
          + FURTHER_VALUE_BYTES * Math.max(0, values.size() - 1);
    }
  }

  /**
   * A {@link Put} that ends in {@link Result.WouldBlock} instead of waiting for room. If only an
   * {@link AwaitNotice} waits on an unbuffered channel, it lasts until that notice has ended.
   */
  @Tag(14)
  record Offer(ObjectName channel, byte[] value) implements ChannelOperation {}

  /**
   * Reserves room for one value, for a put in {@code alts!}. The reservation is identified by this
   * request's sequence number, and ends with the session's taker epoch. Result: {@link
   * Result.Done}, {@link Result.Closed}, or without {@code canPark} {@link Result.WouldBlock}. If
   * the taker expires, a parked one can end with {@link Result.NotApplied}. An unbuffered channel
   * refuses it with {@code FUNCTION_REJECTED}. From version 5, one that has parked also keeps its
   * position: later writes and each {@link OrderedPoll} wait until it ends.
   */
  @Tag(15)
  record Reserve(ObjectName channel, boolean canPark) implements ChannelOperation {}

  /**
   * Adds {@code value} in the room that request {@code reservationSequence} reserved, even if the
   * channel was closed since. If the reservation has ended it acts as a {@link Put}.
   */
  @Tag(16)
  record PutReserved(ObjectName channel, long reservationSequence, byte[] value)
      implements ChannelOperation {}

  /**
   * Ends a reservation. Result: {@link Result.Done}, or {@link Result.Closed} on a closed channel.
   */
  @Tag(17)
  record CancelReservation(ObjectName channel, long reservationSequence)
      implements ChannelOperation {}

  /**
   * Asks for {@code count} more {@link ServerMessage.Delivered} events. Takers with demand are
   * served in turn. Result: {@link Result.Done}, or {@link Result.ChannelOpened} on a promise
   * channel. It has no effect if {@code takerEpoch} has ended.
   */
  @Tag(18)
  record AddDemand(ObjectName channel, long takerEpoch, int count) implements ChannelOperation {}

  /**
   * Keeps up to {@code size} deliveries of a window held: the end of one, in any way, is demand for
   * the next. A copy of a promised value lowers the size by 1 instead. The window takes turns like
   * a taker of its own, and ends with {@code takerEpoch}. Results as for {@link AddDemand}; with
   * the size 0, the client receives it after every delivery of the window.
   *
   * @param windowId positive, and chosen by the client
   */
  @Tag(29)
  record SetWindow(ObjectName channel, long takerEpoch, int windowId, int size)
      implements ChannelOperation {
    /** The window id of a delivery for {@link AddDemand}. */
    public static final int NO_WINDOW = 0;

    public SetWindow {
      if (windowId <= NO_WINDOW || size < 0) {
        throw new IllegalArgumentException(
            "expected windowId > 0 and size >= 0, not " + windowId + " and " + size);
      }
    }
  }

  /**
   * Sets the demand of the session's takes to 0. Result: {@link Result.Done}, which the client
   * receives after every delivery that the demand caused.
   */
  @Tag(19)
  record CancelDemand(ObjectName channel) implements ChannelOperation {}

  /**
   * Withdraws up to {@code count} units of demand, but none of the last {@code retainedCount}.
   * Result: {@link Result.DemandReduced}.
   */
  @Tag(60)
  record ReduceDemand(ObjectName channel, int count, int retainedCount)
      implements ChannelOperation {}

  /**
   * Takes one value without waiting. Result: {@link Result.Taken}, {@link Result.WouldBlock}, or
   * {@link Result.Closed} under the condition of {@link ServerMessage.ChannelDrained}.
   *
   * @param takesValue false to get {@link Result.Done} in place of a value
   */
  @Tag(20)
  record Poll(ObjectName channel, boolean takesValue) implements ChannelOperation {
    public Poll(ObjectName channel) {
      this(channel, true);
    }
  }

  /**
   * A {@link Poll} that, on an empty channel, first waits for the values of the earlier {@link
   * Reserve} requests that have a position. From version 5. The leader logs it as a {@code Poll}.
   *
   * <p>It must not hold the lock of an {@code alts!} with a waiting put clause, because that clause
   * sends its value only once it has the lock.
   */
  @Tag(222)
  record OrderedPoll(ObjectName channel, boolean takesValue) implements ChannelOperation {}

  /**
   * Parks until a {@link Poll} would not end in {@link Result.WouldBlock}, and takes nothing. While
   * parked, the session counts as waiting on a take. Each value ends only one wait. Result: {@link
   * Result.Notified}, {@link Result.WouldBlock} if the taker expires, {@link Result.Done} if the
   * channel is deleted, or {@link Result.Closed} where the poll would end in that.
   */
  @Tag(41)
  record AwaitNotice(ObjectName channel) implements ChannelOperation {
    @Override
    public boolean canPark() {
      return true;
    }
  }

  /**
   * Sets how many of the session's take clauses wait without an {@link AwaitNotice} of their own.
   * Each makes room in a dropping or sliding buffer, until the taker epoch ends. From version 5.
   * Result: {@link Result.Done}, or {@link Result.NotApplied} until the shard has that version.
   */
  @Tag(221)
  record SetQueuedClauses(ObjectName channel, int count) implements ChannelOperation {
    public SetQueuedClauses {
      if (count < 0) {
        throw new IllegalArgumentException("expected count >= 0, not " + count);
      }
    }
  }

  /**
   * Passes up to {@code count} unused notices on to other sessions. Result: {@link Result.Done}.
   */
  @Tag(220)
  record ReduceNotices(ObjectName channel, int count) implements ChannelOperation {}

  /**
   * Makes {@code size} the size of the buffer, and drops no value. An unbuffered channel gets a
   * fixed buffer. Result: {@link Result.Done}, or {@code FUNCTION_REJECTED} for a promise channel,
   * and for a dropping or sliding buffer that has more values than that.
   */
  @Tag(241)
  record SetBuffer(ObjectName channel, int size) implements ChannelOperation {
    public SetBuffer {
      if (size < 1) {
        throw new IllegalArgumentException("the size of a buffer must be positive, not " + size);
      }
    }
  }

  /** Changes nothing. Result: {@link Result.Peeked}, with up to {@code limit} values. */
  @Tag(240)
  record PeekValues(ObjectName channel, ValueState state, int limit) implements ChannelOperation {
    public PeekValues {
      ValueListing.requireValidLimit(limit);
    }
  }

  /** Changes nothing. Result: {@link Result.Statistics}. */
  @Tag(27)
  record GetStatistics(ObjectName channel) implements ChannelOperation {}

  /**
   * Ends or checks a delivery. Result: {@link Result.Done}, or failure {@code DELIVERY_REVOKED}.
   */
  sealed interface Settlement extends ChannelOperation {
    DeliveryId delivery();

    @Override
    default Settlement asSettlement() {
      return this;
    }

    @Override
    default ObjectName channel() {
      return delivery().channel();
    }
  }

  /** Changes nothing, and succeeds if the session still holds the delivery. */
  @Tag(28)
  record CheckDelivery(DeliveryId delivery) implements Settlement {}

  /**
   * States that a handler is about to run on the value, so that a failure of the taker counts as an
   * attempt. Result: {@link Result.AttemptStarted} instead of {@link Result.Done}.
   */
  @Tag(101)
  record StartAttempt(DeliveryId delivery) implements Settlement {}

  /**
   * Like {@link StartAttempt}, but changes nothing, so a failure of the taker uses no attempt. From
   * version 5. The leader logs only the result.
   */
  @Tag(104)
  record GetAttemptNumber(DeliveryId delivery) implements Settlement {}

  /** Removes the value from its channel. */
  @Tag(22)
  record Ack(DeliveryId delivery) implements Settlement {}

  /**
   * Returns a value to its original position, and raises its delivery count.
   *
   * @param isFailure whether the application saw the value, which counts as an attempt
   */
  @Tag(23)
  record Nack(DeliveryId delivery, boolean isFailure) implements Settlement {}

  /** Like {@link Nack}, for a value that the application has not seen: its delivery count stays. */
  @Tag(30)
  record ReturnUnseen(DeliveryId delivery) implements Settlement {}

  /**
   * Returns a value that has failed. No taker gets it for at least {@code delayMillis}.
   *
   * @param failure the new {@link Envelope#failure} of the value, or null to keep it
   */
  @Tag(25)
  record DelayedNack(DeliveryId delivery, long delayMillis, byte @Nullable [] failure)
      implements Settlement {
    private static final Duration MAX_DELAY = Duration.ofDays(365);

    public DelayedNack {
      var unused = convertToMillis(Duration.ofMillis(delayMillis));
    }

    public DelayedNack(DeliveryId delivery, long delayMillis) {
      this(delivery, delayMillis, null);
    }

    public DelayedNack(DeliveryId delivery, Duration delay) {
      this(delivery, convertToMillis(delay));
    }

    /**
     * Rounds {@code delay} up, or throws {@link IllegalArgumentException} if it is out of range.
     */
    public static long convertToMillis(Duration delay) {
      if (delay.isNegative() || delay.compareTo(MAX_DELAY) > 0) {
        throw new IllegalArgumentException(
            "a delay must be from 0 to " + MAX_DELAY.toDays() + " days, not " + delay);
      }
      return delay.plusNanos(999_999).toMillis();
    }
  }

  /** Like {@link DelayedNack}, for a value that has not failed: its delivery count stays. */
  @Tag(26)
  record Postpone(DeliveryId delivery, long delayMillis) implements Settlement {
    /**
     * As {@code delayMillis}, lets the channel's leader end the delay when a shard returns. The
     * leader substitutes it for any delay while a shard is unreachable.
     */
    public static final long UNTIL_RECOVERY = DelayedNack.MAX_DELAY.toMillis();

    public Postpone {
      var unused = DelayedNack.convertToMillis(Duration.ofMillis(delayMillis));
    }
  }

  /** Manages a part of a topic, whose {@link TopicName} is {@code channel}. */
  @Tag(210)
  record UseTopic(ObjectName channel, TopicRequest request) implements ChannelOperation {}
}
