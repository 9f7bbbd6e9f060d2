package lockstep.sandbox;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;

/** Runs shipped calls in an isolated copy of Clojure. Only the constructor exists so far. */
public final class SandboxEvaluator implements Evaluator {
  @SuppressWarnings("unused")
  public SandboxEvaluator(SandboxLimits limits, Executor backgroundExecutor) {}

  /** Starts to load this JVM's isolated runtime on a background thread, unless it has begun. */
  public static CompletableFuture<?> startInitialization() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean isBundleLoaded(BundleId id) {
    throw new UnsupportedOperationException("not implemented");
  }

  @Override
  public void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded) {
    throw new UnsupportedOperationException("not implemented");
  }

  @Override
  public Evaluation evaluate(Call call, TransactionInput input) {
    throw new UnsupportedOperationException("not implemented");
  }
}
