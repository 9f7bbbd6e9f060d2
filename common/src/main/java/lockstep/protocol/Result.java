package lockstep.protocol;

import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The outcome of an {@link Operation}. */
public sealed interface Result {
  /** Returns whether a write to a channel with this result can succeed if it is sent again. */
  default boolean isRefusal() {
    return this instanceof NotApplied
        || (this instanceof Failed failed && failed.kind() == FailureKind.LIMIT_EXCEEDED);
  }

  /** Returns the size of the value, or of the message and the exception, that this carries. */
  default int countPayloadBytes() {
    if (this instanceof Returned returned) {
      return returned.value().length;
    } else if (this instanceof Taken taken) {
      return taken.delivery().value().length;
    } else if (this instanceof Watching watching) {
      return watching.value().length;
    } else if (this instanceof Peeked peeked) {
      return peeked.listing().countBytes();
    } else if (this instanceof Failed failed) {
      byte[] exception = failed.exception();
      return failed.message().length() + (exception == null ? 0 : exception.length);
    } else if (this instanceof RejectedAfterRun rejected) {
      return rejected.rejection().countPayloadBytes() + rejected.values().estimateHeapBytes();
    }
    return 0;
  }

  /** A result without an effect. */
  sealed interface Rejection extends Result {
    /** Returns whether a client may submit a call with this result again, as a new request. */
    default boolean allowsResubmission() {
      return true;
    }

    /** Returns this result with the {@code values} that a resubmission must repeat, if any. */
    default Result attachValues(@Nullable RecordedValues values) {
      return values != null && allowsResubmission() ? new RejectedAfterRun(this, values) : this;
    }
  }

  /**
   * The {@code rejection} of a call whose runs have used random numbers or the clock. A
   * resubmission passes {@code values} as {@link Operation.Transact#recordedValues}.
   */
  @Tag(27)
  record RejectedAfterRun(Rejection rejection, RecordedValues values) implements Result {}

  /** The operation took effect and has no value. */
  @Tag(0)
  record Done() implements Result {}

  /** The transaction committed, and its call returned the encoded {@code value}. */
  @Tag(1)
  record Returned(byte[] value) implements Result {}

  /**
   * The operation changed nothing.
   *
   * @param exception for {@code THROWN}, the exception as an encoded value; for a transaction's
   *     {@code DELIVERY_REVOKED}, a {@link CallResult} that lists the revoked deliveries
   */
  @Tag(2)
  record Failed(FailureKind kind, String message, byte @Nullable [] exception)
      implements Rejection {
    public Failed(FailureKind kind, String message) {
      this(kind, message, null);
    }

    /** Refuses growth for which a quota, a disk or a heap has no room at present. */
    public static Failed createShortage(String message) {
      return new Failed(FailureKind.LIMIT_EXCEEDED, message, new byte[0]);
    }

    /** Tells {@link #createShortage} from a limit that the request itself exceeds. */
    public boolean isShortage() {
      return kind == FailureKind.LIMIT_EXCEEDED && exception != null;
    }

    /** A refusal with an {@code exception} is the request for a class. */
    @Override
    public boolean allowsResubmission() {
      return kind == FailureKind.FUNCTION_REJECTED && exception != null;
    }
  }

  /** The request was abandoned before it took effect, and never will. */
  @Tag(3)
  record NotApplied() implements Result {}

  /** Like {@link NotApplied}, for a transaction that had to wait for room in {@code channel}. */
  @Tag(20)
  record ChannelFull(ObjectName channel) implements Rejection {}

  /**
   * Like {@link NotApplied}, for a poll, an offer or a fail-fast transaction that {@code shard}
   * would hold up.
   */
  @Tag(25)
  record ShardUnreachable(int shard) implements Rejection {}

  /** A forced recovery has lost the result of a transaction, which may have taken effect. */
  @Tag(120)
  record OutcomeLost() implements Result {}

  /** The channel is closed. */
  @Tag(4)
  record Closed() implements Result {}

  /** The operation would have had to wait, and changed nothing. */
  @Tag(5)
  record WouldBlock() implements Result {}

  /** The session holds {@code delivery}. */
  @Tag(6)
  record Taken(DeliveredValue delivery) implements Result {}

  /**
   * Asks the session for one poll. A notice reserves no value, but no other session is told of that
   * value until a poll, {@link Operation.ReduceNotices} or the end of the taker epoch has ended the
   * notice.
   *
   * @param hasMoreValues whether the channel has further values, for which nobody has a notice
   */
  @Tag(30)
  record Notified(boolean hasMoreValues) implements Result {}

  /**
   * Answers {@link Operation.StartAttempt}; {@code attemptNumber} is 1 plus the failed attempts.
   */
  @Tag(100)
  record AttemptStarted(int attemptNumber) implements Result {}

  /** {@code count} units of demand were withdrawn. Deliveries had used any others. */
  @Tag(60)
  record DemandReduced(int count) implements Result {}

  /** The channel exists with {@code buffer}, which is the one that it was first created with. */
  @Tag(7)
  record ChannelOpened(ChannelBuffer buffer) implements Result {}

  /** Answers {@link Operation.GetStatistics}. */
  @Tag(26)
  record Statistics(ChannelStatistics statistics) implements Result {}

  /** Answers {@link Operation.PeekValues}. */
  @Tag(240)
  record Peeked(ValueListing listing) implements Result {}

  /** The watch starts after {@code version}, at which the object had the encoded {@code value}. */
  @Tag(8)
  record Watching(long version, byte[] value) implements Result {}

  /** The topic exists with {@code settings}. */
  @Tag(210)
  record TopicOpened(TopicSettings settings) implements Result {}

  /**
   * Answers {@link Operation#isChannelRead a read} of a feed that has missed values of its
   * partition.
   */
  @Tag(211)
  record Lagged(long missedCount) implements Result {}
}
