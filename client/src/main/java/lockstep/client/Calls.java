package lockstep.client;

import clojure.lang.IPersistentMap;
import clojure.lang.Tuple;
import clojure.lang.Var;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.runtime.ClientRuntime;
import lockstep.function.CallEncoder;
import lockstep.function.CallerOutputs;
import lockstep.function.CapturedCall;
import lockstep.function.verifier.BundleVerifier;
import lockstep.function.verifier.VerificationException;
import lockstep.handle.ChannelHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.Procedure;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.CallResult;
import lockstep.protocol.Result;
import lockstep.sandbox.SandboxedComparator;
import lockstep.value.Handle;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueLimitException;
import org.jspecify.annotations.Nullable;

/** Encodes calls, and relates the handles in them to clients. */
final class Calls {
  /** Shared by all clients, because a transaction is encoded before its client is known. */
  static final CallEncoder ENCODER =
      new CallEncoder(new BundleVerifier(), SandboxedComparator::new);

  private Calls() {}

  /**
   * Encodes a call, or throws {@link LockstepException}.
   *
   * @param isBlocking whether this thread awaits the result, so that the call can set its bindings
   */
  static CapturedCall encode(
      Procedure procedure,
      @Nullable ReferenceHandle<?> target,
      @Nullable Object[] arguments,
      boolean isBlocking) {
    try {
      @Nullable Object[] values = procedure.toCallValues(target, arguments);
      if (procedure != Procedure.DOSYNC) {
        return ENCODER.encodeCall(values, isBlocking);
      }
      RefReads reads = RefReads.getCurrent();
      long readCount = reads.getReadCount();
      CapturedCall call = ENCODER.encodeTransaction(values, isBlocking);
      reads.requireNoReadSince(readCount);
      return call;
    } catch (ValueLimitException e) {
      // The limit of a value is the lower one, and so the one to report.
      LockstepClient client = findClient(target);
      if (client != null) {
        for (Object value : procedure.selectStateArguments(arguments)) {
          client.getRuntime().encodeValue(value, () -> describe(target));
        }
      }
      throw ClientRuntime.createEncodingException(e, describe(target));
    } catch (UnencodableValueException | VerificationException e) {
      throw ClientRuntime.createEncodingException(e, describe(target));
    }
  }

  /**
   * Returns {@code call} with the classes that servers have requested, and with the values that it
   * was first encoded with, or throws {@link LockstepException}.
   *
   * @param isCallerWaiting whether the caller is blocked in the call
   */
  static CapturedCall addRequestedClasses(
      CapturedCall call,
      @Nullable ReferenceHandle<?> target,
      Object bindingFrame,
      boolean isCallerWaiting) {
    return callWithBindings(
        bindingFrame,
        () -> {
          CapturedCall extended;
          try {
            extended = ENCODER.addRequestedClasses(call, isCallerWaiting);
          } catch (ValueLimitException | UnencodableValueException | VerificationException e) {
            throw ClientRuntime.createEncodingException(e, describe(target));
          }
          if (extended == null) {
            throw new LockstepException(
                ErrorType.FUNCTION_REJECTED,
                describe(target)
                    + " had no effect: the server needed the class of a stored value for it, and"
                    + " a static field or a mutable object that its code reads has changed since"
                    + " the call; repeat it, which now includes the class");
          }
          return extended;
        });
  }

  /**
   * Returns the result of a call, and sets those of {@code settableVars} that the call set.
   *
   * @param outputBindingFrame the bindings with which to emit its taps and log entries, or null if
   *     they have been emitted
   */
  static @Nullable Object decodeResult(
      ClientRuntime runtime,
      List<Var> settableVars,
      @Nullable Object outputBindingFrame,
      Result result) {
    CallResult parts = CallResult.decode(((Result.Returned) result).value());
    if (parts.outputs() != null
        && outputBindingFrame != null
        && runtime.decodeValue(parts.outputs()) instanceof List<?> outputs) {
      callWithBindings(
          outputBindingFrame,
          () -> {
            outputs.forEach(output -> CallerOutputs.emitOutput((List<?>) output));
            return outputs;
          });
    }
    if (parts.assignedBindings() != null
        && runtime.decodeValue(parts.assignedBindings()) instanceof Map<?, ?> assignments) {
      assignments.forEach(
          (index, value) -> {
            // An outcome can be resolved after the binding has ended, or in another thread.
            Var variable = settableVars.get(((Number) index).intValue());
            if (CallEncoder.isSettable(variable)) {
              variable.set(value);
            }
          });
    }
    Object value = runtime.decodeValue(parts.value());
    return parts.oldValue() == null
        ? value
        : Tuple.create(runtime.decodeValue(parts.oldValue()), value);
  }

  /**
   * Returns this thread's bindings for {@link #callWithBindings}. Unless {@code isBlocking}, those
   * of application Vars are a copy, because the caller can {@code set!} its own before the call
   * ends.
   */
  static Object captureBindingFrame(boolean isBlocking) {
    IPersistentMap copies = isBlocking ? null : CallEncoder.getApplicationBindings();
    if (copies == null || copies.count() == 0) {
      return Var.getThreadBindingFrame();
    }
    Var.pushThreadBindings(copies);
    Object frame = Var.getThreadBindingFrame();
    Var.popThreadBindings();
    return frame;
  }

  /** Calls {@code action} with the dynamic bindings that an earlier caller had. */
  static <T> T callWithBindings(Object bindingFrame, Supplier<T> action) {
    Object currentFrame = Var.getThreadBindingFrame();
    Var.resetThreadBindingFrame(bindingFrame);
    try {
      return action.get();
    } finally {
      Var.resetThreadBindingFrame(currentFrame);
    }
  }

  /** Names a write to {@code target}, or a transaction if it is null, in an error message. */
  static String describe(@Nullable ReferenceHandle<?> target) {
    return target == null ? "a transaction" : "an update of " + target;
  }

  /** Returns the client that {@code value} is or belongs to, if any. */
  static @Nullable LockstepClient findClient(@Nullable Object value) {
    Object store = value;
    if (value instanceof ReferenceHandle<?> handle) {
      store = handle.getStore();
    } else if (value instanceof ChannelHandle channel) {
      store = channel.getStore();
    }
    return store instanceof LockstepClient client ? client : null;
  }

  /**
   * Returns the client of the first channel that {@code call} reaches, or else its first client.
   * Refuses a call that reaches two principals, because only a run shows which handles it uses.
   */
  static @Nullable LockstepClient selectClient(CapturedCall call) {
    LockstepClient client = findFirstClient(call);
    if (client != null && !client.getPrincipal().isEmpty()) {
      requireOnePrincipal(client, call.handles());
      requireOnePrincipal(client, call.unlistedHandles());
      requireOnePrincipal(client, call.stores());
    }
    return client;
  }

  private static void requireOnePrincipal(LockstepClient client, List<?> handles) {
    for (int index = 0; index < handles.size(); index++) {
      LockstepClient owner = findClient(handles.get(index));
      if (owner != null && !owner.getPrincipal().equals(client.getPrincipal())) {
        requireSameCluster(client, owner);
        throw new LockstepException(
            ErrorType.FUNCTION_REJECTED,
            ("the transaction reaches clients with two credentials: %s, and %s through %s. Open"
                    + " all its handles, also those in captured data, with one client")
                .formatted(client.getPrincipal(), owner.getPrincipal(), handles.get(index)));
      }
    }
  }

  private static @Nullable LockstepClient findFirstClient(CapturedCall call) {
    for (Handle handle : call.handles()) {
      if (handle instanceof RemoteChannel || handle instanceof RemoteTopic) {
        return findClient(handle);
      }
    }
    for (List<?> candidates : List.of(call.handles(), call.unlistedHandles(), call.stores())) {
      for (Object candidate : candidates) {
        LockstepClient client = findClient(candidate);
        if (client != null) {
          return client;
        }
      }
    }
    return null;
  }

  /** Refuses a call whose handles, which travel as names, would resolve in the wrong cluster. */
  static void requireOneCluster(LockstepClient client, CapturedCall captured) {
    requireOneCluster(client, captured.handles());
    requireOneCluster(client, captured.unlistedHandles());
    requireOneCluster(client, captured.stores());
  }

  private static void requireOneCluster(LockstepClient client, List<?> handles) {
    for (int index = 0; index < handles.size(); index++) {
      requireSameCluster(client, handles.get(index));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  static void requireSameCluster(LockstepClient client, @Nullable Object value) {
    LockstepClient owner = findClient(value);
    if (owner != null && owner != client && !Handles.isSameCluster(owner, client)) {
      throw new LockstepException(
          ErrorType.FUNCTION_REJECTED,
          "%s belongs to another cluster than the %s; one operation can use only one cluster"
              .formatted(value, client));
    }
  }
}
