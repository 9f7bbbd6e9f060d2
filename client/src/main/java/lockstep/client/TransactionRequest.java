package lockstep.client;

import clojure.lang.LockingTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import lockstep.client.channel.HandlerContext;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.function.CapturedCall;
import lockstep.handle.LockstepException;
import lockstep.handle.Prediction;
import lockstep.handle.Procedure;
import lockstep.handle.PutOptions;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.CallSeeds;
import lockstep.protocol.ObjectName;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * One submission of a transaction. It predicts the keys, and submits the transaction again if a run
 * asks for a class. One thread at a time uses it.
 */
final class TransactionRequest implements ResultHandler {
  /** Beyond this many, a key is discovered on the server if the body does use it. */
  private static final int MAX_PREDICTED_KEYS = 64;

  /**
   * What all submissions of a transaction share, so that they run alike.
   *
   * @param bindingFrame the dynamic bindings of the caller
   * @param handler the consumer handler that runs on the caller's thread, or null
   */
  private record Body(boolean isBlocking, Object bindingFrame, @Nullable HandlerContext handler) {}

  private final LockstepClient client;
  private final ClientRuntime runtime;
  private final Body body;
  private final Prediction prediction;
  private final List<ObjectName> keys = new ArrayList<>();
  private final TransactionDeliveries deliveries;
  private final CapturedCall captured;
  private final PendingResult<@Nullable Object> pending;

  /** What the runs of earlier submissions have recorded. */
  private @Nullable RecordedValues recordedValues;

  /** An unknown outcome can be resolved repeatedly, but its outputs are emitted once. */
  private boolean isResultDecoded;

  private TransactionRequest(
      LockstepClient client, Body body, Prediction prediction, CapturedCall captured) {
    this.client = client;
    this.runtime = client.getRuntime();
    this.body = body;
    this.prediction = prediction;

    this.captured = captured;
    this.pending = runtime.createPendingResult();
    addNames(prediction.keys(), ReferenceHandle.class, keys);
    addNames(captured.handles(), ReferenceHandle.class, keys);
    deliveries =
        new TransactionDeliveries(captured, body.handler(), client.getClusterId(), keys.size());
  }

  /** Returns null if there is no {@code givenClient} and {@code function} reaches no client. */
  static @Nullable TransactionRequest create(
      @Nullable LockstepClient givenClient,
      Object function,
      Prediction prediction,
      boolean isBlocking) {
    @Nullable Object[] arguments = {function, CallSeeds.createSeed(), true};
    Body body =
        new Body(isBlocking, Calls.captureBindingFrame(isBlocking), HandlerContext.findCurrent());
    CapturedCall captured = Calls.encode(Procedure.DOSYNC, null, arguments, isBlocking);
    LockstepClient client = givenClient != null ? givenClient : Calls.selectClient(captured);
    return client == null ? null : new TransactionRequest(client, body, prediction, captured);
  }

  PendingResult<@Nullable Object> submit() {
    try {
      LocalTransaction.checkClusterAccess(client);
      if (LockingTransaction.isRunning()) {
        throw new IllegalStateException(
            "ls/dosync cannot run inside clojure.core/dosync, whose retries would repeat it;"
                + " use ls/dosync alone");
      }
      Calls.requireOneCluster(client, captured);
      runtime.submitInterruptibly(
          deliveries.createOperation(keys, getPutChannels()).withRecordedValues(recordedValues),
          captured.bundle(),
          pending,
          this);
    } catch (Throwable e) {
      deliveries.unpinLeases(null);
      throw e;
    }
    return pending;
  }

  private static void addNames(
      List<?> values, Class<? extends Handle> handleType, List<ObjectName> names) {
    for (int index = 0; index < values.size() && names.size() < MAX_PREDICTED_KEYS; index++) {
      if (handleType.isInstance(values.get(index))) {
        ObjectName name = ((Handle) values.get(index)).getObjectName();
        if (!names.contains(name)) {
          names.add(name);
        }
      }
    }
  }

  @Override
  public boolean areKeysPredicted() {
    return true;
  }

  private List<ObjectName> getPutChannels() {
    List<ObjectName> putChannels = new ArrayList<>();
    List<?> puts = prediction.putChannels();
    for (int index = 0; index < puts.size() && putChannels.size() < MAX_PREDICTED_KEYS; index++) {
      ObjectName name = findPutName(puts.get(index));
      if (name != null && !putChannels.contains(name)) {
        putChannels.add(name);
      }
    }
    return putChannels;
  }

  private static @Nullable ObjectName findPutName(@Nullable Object predicted) {
    if (!(predicted instanceof Prediction.Put put)) {
      return predicted instanceof RemoteChannel<?> channel ? channel.getObjectName() : null;
    } else if (put.target() instanceof RemoteTopic<?> topic && put.key() != null) {
      try {
        return topic.createKeyName(PutOptions.DEFAULTS.withKey(put.key()));
      } catch (IllegalArgumentException | LockstepException invalidKey) {
        return null; // The body throws the same exception if it gets this far.
      }
    }
    return put.isCertain() ? findPutName(put.target()) : null;
  }

  @Override
  public boolean failsFast() {
    return client.shouldFailFast(
        deliveries.includesHandledValue()
            || (body.isBlocking() && HandlerContext.isHandlingHeldValue()));
  }

  @Override
  public void handleRecordedValues(RecordedValues values) {
    recordedValues = values;
  }

  @Override
  public void handleResult(Result result) {
    pending.complete(() -> finish(result));
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    if (failure.resolution() == null) {
      deliveries.unpinLeases(null);
    }
    RequestFailure reported =
        failure.mapResolution(
            resolution ->
                resolution.handleAsync(this::finishResolution, runtime.getPortExecutor()));
    pending.complete(
        () -> {
          throw runtime.createException(reported, Calls.describe(null), this::decodeReturnedValue);
        });
  }

  /** A run that asks for a class gets no further submission once its caller has stopped waiting. */
  private Result finishResolution(@Nullable Result result, @Nullable Throwable error) {
    deliveries.unpinLeases(result);
    if (result == null) {
      throw new CompletionException(error);
    }
    return Calls.ENCODER.acceptClassRequest(captured.requestedClasses(), result)
        ? new Result.NotApplied()
        : result;
  }

  private @Nullable Object finish(Result result) {
    TransactionRequest resubmission = null;
    try {
      if (Calls.ENCODER.acceptClassRequest(captured.requestedClasses(), result)) {
        CapturedCall extended =
            Calls.addRequestedClasses(captured, null, body.bindingFrame(), body.isBlocking());
        resubmission = new TransactionRequest(client, body, prediction, extended);
        resubmission.recordedValues = recordedValues;
      }
    } finally {
      // The resubmission has its own pins by now, so no consumer decides between the two.
      deliveries.unpinLeases(result);
    }
    return resubmission != null
        ? resubmission.submit().await()
        : decodeReturnedValue(runtime.requireSuccess(result));
  }

  private @Nullable Object decodeReturnedValue(Result result) {
    Object outputBindingFrame = isResultDecoded ? null : body.bindingFrame();
    isResultDecoded = true;
    return Calls.decodeResult(runtime, captured.settableVars(), outputBindingFrame, result);
  }
}
