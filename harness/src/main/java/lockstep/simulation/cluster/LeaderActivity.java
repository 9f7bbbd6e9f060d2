package lockstep.simulation.cluster;

import java.util.HashSet;
import java.util.Set;
import lockstep.shard.LinkMessage;

/** What the leaders of a checked cluster have done outside their logs. */
public final class LeaderActivity {
  private final Set<Long> movedAttemptIds = new HashSet<>();
  private int termCount;
  private long decisionCount;
  private int rerouteCount;

  public int getTermCount() {
    return termCount;
  }

  /** Returns whether a participant has told attempt {@code attemptId} that a key has moved. */
  public boolean hasMetMovedKey(long attemptId) {
    return movedAttemptIds.contains(attemptId);
  }

  /** Returns how often a transaction has left its coordinator for another. */
  public int getRerouteCount() {
    return rerouteCount;
  }

  /** Returns how many decisions of transactions have reached the leaders of their participants. */
  public long getDecisionCount() {
    return decisionCount;
  }

  void recordTerm() {
    termCount++;
  }

  void recordMessage(LinkMessage message) {
    if (message instanceof LinkMessage.Deliver) {
      decisionCount++;
    } else if (message instanceof LinkMessage.Moved moved) {
      movedAttemptIds.add(moved.attemptId());
    } else if ((message instanceof LinkMessage.Forward forward && forward.isRetry())
        || (message instanceof LinkMessage.Declined declined
            && declined.cause().reason() == LinkMessage.AbortReason.REROUTED)) {
      rerouteCount++;
    }
  }
}
