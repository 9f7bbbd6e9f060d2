package lockstep.client.channel.queue;

import java.util.Objects;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.Request;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A request that must not overtake an earlier put on its channel. It names the unanswered put
 * before it, and the shard admits it only if it admitted that put.
 */
public final class ChannelWrite extends Request {
  enum State {
    /** The {@link ChannelQueue} has not sent it, or has taken it back. */
    QUEUED,

    /** The session has it, and the shard may still refuse it. */
    SUBMITTED,

    /** The shard has answered a later request, so this one waits there for room. */
    PARKED,

    /** The shard has answered with anything but a refusal. */
    ACCEPTED,

    /** It has ended in another way, or has left the order of its channel. */
    REMOVED
  }

  /** Whether a put that resource pressure refuses ends in that result, instead of waiting. */
  final boolean acceptsRefusal;

  State state = State.QUEUED;

  /** The position in the channel's order. */
  long number;

  /** The position among the submissions of its queue. */
  long submissionNumber;

  @Nullable ChannelQueue queue;

  private @Nullable ChannelWrite precedingPut;
  private long precedingPutSequence;

  /** The next put on the channel, if its success arrived before the result of this one. */
  private @Nullable ChannelWrite succeededPut;

  public ChannelWrite(
      CommandQueue commands, Operation operation, long timeoutNanos, ResultHandler handler) {
    super(commands, operation, timeoutNanos, handler);
    acceptsRefusal = handler.acceptsRefusal();
  }

  public static boolean isWrite(Operation operation) {
    return operation instanceof Operation.Put
        || operation instanceof Operation.PutAll
        || operation instanceof Operation.Offer
        || operation instanceof Operation.Reserve
        || operation instanceof Operation.CloseChannel;
  }

  @Override
  protected void handleNumbered(ClientSession session, long sequence) {
    super.handleNumbered(session, sequence);
    precedingPut = state == State.SUBMITTED ? Objects.requireNonNull(queue).linkWrite(this) : null;
    precedingPutSequence = precedingPut == null ? 0 : precedingPut.getSequence();
  }

  @Override
  protected ClientMessage createMessage(int shard, long sessionId, long releaseBelow) {
    // The shard may have released the result of an accepted put.
    boolean isAccepted = precedingPut == null || precedingPut.state == State.ACCEPTED;
    return new ClientMessage.Request(
        shard,
        sessionId,
        getSequence(),
        releaseBelow,
        isAccepted ? 0 : precedingPutSequence,
        getOperation());
  }

  /**
   * Completes puts in order. A new leader answers parked puts at once, and those that succeeded
   * earlier only when they are sent again.
   */
  @Override
  protected void handleResult(Result result) {
    ChannelWrite put = precedingPut;
    precedingPut = null;
    if (state != State.REMOVED && !Objects.requireNonNull(queue).acceptResult(this, result)) {
      return;
    }
    if (result instanceof Result.Done
        && getOperation().isPut()
        && isHandlerPending()
        && put != null
        && put.isHandlerPending()
        && put.succeededPut == null) {
      put.succeededPut = this;
    } else {
      completeInOrder(result);
    }
  }

  /**
   * A put whose transducer had no output succeeds at once, and then waits for the earlier writes.
   * The same operation with a timeout only asks whether the channel is closed.
   */
  void completeInOrder(Result result) {
    if (result instanceof Result.Done
        && getOperation() instanceof Operation.PutAll put
        && put.values().isEmpty()
        && timeoutNanos == ClientScheduler.NEVER) {
      state = State.ACCEPTED;
      Objects.requireNonNull(queue).addFilteredPut(this);
    } else {
      complete(result);
    }
  }

  @Override
  protected boolean hasFinalResult() {
    return state == State.ACCEPTED;
  }

  /** Iterates, because the chain can have thousands of puts. */
  @Override
  protected void handleCompletion() {
    ChannelWrite put = succeededPut;
    succeededPut = null;
    while (put != null) {
      ChannelWrite nextPut = put.succeededPut;
      put.succeededPut = null;
      put.complete(new Result.Done());
      put = nextPut;
    }
  }
}
