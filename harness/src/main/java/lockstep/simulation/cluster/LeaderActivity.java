package lockstep.simulation.cluster;

import java.util.HashSet;
import java.util.Set;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.RequestId;

/** What the leaders of a checked cluster have done outside their logs. */
public final class LeaderActivity {
  /** The {@code number}th time that an origin has given {@code request} to a coordinator. */
  private record Dispatch(RequestId request, int number) {}

  private final Set<Long> movedAttemptIds = new HashSet<>();

  /** The dispatches that have gone to another shard than the origin. */
  private final Set<Dispatch> forwardedDispatches = new HashSet<>();

  /** The dispatches that have ended in a change of coordinator. */
  private final Set<Dispatch> reroutedDispatches = new HashSet<>();

  private int termCount;
  private long decisionCount;

  public int getTermCount() {
    return termCount;
  }

  /** Returns whether a participant has told attempt {@code attemptId} that a key has moved. */
  public boolean hasMetMovedKey(long attemptId) {
    return movedAttemptIds.contains(attemptId);
  }

  /**
   * Returns how often a transaction has left its origin for another coordinator, or left that for a
   * busy or moved key. A repetition on one coordinator does not count.
   */
  public int getRerouteCount() {
    return reroutedDispatches.size();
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
    } else if (message instanceof LinkMessage.Forward forward) {
      forwardedDispatches.add(new Dispatch(forward.request(), forward.forwardNumber()));
      Dispatch previous = new Dispatch(forward.request(), forward.forwardNumber() - 1);
      if (previous.number() > 0 && !forwardedDispatches.contains(previous)) {
        reroutedDispatches.add(previous);
      }
    } else if (message instanceof LinkMessage.Declined declined
        && (declined.cause().reason() == LinkMessage.AbortReason.REROUTED
            || declined.cause().reason() == LinkMessage.AbortReason.MOVED)) {
      reroutedDispatches.add(new Dispatch(declined.request(), declined.forwardNumber()));
    }
  }
}
