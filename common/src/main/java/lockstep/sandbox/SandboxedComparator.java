package lockstep.sandbox;

import static java.util.Objects.requireNonNull;

import clojure.lang.RT;
import clojure.lang.Tuple;
import clojure.lang.Util;
import clojure.lang.Var;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import lockstep.function.CallEncoder;
import lockstep.function.CapturedCall;
import lockstep.function.verifier.VerificationException;
import lockstep.handle.LockstepException;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import lockstep.sandbox.guard.Budget;
import lockstep.sandbox.guard.ComparisonEvaluator;
import lockstep.sandbox.guard.Meter;
import lockstep.value.LocaleDependentComparator;
import lockstep.value.PartialValue;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import lockstep.value.ValueLimitException;
import org.jspecify.annotations.Nullable;

/**
 * A stored comparator in a client. Any process may have written its code, so it runs as on a
 * server: on copies of the elements, in an isolated copy of Clojure, within the default limits.
 * Thread-safe.
 */
public final class SandboxedComparator implements LocaleDependentComparator {
  /** A call that names it carries the application's methods of {@code print-method}. */
  private static final Var PRINTING_FUNCTION = RT.var("clojure.core", "str");

  /** A comparison blocks on nothing, so further threads would not help. */
  private static final Executor PLATFORM_THREADS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          task -> {
            Thread thread = new Thread(task, "lockstep-comparator");
            thread.setDaemon(true);
            return thread;
          });

  private final CallEncoder encoder;
  private final ValueCodec codec;
  private final ComparisonEvaluator evaluator;

  /** Blocks until this JVM's isolated runtime has loaded. */
  public SandboxedComparator(byte[] storedForm, CallEncoder encoder, ValueCodec codec) {
    this.encoder = encoder;
    this.codec = codec;
    Class<?> type = IsolatedRuntime.COMPARATOR_CLASS.join();
    try {
      evaluator =
          (ComparisonEvaluator)
              type.getConstructor(byte[].class, Budget.class)
                  .newInstance(storedForm, SandboxLimits.DEFAULTS.toBudget());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create " + type.getName(), e);
    }
  }

  /** Throws the comparator's exception, or {@link LockstepException} if the sandbox stops it. */
  @Override
  public int compare(@Nullable Object first, @Nullable Object second) {
    Result result = evaluatePair(Tuple.create(first, second));
    if (result instanceof Result.Failed failure) {
      throw failure.kind() == FailureKind.THROWN
          ? Util.sneakyThrow((Throwable) codec.decode(requireNonNull(failure.exception())))
          : LockstepException.fromFailure(
              failure.kind(), "the comparator of a sorted collection failed: " + failure.message());
    }
    return RT.intCast(codec.decode(((Result.Returned) result).value()));
  }

  @Override
  public boolean hasReadDefaults() {
    return evaluator.hasReadDefaults();
  }

  @Override
  public Throwable createRefusal(String message) {
    return LockstepException.fromFailure(FailureKind.FUNCTION_REJECTED, message);
  }

  /**
   * Passes the parts of {@code pair} that cannot be copied, and delays that the comparator does not
   * use, as placeholders.
   */
  private Result evaluatePair(Object pair) {
    PartialValue partial = codec.encodePartially(pair);
    if (partial.isComplete() || partial.omitsDelay()) {
      Result result = evaluateCopy(pair, partial.bytes());
      if (partial.isComplete() || result instanceof Result.Returned) {
        return result;
      }
    }
    try {
      return evaluateCopy(pair, encodeAsState(pair));
    } catch (UnencodableValueException | ValueLimitException | VerificationException e) {
      Result result = evaluateCopy(pair, partial.bytes());
      return result instanceof Result.Failed failure
          ? new Result.Failed(
              FailureKind.FUNCTION_REJECTED,
              failure.message() + " (a part of an element has no copy: " + e.getMessage() + ")")
          : result;
    }
  }

  /** If {@code elements}, the encoding of {@code pair}, is null, the call holds {@code pair}. */
  private Result evaluateCopy(Object pair, byte @Nullable [] elements) {
    while (true) {
      CapturedCall call = encoder.encode(elements == null ? pair : null, PRINTING_FUNCTION);
      Result result =
          runMeasurably(() -> evaluator.compareElements(call.call(), call.bundle(), elements));
      if (!encoder.acceptClassRequest(call.requestedClasses(), result)) {
        return result;
      }
    }
  }

  /** The JVM measures neither the CPU time nor the allocation of a virtual thread. */
  private static Result runMeasurably(Supplier<Result> comparison) {
    return Meter.canMeasureCurrentThread()
        ? comparison.get()
        : CompletableFuture.supplyAsync(comparison, PLATFORM_THREADS).join();
  }

  /**
   * Unlike a call, state can hold a record whose class cannot be shipped. Returns null if only a
   * call can hold {@code pair}.
   */
  private byte @Nullable [] encodeAsState(Object pair) {
    try {
      return codec.encode(pair);
    } catch (UnencodableValueException | ValueLimitException e) {
      return null;
    }
  }

  /** Starts the initialization on first use. */
  private static final class IsolatedRuntime {
    static final CompletableFuture<Class<?>> COMPARATOR_CLASS =
        IsolatedClassLoader.startLoading("lockstep.sandbox.runtime.IsolatedComparator");
  }
}
