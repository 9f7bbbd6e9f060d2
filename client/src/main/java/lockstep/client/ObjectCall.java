package lockstep.client;

import clojure.lang.Util;
import java.util.List;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.PendingResult;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.function.CapturedCall;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.Procedure;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * One write to an atom or a ref outside a transaction. It is encoded and sent again if a server
 * requests a class. One thread at a time uses it.
 */
final class ObjectCall implements ResultHandler {
  final PendingResult<@Nullable Object> pending;

  private final LockstepClient client;
  private final ClientRuntime runtime;
  private final Procedure procedure;
  private final ReferenceHandle<?> target;
  private final @Nullable Object[] arguments;
  private final boolean isBlocking;
  private final boolean failsFast;
  private final Object bindingFrame;
  private CapturedCall captured;
  private @Nullable CallSequence sequence;
  private long sequenceIndex;

  /** The bytes charged to the budget while it is held before its first submission, or 0. */
  private long reservedBytes;

  /** What the runs of earlier submissions have recorded. */
  private @Nullable RecordedValues recordedValues;

  /** An unknown outcome can be resolved repeatedly, but its outputs are emitted once. */
  private boolean isResultDecoded;

  /** Encodes the call, or throws {@link LockstepException}. */
  ObjectCall(
      LockstepClient client,
      Procedure procedure,
      ReferenceHandle<?> target,
      @Nullable Object[] arguments,
      boolean isBlocking,
      boolean failsFast) {
    this.client = client;
    this.runtime = client.getRuntime();
    this.procedure = procedure;
    this.target = target;
    this.arguments = arguments;
    this.isBlocking = isBlocking;
    this.failsFast = failsFast;
    this.bindingFrame = Calls.captureBindingFrame(isBlocking);
    this.pending = runtime.createPendingResult();
    this.captured = encode();
  }

  private CapturedCall encode() {
    CapturedCall call = Calls.encode(procedure, target, arguments, isBlocking);
    Calls.requireOneCluster(client, call);
    return call;
  }

  void joinSequence(CallSequence joined, long index) {
    sequence = joined;
    sequenceIndex = index;
  }

  void send() {
    // Further handles in the call are more likely to be stored than used.
    Operation operation =
        new Operation.Transact(
                captured.call(),
                List.of(target.getObjectName()),
                List.of(),
                List.of(),
                sequence != null)
            .withRecordedValues(recordedValues);
    runtime.submitInterruptibly(operation, captured.bundle(), pending, this);
  }

  private ClientMemoryBudget.Share getMemoryShare() {
    return runtime.getCore().getBudget().requests.forHolder(target.getObjectName());
  }

  /** Charges this unsent call to the budget, or fails it and returns false. */
  boolean tryReserveMemory() {
    ClientMemoryBudget.Share share = getMemoryShare();
    RequestFailure refusal = share.findRefusal();
    if (refusal != null) {
      completeWithFailure(refusal);
      return false;
    }
    reservedBytes = (long) ClientMemoryBudget.OVERHEAD_BYTES + captured.call().payload().length;
    share.addUsage(reservedBytes);
    return true;
  }

  /** Sends this held call, or fails it if a later call of its sequence has taken effect. */
  void resume(boolean isOvertaken) {
    try {
      if (reservedBytes > 0) {
        getMemoryShare().addUsage(-reservedBytes);
        reservedBytes = 0;
      } else if (isOvertaken) {
        throw new LockstepException(
            ErrorType.FUNCTION_REJECTED,
            Calls.describe(target)
                + " had no effect: the server needed the class of a stored value for it, and a"
                + " later call of this thread has taken effect meanwhile; repeat it, which now"
                + " includes the class");
      }
      captured = Calls.addRequestedClasses(captured, target, bindingFrame, isBlocking);
      Calls.requireOneCluster(client, captured);
    } catch (Throwable e) {
      finishInSequence(/* mayHaveEffect= */ false);
      pending.complete(
          () -> {
            throw Util.sneakyThrow(e);
          });
      return;
    }
    send();
  }

  @Override
  public boolean failsFast() {
    return failsFast;
  }

  @Override
  public void handleRecordedValues(RecordedValues values) {
    recordedValues = values;
  }

  @Override
  public void handleResult(Result result) {
    if (sequence == null || !(result instanceof Result.Failed)) {
      acceptResult(result);
      return;
    }
    // A call that already includes the requested class must find that this one was refused.
    sequence.runExclusively(() -> acceptResult(result));
  }

  private void acceptResult(Result result) {
    boolean hasFailed = result instanceof Result.Failed;
    if (!hasFailed || !Calls.ENCODER.acceptClassRequest(captured.requestedClasses(), result)) {
      finishInSequence(/* mayHaveEffect= */ !hasFailed);
      pending.complete(
          () -> decodeResult(runtime.requireSuccess(result)), result.countPayloadBytes());
    } else if (sequence != null) {
      sequence.holdRefusedCall(sequenceIndex, this);
    } else {
      pending.complete(this::repeatInCaller);
    }
  }

  /** Only the blocked caller can encode the bindings that the call may set. */
  private @Nullable Object repeatInCaller() {
    ObjectCall repeated =
        new ObjectCall(client, procedure, target, arguments, isBlocking, failsFast);
    repeated.recordedValues = recordedValues;
    repeated.send();
    return repeated.pending.await();
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    finishInSequence(/* mayHaveEffect= */ failure.resolution() != null);
    // A run that asks for a class is not repeated once its caller has stopped waiting.
    completeWithFailure(
        failure.mapResolution(
            resolution ->
                resolution.thenApply(
                    result ->
                        Calls.ENCODER.acceptClassRequest(captured.requestedClasses(), result)
                            ? new Result.NotApplied()
                            : result)));
  }

  private void completeWithFailure(RequestFailure failure) {
    pending.complete(
        () -> {
          throw runtime.createException(failure, Calls.describe(target), this::decodeResult);
        });
  }

  private void finishInSequence(boolean mayHaveEffect) {
    if (sequence != null) {
      sequence.finishCall(sequenceIndex, mayHaveEffect);
    }
  }

  private @Nullable Object decodeResult(Result result) {
    Object outputBindingFrame = isResultDecoded ? null : bindingFrame;
    isResultDecoded = true;
    Object returned =
        Calls.decodeResult(runtime, captured.settableVars(), outputBindingFrame, result);
    return switch (procedure) {
      case RESET, RESET_METADATA -> arguments[0];
      default -> returned;
    };
  }
}
