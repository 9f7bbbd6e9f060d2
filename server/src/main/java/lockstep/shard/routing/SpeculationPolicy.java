package lockstep.shard.routing;

import java.util.HashMap;
import java.util.Map;
import lockstep.protocol.BundleId;
import lockstep.protocol.Operation;

/**
 * Selects the transactions that run once on guesses before their first proposal. That finds the
 * names that a call computes from its arguments, which would otherwise cost a further round. A call
 * gets only the names of its own run. See journal/batch-cost.md.
 */
public final class SpeculationPolicy {
  private static final int MAX_BUNDLE_COUNT = 256;

  /** Each call that has needed, or was spared, a further round adds 1 to the score of its code. */
  private static final int MIN_SPECULATING_SCORE = 4;

  private static final int MAX_SCORE = 4 * MIN_SPECULATING_SCORE;
  private static final int FAILURE_PENALTY = 3;

  /** After failures, about this many calls do not speculate. */
  private static final int BACKOFF_CALL_COUNT = 64;

  /** Code whose score is 0 has no entry. */
  private final Map<BundleId, Integer> scores = new HashMap<>();

  public boolean shouldSpeculate(Operation.Transact call) {
    return getScore(call) >= MIN_SPECULATING_SCORE;
  }

  /** Records whether the speculative run of {@code call} has found exactly its further names. */
  public void recordSpeculation(Operation.Transact call, boolean wasExact) {
    int score = getScore(call) + (wasExact ? 1 : -FAILURE_PENALTY);
    setScore(call, wasExact || score >= MIN_SPECULATING_SCORE ? score : -BACKOFF_CALL_COUNT);
  }

  /** Records whether an attempt of {@code call}, which did not speculate, has discovered a name. */
  public void recordAttempt(Operation.Transact call, boolean hasDiscovered) {
    int score = getScore(call);
    if (hasDiscovered || score != 0) {
      setScore(call, hasDiscovered || score < 0 ? score + 1 : score - 1);
    }
  }

  private int getScore(Operation.Transact call) {
    return scores.isEmpty() || !call.areKeysPredicted()
        ? 0
        : scores.getOrDefault(call.call().bundleId(), 0);
  }

  private void setScore(Operation.Transact call, int score) {
    BundleId id = call.call().bundleId();
    if (id == null || !call.areKeysPredicted()) {
      return;
    } else if (score == 0) {
      scores.remove(id);
      return;
    } else if (scores.size() >= MAX_BUNDLE_COUNT && !scores.containsKey(id)) {
      scores.clear();
    }
    scores.put(id, Math.min(score, MAX_SCORE));
  }
}
