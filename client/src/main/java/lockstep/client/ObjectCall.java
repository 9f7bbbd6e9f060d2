package lockstep.client;

import clojure.lang.Util;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.PendingResult;
import lockstep.client.session.CallRepeater;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.function.CapturedCall;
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
final class ObjectCall implements ResultHandler, CallRepeater {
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

  /** Why {@link #encodeCall} has failed. */
  private @Nullable Throwable encodingError;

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

  void send() {
    // Further handles in the call are more likely to be stored than used.
    Operation operation =
        new Operation.Transact(
                captured.call(),
                List.of(target.getObjectName()),
                List.of(),
                List.of(),
                /* isOrdered= */ !isBlocking)
            .withRecordedValues(recordedValues);
    runtime.submitInterruptibly(operation, captured.bundle(), pending, this);
  }

  /** No call of its thread can follow a blocking one, which {@link #repeatInCaller} repeats. */
  @Override
  public @Nullable CallRepeater getRepeater() {
    return isBlocking ? null : this;
  }

  @Override
  public boolean acceptClassRequest(Result result) {
    return Calls.ENCODER.acceptClassRequest(captured.requestedClasses(), result);
  }

  @Override
  public CompletableFuture<@Nullable EncodedCall> encodeCall() {
    return CompletableFuture.supplyAsync(this::addRequestedClasses, runtime.getPortExecutor());
  }

  private @Nullable EncodedCall addRequestedClasses() {
    try {
      captured = Calls.addRequestedClasses(captured, target, bindingFrame, isBlocking);
      Calls.requireOneCluster(client, captured);
      return new EncodedCall(captured.call(), captured.bundle());
    } catch (Throwable e) {
      encodingError = e;
      return null;
    }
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
    Throwable error = encodingError;
    if (error != null) {
      pending.complete(
          () -> {
            throw Util.sneakyThrow(error);
          });
    } else if (isBlocking && acceptClassRequest(result)) {
      pending.complete(this::repeatInCaller);
    } else {
      pending.complete(
          () -> decodeResult(runtime.requireSuccess(result)), result.countPayloadBytes());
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
    // A run that asks for a class is not repeated once its caller has stopped waiting.
    completeWithFailure(
        failure.mapResolution(
            resolution ->
                resolution.thenApply(
                    result -> acceptClassRequest(result) ? new Result.NotApplied() : result)));
  }

  private void completeWithFailure(RequestFailure failure) {
    pending.complete(
        () -> {
          throw runtime.createException(failure, Calls.describe(target), this::decodeResult);
        });
  }

  private @Nullable Object decodeResult(Result result) {
    Object outputBindingFrame = isResultDecoded ? null : bindingFrame;
    isResultDecoded = true;
    Object returned =
        Calls.decodeResult(runtime, captured.settableVars(), outputBindingFrame, result);
    return switch (procedure) {
      case RESET, RESET_METADATA -> arguments[0];
      case CREATE -> arguments.length > 4 ? target : returned;
      default -> returned;
    };
  }
}
