package lockstep.client.channel;

import clojure.lang.AFn;
import clojure.lang.IFn;
import clojure.lang.RT;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import org.jspecify.annotations.Nullable;

/** The state of a transducer that a channel handle applies to its puts. Not thread-safe. */
final class PutTransducer {
  private final IFn transducer;
  private IFn reducer;
  private final @Nullable IFn exceptionHandler;
  private final List<Object> outputs = new ArrayList<>();
  private boolean isComplete;
  private boolean hasInput;
  private final boolean canHoldInputs;
  private boolean hasWithheldInput;
  final RecentInputs recentInputs = new RecentInputs();
  private PutOptions lastOptions = PutOptions.DEFAULTS;

  PutTransducer(IFn transducer, @Nullable IFn exceptionHandler) {
    this.exceptionHandler = exceptionHandler;
    this.transducer = transducer;
    this.reducer = createReducer();
    canHoldInputs = ReducerSteps.canHoldInputs(reducer, OutputCollector.class);
  }

  private final class OutputCollector extends AFn {
    @Override
    public Object invoke(Object result) {
      return result;
    }

    @Override
    public Object invoke(Object result, @Nullable Object output) {
      if (output == null) {
        throw new AssertionError("a transducer cannot put nil on a channel");
      }
      outputs.add(output);
      return result;
    }
  }

  private IFn createReducer() {
    return (IFn) transducer.invoke(new OutputCollector());
  }

  /** Returns false if no output can contain an earlier input. */
  boolean canHoldInputs() {
    return canHoldInputs;
  }

  /** Returns whether it can hold inputs, and one of them has had no output of its own. */
  boolean hasWithheldInput() {
    return hasWithheldInput;
  }

  /**
   * Returns whether the last step partitions, or {@code output} only groups inputs. If its {@code
   * encodingError} is no refusal, it may be a lazy sequence that cannot be realized.
   */
  boolean isPartition(Collection<?> output, RuntimeException encodingError) {
    return (output instanceof List
            && ReducerSteps.endsWithPartition(reducer, OutputCollector.class))
        || (hasWithheldInput
            && encodingError instanceof LockstepException
            && recentInputs.isPartition(output));
  }

  /** Returns whether the transducer has terminated early or been completed. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns the options of the last input, which apply to the final outputs. */
  PutOptions getLastOptions() {
    return lastOptions;
  }

  /** Returns the outputs for {@code input}, including the final ones if it terminates. */
  List<Object> transform(Object input, PutOptions options) {
    lastOptions = options;
    hasInput = true;
    boolean isReduced = RT.isReduced(runStep(() -> reducer.invoke(outputs, input)));
    if (canHoldInputs) {
      hasWithheldInput |= outputs.isEmpty();
      recentInputs.addInput(input, !outputs.isEmpty());
    }
    return isReduced ? complete() : removeOutputs();
  }

  /** Returns the final outputs. Idempotent. */
  List<Object> complete() {
    if (!isComplete) {
      isComplete = true;
      runStep(() -> reducer.invoke(outputs));
    }
    return removeOutputs();
  }

  /** Returns the final outputs and continues with a new state, if this state may hold an input. */
  List<Object> restart() {
    if (isComplete || !hasInput) {
      return List.of();
    }
    List<Object> finalOutputs = complete();
    resetState();
    return finalOutputs;
  }

  /** Continues with a new state, because the channel was deleted with its values. */
  void discardInputs() {
    if (!isComplete && hasInput) {
      resetState();
    }
  }

  private void resetState() {
    reducer = createReducer();
    isComplete = false;
    hasInput = false;
  }

  private @Nullable Object runStep(Supplier<Object> step) {
    try {
      return step.get();
    } catch (Throwable e) {
      if (exceptionHandler == null) {
        UncaughtErrors.reportError(e);
      } else {
        Object replacement = exceptionHandler.invoke(e);
        if (replacement != null) {
          outputs.add(replacement);
        }
      }
      return null;
    }
  }

  private List<Object> removeOutputs() {
    List<Object> removed = List.copyOf(outputs);
    outputs.clear();
    return removed;
  }
}
