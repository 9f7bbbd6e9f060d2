package lockstep.client.session;

import java.util.concurrent.CompletableFuture;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Operation}, from its submission until the shard answers it. A subclass adds what its
 * kind of operation needs, so that the session treats all requests alike.
 */
public class Request extends ClientCommand implements Cancellable {
  /** Upper estimate of the encoded size of a message without payload or names. */
  private static final int HEADER_BYTES = 48;

  /** A queue of requests that have no sequence number. */
  public interface Holder {
    void removeRequest(Request request);
  }

  /** Learns that a submission has left its session. {@code result} is null without an answer. */
  public interface RemovalListener {
    void handleRemoval(@Nullable Result result);
  }

  /** The code and constants that a request needs on its shard. */
  public record Bundle(BundleId id, byte[] content) {}

  protected final CommandQueue commands;
  private Operation operation;
  private int encodedBytes;

  /** Null once it has been called. */
  private @Nullable ResultHandler handler;

  private @Nullable CompletableFuture<Result> resolution;
  private @Nullable Holder holder;
  private @Nullable RemovalListener removalListener;

  /** The session that has numbered this request, until it is answered. */
  private @Nullable ClientSession sender;

  private long sequence;
  private boolean isAbandoned;

  /** Whether the operation refers to state of its session, so that the next cannot send it. */
  boolean isBoundToSession;

  public Request(
      CommandQueue commands, Operation operation, long timeoutNanos, ResultHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.handler = handler;
    this.operation = operation;
    encodedBytes = countEncodedBytes(operation);
  }

  private static int countEncodedBytes(Operation operation) {
    return HEADER_BYTES + operation.getPayloadBytes() + operation.countNameBytes();
  }

  public final Operation getOperation() {
    return operation;
  }

  /** The request must have no sequence number. */
  public final void setOperation(Operation replacement) {
    operation = replacement;
    encodedBytes = countEncodedBytes(replacement);
  }

  public final int getEncodedBytes() {
    return encodedBytes;
  }

  /** Returns the sequence number of the last submission, or 0 before it is sent. */
  public final long getSequence() {
    return sequence;
  }

  public final boolean isAbandoned() {
    return isAbandoned;
  }

  final void markAbandoned() {
    isAbandoned = true;
  }

  protected final boolean isOutcomeUnknown() {
    return resolution != null;
  }

  /** Lets an answered request be submitted again. */
  protected final void clearAbandonment() {
    isAbandoned = false;
  }

  /** Returns whether a session has sent the request, and is attached to a leader. */
  protected final boolean isAwaitingAnswer() {
    return sender != null && sender.isAttached();
  }

  public final boolean isHandlerPending() {
    return handler != null;
  }

  /** Returns whether the request has neither ended nor may have reached the shard. */
  public final boolean isUnsent() {
    return sender == null && handler != null && !hasFinalResult();
  }

  /** Returns whether the request has an answer that its handler has yet to get. */
  protected boolean hasFinalResult() {
    return false;
  }

  public final void setHolder(Holder queue) {
    holder = queue;
  }

  public final void setRemovalListener(RemovalListener listener) {
    removalListener = listener;
  }

  protected @Nullable Bundle getBundle() {
    return null;
  }

  /** Returns whether this must leave the last part of the window to other requests. */
  protected boolean yieldsWindow() {
    return false;
  }

  protected void handleNumbered(ClientSession session, long number) {
    sender = session;
    sequence = number;
    holder = null;
  }

  protected ClientMessage createMessage(int shard, long sessionId, long releaseBelow) {
    return new ClientMessage.Request(shard, sessionId, sequence, releaseBelow, 0, operation);
  }

  /** The session has received {@code result}, and no longer holds this request. */
  final void handleAnswer(Result result) {
    RemovalListener listener = leaveSession();
    handleResult(result);
    if (listener != null) {
      listener.handleRemoval(result);
    }
  }

  /** The session no longer holds this request, which has no answer. */
  public final void handleRemoval() {
    RemovalListener listener = leaveSession();
    if (listener != null) {
      listener.handleRemoval(null);
    }
  }

  private @Nullable RemovalListener leaveSession() {
    RemovalListener listener = removalListener;
    removalListener = null;
    holder = null;
    sender = null;
    return listener;
  }

  /** A subclass may submit the request again instead of completing it. */
  protected void handleResult(Result result) {
    complete(result);
  }

  /** Passes {@code result} to the handler or, if that was told "unknown", to the resolution. */
  public final void complete(Result result) {
    ResultHandler pendingHandler = handler;
    if (resolution != null) {
      resolution.complete(
          result instanceof Result.ShardUnreachable ? new Result.NotApplied() : result);
    } else if (result instanceof Result.ShardUnreachable unreachable) {
      fail(RequestFailure.createUnreachable(unreachable.shard()));
    } else if (result instanceof Result.NotApplied) {
      fail(RequestFailure.createUnavailable(describeAbandonment()));
    } else if (pendingHandler != null) {
      handler = null;
      commands.complete(this, () -> pendingHandler.handleResult(result));
      handleCompletion();
    }
  }

  /** See {@link ResultHandler#handleRecordedValues}. */
  protected final void reportRecordedValues(RecordedValues values) {
    if (handler != null) {
      handler.handleRecordedValues(values);
    }
  }

  /** Runs after the handler has been called. */
  protected void handleCompletion() {}

  protected String describeAbandonment() {
    return isAbandoned && timeoutNanos != ClientScheduler.NEVER
        ? describeTimeout()
        : "the request was cancelled, or the client was closed";
  }

  @Override
  public final void cancel() {
    commands.addAction(this::cancelOnLoop);
  }

  public final void cancelOnLoop() {
    if (isUnsent()) {
      failUnsent(RequestFailure.createUnavailable("the request was cancelled"));
    } else if (handler != null && sender != null) {
      sender.abandon(this);
    }
  }

  /** Fails this unsent request, and removes it from the queue in which it waits. */
  public final void failUnsent(RequestFailure failure) {
    fail(failure);
    leaveHolder();
  }

  /** Removes this unsent request from the queue in which it waits. */
  public final void leaveHolder() {
    Holder queue = holder;
    holder = null;
    if (queue != null) {
      queue.removeRequest(this);
    }
  }

  @Override
  public final void fail(RequestFailure failure) {
    ResultHandler pendingHandler = handler;
    if (pendingHandler != null) {
      handler = null;
      commands.complete(this, () -> pendingHandler.handleFailure(failure));
      handleCompletion();
    }
  }

  /** Tells the handler that the outcome is unknown; {@link #complete} may still resolve it. */
  final void failAsUnknown(String message) {
    if (handler != null) {
      resolution = new CompletableFuture<>();
      fail(new RequestFailure(RequestFailure.Kind.OUTCOME_UNKNOWN, message, resolution));
    }
  }

  /** Reports that the outcome will never be known. */
  public final void failAsUnresolvable(String message) {
    failAsUnknown(message);
    if (resolution != null) {
      resolution.completeExceptionally(new IllegalStateException(message));
    }
  }
}
