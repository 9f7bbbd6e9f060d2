package lockstep.sandbox.transaction;

import clojure.lang.AFunction;
import clojure.lang.ArraySeq;
import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.RT;
import clojure.lang.Tuple;
import clojure.lang.Util;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.function.DecodedCall;
import lockstep.handle.ChannelHandle;
import lockstep.handle.Handles;
import lockstep.handle.Procedure;
import lockstep.handle.ReferenceHandle;
import lockstep.handle.TransactionBody;
import lockstep.handle.Transactions;
import lockstep.handle.UpdateFunction;
import lockstep.protocol.CallResult;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.protocol.TransactionCall;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.RunEnvironment;
import lockstep.value.CodedValue;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;

/**
 * One run of a call. It implements each {@link Procedure} with Clojure's rules, whether the call
 * consists of that procedure or a shipped function reaches it through a handle.
 */
final class Transaction {
  private final TransactionInput input;
  private final CallRuntime runtime;
  private final WorkingSet workingSet;

  // Present from the start of a dosync.
  private @Nullable PutEffects putEffects;
  private @Nullable DeliveryEffects deliveryEffects;

  private @Nullable OutputBuffer outputs;
  private boolean isInDosync;
  private boolean isValidatingRefs;
  private boolean isEncodingWrites;

  Transaction(TransactionInput input, CallRuntime runtime) {
    this.input = input;
    this.runtime = runtime;
    this.workingSet = new WorkingSet(input, runtime);
  }

  /** Runs {@code call}. {@link #findOverridingOutcome} takes precedence. */
  Evaluation run(DecodedCall call, TransactionCall deliveryTable) throws Exception {
    @Nullable Object[] values = call.values();
    Procedure procedure = Procedure.fromCallValues(values);
    @Nullable Object[] arguments = Procedure.getArguments(values);
    Object result;
    if (procedure == Procedure.DOSYNC || procedure == Procedure.MOVE_DELIVERY) {
      putEffects = new PutEffects(input, runtime);
      deliveryEffects = new DeliveryEffects(input, runtime, deliveryTable, call);
      result =
          procedure == Procedure.DOSYNC
              ? runDosync(arguments)
              : moveDelivery(arguments, putEffects, deliveryEffects);
    } else if (values[Procedure.TARGET_INDEX] instanceof ReferenceHandle<?> target) {
      result = execute(procedure, target, arguments);
    } else {
      throw new IllegalArgumentException("the target of " + procedure + " is no atom or ref");
    }
    List<ObjectState> states = workingSet.getStates();
    for (int index = 0; index < states.size(); index++) {
      states.get(index).validateModifiedValue();
    }
    Evaluation outcome = findOverridingOutcome();
    if (outcome != null) {
      return outcome;
    }
    runtime.recordKeyCount(workingSet.getStates().size());
    // Encoding realizes lazy values, which may use further keys.
    Evaluation completed = encodeEffects(call, result, procedure.returnsOldValue());
    outcome = findOverridingOutcome();
    return outcome != null ? outcome : completed;
  }

  /** Returns the outcome that holds whatever the run returned or threw, if there is one. */
  @Nullable Evaluation findOverridingOutcome() {
    List<ObjectName> missingKeys = workingSet.getMissingKeys();
    List<ObjectName> channels = putEffects == null ? List.of() : putEffects.unreservedChannels;
    // A requeue needs no room, so one whose delivery has ended must not wait for room either.
    boolean isFailedRequeue = deliveryEffects != null && deliveryEffects.hasRevocationOn(channels);
    if (!missingKeys.isEmpty() || (!channels.isEmpty() && !isFailedRequeue)) {
      return new Evaluation.NeedsKeys(missingKeys, channels);
    }
    if (workingSet.missingBundle != null) {
      return new Evaluation.NeedsBundle(workingSet.missingBundle);
    }
    Result.Failed failure = deliveryEffects == null ? null : deliveryEffects.findFailure();
    return failure == null ? null : new Evaluation.Failed(failure);
  }

  private static boolean moveDelivery(
      @Nullable Object[] arguments, PutEffects puts, DeliveryEffects deliveries) {
    byte[] bytes = (byte[]) Objects.requireNonNull(arguments[2]);
    ChannelHandle target = (ChannelHandle) Objects.requireNonNull(arguments[1]);
    boolean isOpen = puts.putEncodedValue(target, target.getObjectName(), () -> bytes);
    if (isOpen) {
      deliveries.acknowledgeDelivery(
          (ChannelHandle) Objects.requireNonNull(arguments[0]), new TransactionCall.Mark.Listed(0));
    }
    return isOpen;
  }

  private @Nullable Object runDosync(@Nullable Object[] arguments) throws Exception {
    RunEnvironment.getCurrent().setClientSeed((UUID) arguments[1]);
    Objects.requireNonNull(putEffects).setSeed((UUID) arguments[1]);
    putEffects.allowsNilFieldsInKeys = arguments.length < 3;
    Object result;
    isInDosync = true;
    try {
      result = ClojureTransaction.run(() -> invokeBody(arguments[0]));
    } finally {
      isInDosync = false;
    }
    validateRefs();
    return result;
  }

  /** As in Clojure, the validators of refs run at the commit, inside the transaction. */
  private void validateRefs() throws Exception {
    List<ObjectState> states = workingSet.getStates();
    isValidatingRefs = true;
    for (int index = 0; index < states.size(); index++) {
      ObjectState state = states.get(index);
      if (state.needsValidation && state.hasValidator()) {
        ClojureTransaction.run(
            () -> {
              state.validate(state.getValue());
              return null;
            });
      }
    }
    isValidatingRefs = false;
  }

  boolean offerOutput(List<?> output) {
    if (outputs == null) {
      outputs = new OutputBuffer();
    }
    return outputs.offerOutput(output);
  }

  @Nullable Object runNestedDosync(Object body) {
    if (!isValidatingRefs) {
      requireDosync("ls/dosync");
    }
    return invokeBody(body);
  }

  PutEffects getPutEffects(ObjectName channel) {
    workingSet.checkForeignUse(channel, /* isChange= */ true);
    requireDosync("lsa/put!");
    return Objects.requireNonNull(putEffects);
  }

  DeliveryEffects getDeliveryEffects(ObjectName channel, String operation) {
    workingSet.checkForeignUse(channel, /* isChange= */ true);
    requireDosync(operation);
    return Objects.requireNonNull(deliveryEffects);
  }

  private void requireDosync(String operation) {
    if (!isInDosync) {
      throw Guard.refuse(
          operation
              + " was called by an update function, a validator or a lazy sequence outside a"
              + " transaction; call it in the body of ls/dosync, and force lazy sequences there.");
    }
  }

  @Nullable Object readValue(ReferenceHandle<?> target) {
    ObjectState state = findPresentState(target);
    StoredCodeAccess access = StoredCodeAccess.findCurrent(runtime);
    if (access == null) {
      return state == null ? workingSet.readSubstituteValue() : state.getValue();
    }
    return state == null ? access.read(workingSet::readSubstituteValue) : access.readValue(state);
  }

  @Nullable IPersistentMap readMetadata(ReferenceHandle<?> target) {
    ObjectState state = findPresentState(target);
    if (state == null) {
      return null;
    }
    StoredCodeAccess access = StoredCodeAccess.findCurrent(runtime);
    return access == null ? state.getMetadata() : (IPersistentMap) access.read(state::getMetadata);
  }

  /** Returns the state of {@code target}, or null if the run has missed its key. */
  @Nullable ObjectState findPresentState(ReferenceHandle<?> target) {
    ObjectState state = workingSet.findState(target.getObjectName());
    if (state != null && state.getKind() != target.getKind()) {
      throw Handles.createNotFoundException(target, state.getKind());
    }
    return state;
  }

  /** Runs a {@code procedure} that shipped code has called on a handle. */
  @Nullable Object executeNested(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object[] arguments) {
    StoredCodeAccess access = StoredCodeAccess.findCurrent(runtime);
    if (access == null) {
      return executeRecoverably(procedure, target, arguments);
    }
    @Nullable Object[] converted = access.convertArguments(procedure, arguments);
    return access.read(() -> executeRecoverably(procedure, target, converted));
  }

  /** The caller continues with the objects that it has passed, also after it catches a failure. */
  private @Nullable Object executeRecoverably(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object[] arguments) {
    if (target.getKind() != ObjectKind.ATOM) {
      return execute(procedure, target, arguments);
    }
    Object result;
    try {
      result = execute(procedure, target, arguments);
    } catch (Throwable thrown) {
      ObjectState state = workingSet.findUsedState(target.getObjectName());
      if (state != null) {
        state.restoreValidatedValue();
      }
      throw thrown;
    }
    ObjectState state = workingSet.findUsedState(target.getObjectName());
    if (state != null) {
      state.saveValidatedValue();
    }
    return result;
  }

  private @Nullable Object execute(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object[] arguments) {
    workingSet.checkForeignUse(
        target.getObjectName(), /* isChange= */ procedure != Procedure.ENSURE);
    if (procedure.requiresDosync() && !isInDosync && !isValidatingRefs) {
      throw Transactions.createNoTransactionException(target);
    }
    if (isValidatingRefs && target.getKind() == ObjectKind.REF && changesValue(procedure)) {
      throw new IllegalStateException(
          "a validator writes to " + target + "; write to it in the body of ls/dosync");
    }
    if (isEncodingWrites) {
      throw new IllegalStateException(
          "a lazy sequence that is being stored writes to " + target + "; force it with doall");
    }
    ObjectState state =
        procedure == Procedure.CREATE
            ? workingSet.findState(target.getObjectName())
            : findPresentState(target);
    if (state == null) {
      return guessResult(procedure);
    }
    switch (procedure) {
      case SWAP, SWAP_VALUES -> {
        return swap(state, arguments, procedure == Procedure.SWAP_VALUES);
      }
      case SWAP_VOID -> swap(state, arguments, /* returnsOldValue= */ false);
      case RESET -> setAtom(state, arguments[0]);
      case RESET_VALUES -> {
        Object oldValue = state.getValue();
        setAtom(state, arguments[0]);
        return Tuple.create(oldValue, arguments[0]);
      }
      case COMPARE_AND_SET -> {
        state.validate(arguments[1]);
        boolean isEqual = isExpectedValue(state.getValue(), arguments[0]);
        if (isEqual) {
          state.setValue(arguments[1]);
        }
        return isEqual;
      }
      case CREATE -> {
        return create(state, target, arguments);
      }
      case DELETE -> state.replaceObject(null, null);
      case SET_VALIDATOR -> installValidator(state, arguments[0]);
      case CALL_VALIDATOR -> {
        return state.callValidator(arguments[0]);
      }
      case ALTER_METADATA -> {
        state.setMetadata((IPersistentMap) invokeUpdate(state.getMetadata(), arguments));
        return state.getMetadata();
      }
      case RESET_METADATA -> state.setMetadata((IPersistentMap) arguments[0]);
      case SET_TTL -> state.setTtl(parseTtl(arguments[0]));
      case ALTER -> {
        return setRef(state, invokeUpdate(state.getValue(), arguments));
      }
      case COMMUTE -> {
        // Transactions on a ref run one at a time, so there is nothing to repeat at the commit.
        state.isCommuted = true;
        state.setValue(invokeUpdate(state.getValue(), arguments));
        state.needsValidation = true;
        return state.getValue();
      }
      case REF_SET -> setRef(state, arguments[0]);
      case ENSURE -> {}
      case DOSYNC, MOVE_DELIVERY ->
          throw new IllegalArgumentException(procedure + " has no target, but got " + target);
    }
    return null;
  }

  private static boolean changesValue(Procedure refProcedure) {
    return switch (refProcedure) {
      case ALTER, COMMUTE, REF_SET, CREATE, DELETE -> true;
      default -> false;
    };
  }

  /**
   * Compares by {@code =}. A copy of an array, a pattern or NaN is not {@code =} to its original,
   * so the encodings decide for those; a loop around compare-and-set! would otherwise never end.
   */
  private boolean isExpectedValue(@Nullable Object actual, @Nullable Object expected) {
    try {
      return Util.equiv(actual, expected)
          || runtime.getValueCodec().isDecodedCopy(actual, expected);
    } catch (UnencodableValueException e) {
      return false;
    }
  }

  /** Returns a plausible result for a missing object, one that ends loops that retry. */
  private @Nullable Object guessResult(Procedure procedure) {
    Object value = workingSet.getSubstituteValue();
    return switch (procedure) {
      case SWAP, ALTER, COMMUTE -> value;
      case SWAP_VALUES, RESET_VALUES -> Tuple.create(value, value);
      case COMPARE_AND_SET, CREATE, CALL_VALIDATOR -> true;
      default -> null;
    };
  }

  private static @Nullable Object swap(
      ObjectState state, @Nullable Object[] arguments, boolean returnsOldValue) {
    while (true) {
      Object oldValue = state.getValue();
      int writeCount = state.getWriteCount();
      Object newValue = invokeUpdate(oldValue, arguments);
      state.validate(newValue);
      // As in Clojure, a function that itself writes the atom runs again.
      if (state.getWriteCount() == writeCount || ObjectState.isSame(oldValue, state.getValue())) {
        state.setValue(newValue);
        return returnsOldValue ? Tuple.create(oldValue, newValue) : newValue;
      }
    }
  }

  private static void setAtom(ObjectState state, @Nullable Object newValue) {
    state.validate(newValue);
    state.setValue(newValue);
  }

  private static @Nullable Object setRef(ObjectState state, @Nullable Object newValue) {
    if (state.isCommuted) {
      throw new IllegalStateException("Can't set after commute");
    }
    state.setValue(newValue);
    state.needsValidation = true;
    return newValue;
  }

  private static boolean create(
      ObjectState state, ReferenceHandle<?> target, @Nullable Object[] arguments) {
    if (state.getKind() == target.getKind()) {
      // A validator that differs stays, because two versions of an application run during a deploy.
      if (arguments[1] != null && !state.hasValidator()) {
        installValidator(state, arguments[1]);
      }
      return false;
    }
    if (state.getKind() != null) {
      throw new IllegalArgumentException(
          "cannot create "
              + target
              + ": the name belongs to "
              + Handles.describe(state.getKind(), state.name)
              + "; choose another name or delete that object");
    }
    IPersistentMap metadata = (IPersistentMap) arguments[2];
    TimeToLive ttl = parseTtl(arguments.length > 3 ? arguments[3] : null);
    ObjectState.validate(state.name, arguments[1], arguments[0]);
    state.replaceObject(target.getKind(), arguments[0]);
    state.setValidator(arguments[1]);
    state.setMetadata(metadata);
    state.setTtl(ttl);
    return true;
  }

  private static void installValidator(ObjectState state, @Nullable Object validator) {
    ObjectState.validate(state.name, validator, state.getValue());
    state.setValidator(validator);
  }

  private static TimeToLive parseTtl(@Nullable Object millis) {
    return TimeToLive.of(millis == null ? null : Duration.ofMillis(RT.longCast(millis)));
  }

  @SuppressWarnings("NullAway") // As in Clojure, calling nil throws NullPointerException.
  private static @Nullable Object invokeBody(@Nullable Object body) {
    // A test for an interface is slow when it fails, and one for a class is not.
    return !(body instanceof AFunction) && body instanceof TransactionBody<?> javaBody
        ? javaBody.run()
        : ((IFn) body).invoke();
  }

  /** Calls the function {@code arguments[0]} with {@code value} and the further arguments. */
  @SuppressWarnings({"unchecked", "NullAway"})
  static @Nullable Object invokeUpdate(@Nullable Object value, @Nullable Object[] arguments) {
    if (!(arguments[0] instanceof IFn function)) {
      return ((UpdateFunction<Object>) arguments[0]).apply(value);
    }
    return switch (arguments.length) {
      case 1 -> function.invoke(value);
      case 2 -> function.invoke(value, arguments[1]);
      case 3 -> function.invoke(value, arguments[1], arguments[2]);
      case 4 -> function.invoke(value, arguments[1], arguments[2], arguments[3]);
      case 5 -> function.invoke(value, arguments[1], arguments[2], arguments[3], arguments[4]);
      default -> {
        Object[] allArguments = arguments.clone();
        allArguments[0] = value;
        yield function.applyTo(ArraySeq.create(allArguments));
      }
    };
  }

  /** Encodes a result that is the new value of an object as that object's state. */
  private CodedValue encodeResult(@Nullable Object result) {
    List<ObjectState> states = workingSet.getStates();
    for (int index = 0; index < states.size(); index++) {
      if (states.get(index).hasNewValue(result)) {
        return states.get(index).encodeValue();
      }
    }
    return runtime.encodeAndClassify(result);
  }

  private Evaluation encodeEffects(DecodedCall call, @Nullable Object result, boolean hasOldValue) {
    byte[] oldValue = hasOldValue ? runtime.encodeValue(RT.nth(result, 0)) : null;
    CodedValue encodedResult = encodeResult(hasOldValue ? RT.nth(result, 1) : result);
    isEncodingWrites = true;
    List<ObjectState> states = workingSet.getStates();
    List<Evaluation.Write> writes = new ArrayList<>(states.size());
    long byteCount = 0;
    for (int index = 0; index < states.size(); index++) {
      ObjectState state = states.get(index);
      if (state.needsWrite()) {
        StoredObject object = state.encode(encodedResult);
        writes.add(
            new Evaluation.Write(
                state.name,
                object,
                state.isValueChanged(),
                state.findNewTtl(),
                state.isRecreated()));
        byteCount += object == null ? 0 : object.value().length;
      }
    }
    List<Evaluation.Put> puts = putEffects == null ? List.of() : putEffects.puts;
    for (int index = 0; index < puts.size(); index++) {
      byteCount += puts.get(index).value().length;
    }
    if (byteCount > Limits.MAX_TRANSACTION_BYTES) {
      throw Guard.exceedLimit(
          "a transaction writes "
              + byteCount
              + " bytes, over the limit of "
              + Limits.MAX_TRANSACTION_BYTES
              + "; split it into smaller transactions.");
    }
    byte[] encodedOutputs = outputs == null ? null : runtime.encodeOutputs(outputs.listOutputs());
    IPersistentMap assignments = CallerBindings.findAssignments(call);
    byte[] assignedBindings = assignments == null ? null : runtime.encodeValue(assignments);
    return new Evaluation.Completed(
        writes,
        deliveryEffects == null ? List.of() : deliveryEffects.acknowledgedIndexes,
        puts,
        new CallResult(
                encodedResult.bytes(),
                oldValue,
                assignedBindings,
                encodedOutputs,
                deliveryEffects == null ? null : deliveryEffects.listEndedDeliveries())
            .encode());
  }
}
