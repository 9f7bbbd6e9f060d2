package lockstep.client;

import clojure.lang.Counted;
import clojure.lang.Keyword;
import clojure.lang.LockingTransaction;
import clojure.lang.Var;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.HeldDeliveries;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.function.CapturedCall;
import lockstep.function.ClassRequests;
import lockstep.handle.Prediction;
import lockstep.handle.Procedure;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.Call;
import lockstep.protocol.CallResult;
import lockstep.protocol.CallSeeds;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * One transaction on the client: predicts its keys, and claims the deliveries that it may
 * acknowledge until it ends. One thread at a time uses it.
 *
 * <p>A delivery is found from an {@code ack!} that the macro saw, else from a captured object that
 * is a delivered value. If the body acknowledges any other value, the run has no effect and reports
 * the value, and the transaction is submitted again with that value's delivery.
 */
final class TransactionRequest implements ResultHandler {
  /** Beyond this many, a key is discovered on the server if the body does use it. */
  private static final int MAX_PREDICTED_KEYS = 64;

  private static final int MAX_SEARCHED_BATCH_SIZE = 256;
  private static final int MAX_SUBMISSIONS = 8;

  /**
   * What all submissions of a transaction share, so that they run alike.
   *
   * @param bindingFrame the dynamic bindings of the caller
   * @param clockSamples what the server's clock showed to the earlier submissions, or null
   */
  private record Body(
      Object function,
      boolean isBlocking,
      UUID seed,
      Object bindingFrame,
      @Nullable Object clockSamples) {
    Body withClockSamples(@Nullable Object samples) {
      return new Body(function, isBlocking, seed, bindingFrame, samples);
    }

    CapturedCall encode(List<Delivery<?>> deliveries) {
      @Nullable Object[] arguments = new Object[Procedure.FIRST_DELIVERY_INDEX + deliveries.size()];
      arguments[0] = function;
      arguments[1] = seed;
      for (int index = 0; index < deliveries.size(); index++) {
        arguments[Procedure.FIRST_DELIVERY_INDEX + index] = deliveries.get(index).getValue();
      }
      return Calls.callWithBindings(
          bindingFrame, () -> Calls.encode(Procedure.DOSYNC, null, arguments, isBlocking));
    }
  }

  private final LockstepClient client;
  private final ClientRuntime runtime;
  private final HeldDeliveries heldDeliveries;
  private final Body body;
  private final Prediction prediction;
  private final List<Delivery<?>> deliveries;
  private final PendingResult<@Nullable Object> pending;
  private final int submissionNumber;

  /** The call of the first submission, if known. */
  private @Nullable CapturedCall captured;

  private ClassRequests.@Nullable Inclusion includedClasses;

  /** How many of the deliveries {@link #captured} holds. */
  private int capturedDeliveryCount;

  /** An unknown outcome can be resolved repeatedly, but its outputs are emitted once. */
  private boolean isResultDecoded;

  private TransactionRequest(
      LockstepClient client,
      Body body,
      Prediction prediction,
      List<Delivery<?>> deliveries,
      int submissionNumber) {
    this.client = client;
    this.runtime = client.getRuntime();
    this.heldDeliveries = client.getChannels().getHeldDeliveries();
    this.body = body;
    this.prediction = prediction;
    this.deliveries = deliveries;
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
        new Body(function, isBlocking, CallSeeds.createSeed(), Var.getThreadBindingFrame(), null);
    List<?> acknowledgements = prediction.acknowledgements();
    LockstepClient client =
        givenClient != null ? givenClient : findClient(acknowledgements, RemoteChannel.class);
    if (client != null && !acknowledgements.isEmpty()) {
      TransactionRequest request =
          new TransactionRequest(client, body, prediction, new ArrayList<>(1), 1);
      request.claimAcknowledgedValues(acknowledgements, /* isPrediction= */ true);
      return request;
    }
    CapturedCall captured = body.encode(List.of());
    client = client != null ? client : selectClient(captured);
    if (client == null) {
      return null;
    }
    TransactionRequest request =
        new TransactionRequest(client, body, prediction, new ArrayList<>(), 1);
    request.claimCapturedValues(captured);
    request.captured = request.deliveries.isEmpty() ? captured : null;
    return request;
  }

  /** Prefers the client of a channel, since only that client holds its deliveries. */
  private static @Nullable LockstepClient selectClient(CapturedCall captured) {
    LockstepClient client = findClient(captured.handles(), RemoteChannel.class);
    if (client == null) {
      client = findClient(captured.handles(), Handle.class);
    }
    if (client == null) {
      client = findClient(captured.unlistedHandles(), Handle.class);
    }
    return client != null ? client : Calls.findClient(captured.store());
  }

  private static @Nullable LockstepClient findClient(List<?> values, Class<?> handleType) {
    for (int index = 0; index < values.size(); index++) {
      if (handleType.isInstance(values.get(index))) {
        return Calls.findClient(values.get(index));
      }
    }
    return null;
  }

  /** Claims a delivery for each channel and value in {@code pairs}; returns whether all exist. */
  private boolean claimAcknowledgedValues(List<?> pairs, boolean isPrediction) {
    boolean isComplete = true;
    for (int index = 0; index + 1 < pairs.size(); index += 2) {
      Object value = pairs.get(index + 1);
      if (pairs.get(index) instanceof RemoteChannel<?> channel && value != null) {
        // Branches of a body may each acknowledge the same value.
        if (!isPrediction || !isClaimed(channel.getName(), value)) {
          isComplete &= addDelivery(heldDeliveries.claim(channel.getName(), value));
        }
      } else {
        isComplete = false;
      }
    }
    return isComplete;
  }

  /** Claims a delivery or a placeholder for each channel and value whose holding is checked. */
  private void claimCheckedValues(List<?> pairs) {
    Set<List<?>> claimedPairs = new HashSet<>();
    deliveries.forEach(
        claimed -> claimedPairs.add(List.of(claimed.getChannel(), claimed.getValue())));
    for (int index = 0; index + 1 < pairs.size(); index += 2) {
      if (pairs.get(index) instanceof RemoteChannel<?> channel
          && claimedPairs.add(List.of(channel, pairs.get(index + 1)))) {
        addDelivery(heldDeliveries.claimOrCreatePlaceholder(channel, pairs.get(index + 1)));
      }
    }
  }

  /** Claims the unmatched values of a run's report; returns whether another run can differ. */
  private boolean claimReportedValues(List<?> acknowledgements, List<?> checks) {
    boolean isComplete = claimAcknowledgedValues(acknowledgements, /* isPrediction= */ false);
    claimCheckedValues(checks);
    return isComplete || !checks.isEmpty();
  }

  /** Claims the deliveries whose values the body captures, directly or in a short list. */
  private void claimCapturedValues(CapturedCall call) {
    for (Handle handle : call.handles()) {
      if (!(handle instanceof RemoteChannel) || !heldDeliveries.holdsAny(handle.getName())) {
        continue;
      }
      for (Object value : call.capturedValues()) {
        if (!claimIdenticalValue(handle.getName(), value)
            && value instanceof List<?> batch
            && batch.size() <= MAX_SEARCHED_BATCH_SIZE) {
          batch.forEach(element -> claimIdenticalValue(handle.getName(), element));
        }
      }
    }
  }

  private boolean claimIdenticalValue(ObjectName channel, @Nullable Object value) {
    // These are shared instances, so capturing one says nothing about who took it.
    if (value == null
        || value instanceof Number
        || value instanceof Keyword
        || value instanceof Boolean
        || value instanceof Character
        || (value instanceof Counted counted && counted.count() == 0)) {
      return false;
    }
    return isClaimed(channel, value) || addDelivery(heldDeliveries.claimIdentical(channel, value));
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isClaimed(ObjectName channel, Object value) {
    for (Delivery<?> delivery : deliveries) {
      if (delivery.getValue() == value && delivery.getId().channel().equals(channel)) {
        return true;
      }
    }
    return false;
  }

  private boolean addDelivery(@Nullable Delivery<?> delivery) {
    if (delivery != null && deliveries.contains(delivery)) {
      heldDeliveries.unclaim(delivery);
      return false;
    }
    return delivery != null && deliveries.add(delivery);
  }

  PendingResult<@Nullable Object> submit() {
    try {
      LocalTransaction.checkClusterAccess(client);
      if (LockingTransaction.isRunning()) {
        throw new IllegalStateException(
            "ls/dosync cannot run inside clojure.core/dosync, whose retries would repeat it;"
                + " use ls/dosync alone");
      }
      if (captured == null) {
        captured = body.encode(deliveries);
        capturedDeliveryCount = deliveries.size();
      }
      CapturedCall call = captured;
      Calls.requireOneCluster(client, call);
      includedClasses = call.requestedClasses();
      runtime.submitInterruptibly(createOperation(call), call.bundle(), pending, this);
    } catch (Throwable e) {
      releaseDeliveries(List.of());
      throw e;
    }
    return pending;
  }

  private Operation createOperation(CapturedCall call) {
    List<ObjectName> keys = new ArrayList<>();
    addNames(prediction.keys(), ReferenceHandle.class, keys);
    addNames(call.handles(), ReferenceHandle.class, keys);
    List<ObjectName> putChannels = new ArrayList<>();
    addNames(prediction.putChannels(), RemoteChannel.class, putChannels);
    List<DeliveryId> deliveryIds = new ArrayList<>(deliveries.size());
    for (Delivery<?> delivery : deliveries) {
      deliveryIds.add(delivery.getId());
    }
    Call submitted = body.clockSamples() == null ? call.call() : encodeResubmission(call.call());
    return new Operation.Transact(submitted, keys, deliveryIds, putChannels);
  }

  /** Embeds {@code firstCall}, whose seed, bindings and captured values must stay the same. */
  private Call encodeResubmission(Call firstCall) {
    List<byte[]> values = new ArrayList<>();
    for (Delivery<?> delivery : deliveries.subList(capturedDeliveryCount, deliveries.size())) {
      values.add(runtime.encodeValue(delivery.getValue(), () -> Calls.describe(null)));
    }
    @Nullable Object[] arguments = {firstCall.payload(), body.clockSamples(), values};
    CapturedCall wrapper =
        Calls.encode(Procedure.RESUBMIT, null, arguments, /* isBlocking= */ false);
    return new Call(firstCall.bundleId(), wrapper.call().payload());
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
  public boolean failsFast() {
    return client.shouldFailFast(
        HeldDeliveries.includesHandledValue(deliveries)
            || (body.isBlocking() && HeldDeliveries.isHandlingUnsettledValue()));
  }

  @Override
  public void handleResult(Result result) {
    pending.complete(() -> finish(result));
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    pending.complete(
        () -> {
          // The application may repeat the transaction: only one run can acknowledge a delivery.
          releaseDeliveries(List.of());
          throw runtime.createException(failure, Calls.describe(null), this::decodeResolvedResult);
        });
  }

  private @Nullable Object finish(Result result) {
    List<Integer> reportedIndexes = List.of();
    boolean isResubmitted = false;
    try {
      TransactionRequest resubmission = createResubmission(result);
      if (resubmission != null) {
        isResubmitted = true;
        return resubmission.submit().await();
      }
      reportedIndexes = listEndedDeliveries(runtime.requireSuccess(result));
      return decodeReturnedValue(result);
    } finally {
      if (!isResubmitted) {
        releaseDeliveries(reportedIndexes);
      }
    }
  }

  /**
   * Returns null unless {@code result} requests a class, or lists unmatched values that can all be
   * claimed.
   */
  private @Nullable TransactionRequest createResubmission(Result result) {
    if (Calls.ENCODER.acceptClassRequest(Objects.requireNonNull(includedClasses), result)) {
      return new TransactionRequest(client, body, prediction, deliveries, submissionNumber);
    }
    if (result instanceof Result.Failed failure
        && failure.kind() == FailureKind.DELIVERY_REVOKED
        && failure.exception() != null
        && submissionNumber < MAX_SUBMISSIONS
        && runtime.decodeValue(failure.exception()) instanceof List<?> report
        && claimReportedValues((List<?>) report.get(0), (List<?>) report.get(2))) {
      Body nextBody = body.withClockSamples(report.get(1));
      TransactionRequest next =
          new TransactionRequest(client, nextBody, prediction, deliveries, submissionNumber + 1);
      next.captured = captured;
      next.capturedDeliveryCount = capturedDeliveryCount;
      return next;
    }
    return null;
  }

  private @Nullable Object decodeReturnedValue(Result result) {
    Object outputBindingFrame = isResultDecoded ? null : body.bindingFrame();
    isResultDecoded = true;
    return Calls.decodeResult(
        runtime, Objects.requireNonNull(captured).settableVars(), outputBindingFrame, result);
  }

  private @Nullable Object decodeResolvedResult(Result result) {
    listEndedDeliveries(result).forEach(this::endDelivery);
    return decodeReturnedValue(result);
  }

  private List<Integer> listEndedDeliveries(Result result) {
    if (deliveries.isEmpty()) {
      return List.of();
    }
    List<Integer> indexes = CallResult.decode(((Result.Returned) result).value()).endedDeliveries();
    if (indexes == null) {
      indexes = new ArrayList<>(deliveries.size());
      for (int index = 0; index < deliveries.size(); index++) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /**
   * Takes the index of an acknowledged delivery or the complement for a revoked one; returns the
   * index.
   */
  private int endDelivery(int reportedIndex) {
    if (reportedIndex < 0) {
      heldDeliveries.markRevoked(deliveries.get(~reportedIndex));
      return ~reportedIndex;
    }
    heldDeliveries.markAcknowledged(deliveries.get(reportedIndex));
    return reportedIndex;
  }

  private void releaseDeliveries(List<Integer> reportedIndexes) {
    boolean[] hasEnded = new boolean[deliveries.size()];
    for (int index : reportedIndexes) {
      hasEnded[endDelivery(index)] = true;
    }
    for (int index = 0; index < hasEnded.length; index++) {
      if (!hasEnded[index]) {
        heldDeliveries.unclaim(deliveries.get(index));
      }
    }
  }
}
