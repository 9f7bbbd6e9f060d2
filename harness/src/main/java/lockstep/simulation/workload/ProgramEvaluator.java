package lockstep.simulation.workload;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import lockstep.checker.ViolationException;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import lockstep.simulation.environment.Scheduler;

/**
 * Runs {@link Program}s on one server process. A bundle is arbitrary bytes, which must be loaded
 * before a call or a validator that names it can run, and which the cache evicts at random.
 */
public final class ProgramEvaluator implements Evaluator {
  /** The first byte of a bundle that the verifier refuses. */
  static final byte REFUSED_BUNDLE_MARKER = -1;

  private static final double EVICTION_PROBABILITY = 0.01;

  private final Scheduler scheduler;
  private final Executor loadExecutor;
  private final Map<BundleId, byte[]> loadedBundles = new HashMap<>();

  public ProgramEvaluator(Scheduler scheduler, Executor loadExecutor) {
    this.scheduler = scheduler;
    this.loadExecutor = loadExecutor;
  }

  @Override
  public boolean isBundleLoaded(BundleId id) {
    if (scheduler.drawBoolean(EVICTION_PROBABILITY)) {
      loadedBundles.remove(id);
    }
    return loadedBundles.containsKey(id);
  }

  @Override
  public void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded) {
    if (!BundleId.compute(bundle).equals(id)) {
      throw new ViolationException("bundle", "the bytes loaded for " + id + " have another hash");
    }
    loadExecutor.execute(
        () -> {
          loadedBundles.put(id, bundle);
          onLoaded.run();
        });
  }

  @Override
  public Evaluation evaluate(Call call, TransactionInput input) {
    BundleId bundleId = call.bundleId();
    if (bundleId != null) {
      byte[] bundle = isBundleLoaded(bundleId) ? loadedBundles.get(bundleId) : null;
      if (bundle == null) {
        return new Evaluation.NeedsBundle(bundleId);
      }
      if (bundle[0] == REFUSED_BUNDLE_MARKER) {
        return new Evaluation.Failed(
            new Result.Failed(FailureKind.FUNCTION_REJECTED, "the bundle is refused"));
      }
    }
    return new ProgramRun(this, call, input).runProgram();
  }
}
