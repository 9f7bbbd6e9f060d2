package lockstep.sandbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.StalledCalls;
import lockstep.evaluation.TransactionInput;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.sandbox.guard.Budget;

/**
 * Runs shipped calls in an isolated, instrumented copy of Clojure, which all evaluators of a JVM
 * share. Its methods block until {@link #startInitialization} has completed.
 */
public final class SandboxEvaluator implements Evaluator {
  /** Named as text, since only the isolated class loader may load it. */
  private static final String ISOLATED_EVALUATOR = "lockstep.sandbox.runtime.IsolatedEvaluator";

  private final StalledCalls stalledCalls = new StalledCalls();
  private final CompletableFuture<Evaluator> isolatedEvaluator;

  /** Creates an evaluator that verifies and loads bundles on {@code backgroundExecutor}. */
  public SandboxEvaluator(SandboxLimits limits, MemoryBudget memory, Executor backgroundExecutor) {
    isolatedEvaluator =
        IsolatedRuntime.EVALUATOR_CLASS.thenApply(
            type -> createIsolatedEvaluator(type, limits, memory, backgroundExecutor));
  }

  /**
   * Initializes JDK classes, and starts to load this JVM's isolated runtime on a background thread,
   * unless it has begun.
   */
  public static CompletableFuture<?> startInitialization() {
    return IsolatedRuntime.EVALUATOR_CLASS.copy();
  }

  public StalledCalls getStalledCalls() {
    return stalledCalls;
  }

  @Override
  public boolean isBundleLoaded(BundleId id) {
    return isolatedEvaluator.join().isBundleLoaded(id);
  }

  @Override
  public void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded) {
    isolatedEvaluator.join().loadBundle(id, bundle, onLoaded);
  }

  @Override
  public Evaluation evaluate(Call call, TransactionInput input) {
    return isolatedEvaluator.join().evaluate(call, input);
  }

  private Evaluator createIsolatedEvaluator(
      Class<?> type, SandboxLimits limits, MemoryBudget memory, Executor backgroundExecutor) {
    Budget budget = limits.toBudget();
    try {
      return (Evaluator)
          type.getConstructor(
                  Budget.class, int.class, MemoryBudget.class, Executor.class, StalledCalls.class)
              .newInstance(
                  budget, limits.maxLoadedBundles(), memory, backgroundExecutor, stalledCalls);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create " + type.getName(), e);
    }
  }

  /** Starts the initialization on first use. */
  private static final class IsolatedRuntime {
    static {
      try {
        JdkInitializer.initializeClasses();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    static final CompletableFuture<Class<?>> EVALUATOR_CLASS =
        IsolatedClassLoader.startLoading(ISOLATED_EVALUATOR);
  }
}
