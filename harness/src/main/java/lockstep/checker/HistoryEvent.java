package lockstep.checker;

import java.util.List;
import lockstep.protocol.ValueState;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One record of a history. A history may list its events in any order, so the files of several
 * processes can be concatenated. All times come from one monotonic clock.
 *
 * <p>The workload makes the order of writes recoverable: each key holds a {@link Version}, and each
 * write replaces it with the next number and its own operation id. Keys, channels and channel
 * values are numbers that the workload chooses; a channel value is put at most once.
 */
public sealed interface HistoryEvent {
  /**
   * Recorded before the operation is sent. Its outcome is unknown unless a {@link Committed} or a
   * {@link NotApplied} has the same id.
   *
   * @param operationId positive and unique in the history
   */
  @Tag(0)
  record Invoked(long operationId, int clientId, long time, List<Effect> effects)
      implements HistoryEvent {}

  /**
   * The client learned that the operation took effect.
   *
   * @param accesses at most one per key
   * @param refusedValues the values that were not put because their channel was closed
   */
  @Tag(1)
  record Committed(long operationId, long time, List<Access> accesses, List<Long> refusedValues)
      implements HistoryEvent {}

  /** The client learned that the operation changed nothing and never will. */
  @Tag(2)
  record NotApplied(long operationId, long time) implements HistoryEvent {}

  /**
   * A client received a channel value. One client's deliveries on a channel that are not {@code
   * isPolled} have increasing times.
   *
   * @param requestTime a time before the client asked for this delivery
   * @param position the value's id on its shard, which the checker verifies to be its FIFO position
   * @param attempt 1 for the first match of the value with a taker
   * @param isPolled whether it is the result of a poll, which is unordered with other deliveries
   */
  @Tag(3)
  record Delivered(
      int clientId,
      long requestTime,
      long time,
      int channel,
      long value,
      long position,
      int attempt,
      boolean isPolled)
      implements HistoryEvent {}

  /** A client was told that deliveries which it had neither acknowledged nor returned are void. */
  @Tag(4)
  record Revoked(int clientId, long time) implements HistoryEvent {}

  /** An injected fault allows the servers to consider the client failed during this interval. */
  @Tag(5)
  record ClientFault(int clientId, long startTime, long endTime) implements HistoryEvent {}

  /** At the end of the history the channel, whose buffer drops nothing, had no value left. */
  @Tag(6)
  record ChannelEmptied(int channel) implements HistoryEvent {}

  /** A watch reported {@code version}: its initial value, or an event. Its times increase. */
  @Tag(7)
  record WatchNotified(int clientId, long watchId, long requestTime, long time, Version version)
      implements HistoryEvent {}

  /** The watch was still active, and had received its events, some time after {@link Quiesced}. */
  @Tag(8)
  record WatchFinished(long watchId) implements HistoryEvent {}

  /** No write takes effect after {@code time}, so later reads return the final versions. */
  @Tag(9)
  record Quiesced(long time) implements HistoryEvent {}

  /** A take or a poll threw, and may have got one value, which is redelivered. */
  @Tag(10)
  record TakeFailed(int channel, long requestTime) implements HistoryEvent {}

  /** A poll found no value, or the default of an {@code alts!} won over a take. */
  @Tag(12)
  record FoundEmpty(int channel, long requestTime, long time) implements HistoryEvent {}

  /** A take found the channel closed and empty. */
  @Tag(11)
  record EndOfChannel(int channel, long time) implements HistoryEvent {}

  /** An injected fault may make a clock run ahead during this interval, which shortens delays. */
  @Tag(20)
  record ClockFault(long startTime, long endTime) implements HistoryEvent {}

  /**
   * Recorded before a request that sets the TTL of {@code key}; the first one creates it. The next
   * request for a key follows only a {@link TtlAnswered} that found it present. These keys have no
   * {@link Version}, and the negative ones are channels.
   *
   * @param ttlNanos 0 for no limit
   */
  @Tag(70)
  record TtlRequested(long key, long time, long ttlNanos) implements HistoryEvent {}

  /** The request of {@code requestTime} set its TTL or, unless {@code isPresent}, found no key. */
  @Tag(71)
  record TtlAnswered(long key, long requestTime, long time, boolean isPresent)
      implements HistoryEvent {}

  /** A complete scan of the objects of {@link TtlRequested} found {@code keys}. */
  @Tag(72)
  record Scanned(long startTime, long endTime, List<Long> keys) implements HistoryEvent {}

  /** A listing of at most {@code limit} values in {@code state} had {@code values}. */
  @Tag(240)
  record Listed(
      int channel,
      long requestTime,
      long time,
      ValueState state,
      int limit,
      List<ListedValue> values)
      implements HistoryEvent {}

  /** Recorded before a request that sets the size of a buffer. */
  @Tag(241)
  record ResizeRequested(int channel, long time, int size) implements HistoryEvent {}

  /**
   * The request of {@code requestTime} set the size of a buffer or, unless {@code isChange}, read
   * it.
   */
  @Tag(242)
  record SizeConfirmed(int channel, long requestTime, long time, int size, boolean isChange)
      implements HistoryEvent {}

  /** An entry of a listing. {@code holder} is the name of a client. */
  record ListedValue(long value, @Nullable String holder) {
    /** Returns the name that a client of a history with listings must have. */
    public static String getClientName(int clientId) {
      return "client " + clientId;
    }
  }

  /** A value of {@code key}. Number 0, with writer 0, is the initial value. */
  record Version(long key, long number, long writerId) {}

  /** The operation read {@code version} and, if {@code isWrite}, wrote the next one. */
  record Access(Version version, boolean isWrite) {}
}
