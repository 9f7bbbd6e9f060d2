package lockstep.client;

import clojure.lang.LockingTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import lockstep.client.channel.HeldDeliveries;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.function.CapturedCall;
import lockstep.handle.Prediction;
import lockstep.handle.Procedure;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.Call;
import lockstep.protocol.CallResult;
import lockstep.protocol.CallSeeds;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * One submission of a transaction. It predicts the keys, and submits the transaction again if a run
 * asks for a class or for deliveries. One thread at a time uses it.
 */
final class TransactionRequest implements ResultHandler {
  /** Beyond this many, a key is discovered on the server if the body does use it. */
  private static final int MAX_PREDICTED_KEYS = 64;

  private static final int MAX_SUBMISSIONS = 16;

  /** From this submission on, a reported check also claims what later checks would report. */
  private static final int FIRST_LOOKAHEAD_SUBMISSION = 8;

  /**
   * What all submissions of a transaction share, so that they run alike.
   *
   * @param threadId that of the caller; a callback thread may make the later submissions
   * @param bindingFrame the dynamic bindings of the caller
   * @param clockSamples what the server's clock showed to the earlier submissions, or null
   */
  private record Body(
      Object function,
      boolean isBlocking,
      long threadId,
      UUID seed,
      Object bindingFrame,
      @Nullable Object clockSamples) {
    Body withClockSamples(@Nullable Object samples) {
      return new Body(function, isBlocking, threadId, seed, bindingFrame, samples);
    }

    CapturedCall encode(List<Object> deliveryValues) {
      @Nullable Object[] arguments =
          new Object[Procedure.FIRST_DELIVERY_INDEX + deliveryValues.size()];
      arguments[0] = function;
      arguments[1] = seed;
      for (int index = 0; index < deliveryValues.size(); index++) {
        arguments[Procedure.FIRST_DELIVERY_INDEX + index] = deliveryValues.get(index);
      }
      return Calls.encode(Procedure.DOSYNC, null, arguments, isBlocking);
    }
  }

  /**
   * Why a run had no effect, if its deliveries were the cause.
   *
   * @param acknowledgements those that matched no delivery
   * @param checks the calls of {@code held?} that matched none
   * @param revokedIndexes as in {@link CallResult#endedDeliveries}
   */
  private record DeliveryReport(
      List<?> acknowledgements, Object clockSamples, List<?> checks, List<Integer> revokedIndexes) {
    boolean hasUnmatchedValues() {
      return !acknowledgements.isEmpty() || !checks.isEmpty();
    }
  }

  private final LockstepClient client;
  private final ClientRuntime runtime;
  private final Body body;
  private final Prediction prediction;
  private final TransactionClaims claims;
  private final CapturedCall captured;
  private final PendingResult<@Nullable Object> pending;
  private final int submissionNumber;

  /** An unknown outcome can be resolved repeatedly, but its outputs are emitted once. */
  private boolean isResultDecoded;

  private TransactionRequest(
      LockstepClient client,
      Body body,
      Prediction prediction,
      TransactionClaims claims,
      CapturedCall captured,
      int submissionNumber) {
    this.client = client;
    this.runtime = client.getRuntime();
    this.body = body;
    this.prediction = prediction;
    this.claims = claims;
    this.captured = captured;
    this.pending = runtime.createPendingResult();
    this.submissionNumber = submissionNumber;
  }

  /** Returns null if there is no {@code givenClient} and {@code function} reaches no client. */
  static @Nullable TransactionRequest create(
      @Nullable LockstepClient givenClient,
      Object function,
      Prediction prediction,
      boolean isBlocking) {
    Body body =
        new Body(
            function,
            isBlocking,
            Thread.currentThread().getId(),
            CallSeeds.createSeed(),
            Calls.captureBindingFrame(isBlocking),
            null);
    List<?> acknowledgements = prediction.acknowledgements();
    LockstepClient client = givenClient != null ? givenClient : findChannelClient(acknowledgements);
    CapturedCall captured = null;
    if (client == null) {
      captured = body.encode(List.of());
      client = TransactionClients.selectClient(captured);
    }
    if (client == null) {
      return null;
    }
    TransactionClaims claims = new TransactionClaims(client.getChannels().getHeldDeliveries());
    try {
      if (captured == null) {
        claims.claimPredictedValues(acknowledgements);
        captured = body.encode(claims.predictedValues);
      }
      claims.claimCapturedValues(captured);
    } catch (Throwable e) {
      claims.releaseDeliveries(List.of());
      throw e;
    }
    return new TransactionRequest(client, body, prediction, claims, captured, 1);
  }

  private static @Nullable LockstepClient findChannelClient(List<?> values) {
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index) instanceof RemoteChannel<?> channel) {
        return Calls.findClient(channel);
      }
    }
    return null;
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
      runtime.submitInterruptibly(createOperation(captured), captured.bundle(), pending, this);
    } catch (Throwable e) {
      claims.releaseDeliveries(List.of());
      throw e;
    }
    return pending;
  }

  private Operation createOperation(CapturedCall call) {
    List<ObjectName> keys = new ArrayList<>();
    addNames(prediction.keys(), ReferenceHandle.class, keys);
    addNames(call.handles(), ReferenceHandle.class, keys);
    List<ObjectName> putChannels = getPutChannels();
    // A requeue must not wait for room before a run has reported its acknowledgement.
    putChannels.removeIf(claims::mayClaimLater);
    Call submitted = claims.furtherValues.isEmpty() ? call.call() : encodeResubmission(call.call());
    return new Operation.Transact(submitted, keys, claims.listDeliveryIds(), putChannels);
  }

  /** Embeds {@code firstCall}, whose seed, bindings and captured values must stay the same. */
  private Call encodeResubmission(Call firstCall) {
    @Nullable Object[] arguments = {firstCall.payload(), body.clockSamples(), claims.furtherValues};
    return new Call(
        firstCall.bundleId(),
        Calls.ENCODER.encodeData(Procedure.RESUBMIT.toCallValues(null, arguments)));
  }

  private static void addNames(
      List<?> values, Class<? extends Handle> handleType, List<ObjectName> names) {
    for (int index = 0; index < values.size() && names.size() < MAX_PREDICTED_KEYS; index++) {
      if (handleType.isInstance(values.get(index))) {
        ObjectName name = ((Handle) values.get(index)).getName();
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

  @Override
  public List<ObjectName> getPutChannels() {
    List<ObjectName> putChannels = new ArrayList<>();
    addNames(prediction.putChannels(), RemoteChannel.class, putChannels);
    return putChannels;
  }

  @Override
  public List<ObjectName> getCapturedChannels() {
    return captured.handles().stream()
        .filter(RemoteChannel.class::isInstance)
        .map(Handle::getName)
        .toList();
  }

  @Override
  public long getCallerThreadId() {
    return body.threadId();
  }

  @Override
  public boolean failsFast() {
    return client.shouldFailFast(
        claims.includesHandledValue()
            || (body.isBlocking() && HeldDeliveries.isHandlingUnsettledValue()));
  }

  @Override
  public void handleResult(Result result) {
    pending.complete(() -> finish(result));
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    if (failure.resolution() == null) {
      claims.releaseDeliveries(List.of());
    } else {
      // The application may repeat the transaction: only one run can acknowledge a delivery.
      claims.markOutcomeUnknown();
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

  /** A run that asks for another submission gets none once its caller has stopped waiting. */
  private Result finishResolution(@Nullable Result result, @Nullable Throwable error) {
    if (result == null) {
      claims.releaseDeliveries(List.of());
      throw new CompletionException(error);
    }
    DeliveryReport report = null;
    try {
      report = decodeReport(result);
    } finally {
      claims.releaseDeliveries(listEndedDeliveries(result, report));
    }
    return Calls.ENCODER.acceptClassRequest(captured.requestedClasses(), result)
            || (report != null && report.hasUnmatchedValues())
        ? new Result.NotApplied()
        : result;
  }

  private @Nullable Object finish(Result result) {
    DeliveryReport report = null;
    TransactionRequest resubmission = null;
    try {
      report = decodeReport(result);
      resubmission = createResubmission(result, report);
    } finally {
      if (resubmission == null) {
        claims.releaseDeliveries(listEndedDeliveries(result, report));
      }
    }
    return resubmission != null
        ? resubmission.submit().await()
        : decodeReturnedValue(runtime.requireSuccess(result));
  }

  private @Nullable DeliveryReport decodeReport(Result result) {
    if (result instanceof Result.Failed failure
        && failure.kind() == FailureKind.DELIVERY_REVOKED
        && failure.exception() != null
        && runtime.decodeValue(failure.exception()) instanceof List<?> parts) {
      return new DeliveryReport(
          (List<?>) parts.get(0),
          parts.get(1),
          (List<?>) parts.get(2),
          ((List<?>) parts.get(3)).stream().map(index -> ((Number) index).intValue()).toList());
    }
    return null;
  }

  /**
   * Returns null unless {@code result} requests a class, or {@code report} lists unmatched values
   * that can all be claimed.
   */
  private @Nullable TransactionRequest createResubmission(
      Result result, @Nullable DeliveryReport report) {
    if (Calls.ENCODER.acceptClassRequest(captured.requestedClasses(), result)) {
      CapturedCall extended =
          Calls.addRequestedClasses(captured, null, body.bindingFrame(), body.isBlocking());
      return new TransactionRequest(client, body, prediction, claims, extended, submissionNumber);
    }
    if (report != null
        && report.hasUnmatchedValues()
        && submissionNumber < MAX_SUBMISSIONS
        && (claims.replaceEndedDeliveries(report.revokedIndexes())
            || claims.claimReportedValues(
                captured,
                report.acknowledgements(),
                report.checks(),
                /* hasLookahead= */ submissionNumber >= FIRST_LOOKAHEAD_SUBMISSION,
                value -> runtime.encodeValue(value, () -> Calls.describe(null))))) {
      Body nextBody = body.withClockSamples(report.clockSamples());
      return new TransactionRequest(
          client, nextBody, prediction, claims, captured, submissionNumber + 1);
    }
    return null;
  }

  private @Nullable Object decodeReturnedValue(Result result) {
    Object outputBindingFrame = isResultDecoded ? null : body.bindingFrame();
    isResultDecoded = true;
    return Calls.decodeResult(runtime, captured.settableVars(), outputBindingFrame, result);
  }

  /** Returns {@link CallResult#endedDeliveries}. */
  private @Nullable List<Integer> listEndedDeliveries(
      Result result, @Nullable DeliveryReport report) {
    if (!claims.isEmpty() && result instanceof Result.Returned returned) {
      return CallResult.decode(returned.value()).endedDeliveries();
    }
    return report == null ? List.of() : report.revokedIndexes();
  }
}
