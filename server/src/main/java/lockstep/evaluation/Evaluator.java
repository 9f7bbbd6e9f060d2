package lockstep.evaluation;

import lockstep.protocol.BundleId;
import lockstep.protocol.Call;

/**
 * Runs shipped calls. One instance serves all event loops of a node, so it is thread-safe. Only a
 * shard's leader evaluates; the outcome is what gets replicated.
 */
public interface Evaluator {
  /** From this size, a bundle is mostly data, and can take many megabytes when it is loaded. */
  int LARGE_BUNDLE_BYTES = 256 << 10;

  /**
   * Returns whether {@link #evaluate} can use the bundle now. That includes a bundle that the
   * verifier refused, whose calls fail. A bundle can leave the cache at any time.
   */
  boolean isBundleLoaded(BundleId id);

  /**
   * Verifies and loads {@code bundle} off the calling thread, then runs {@code onLoaded} on any
   * thread. Concurrent loads of one bundle share their work.
   */
  void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded);

  /**
   * Runs {@code call}, and the validators of what it writes, within the configured limits. It never
   * throws because of the call's content, and has no effect besides its result.
   */
  Evaluation evaluate(Call call, TransactionInput input);
}
