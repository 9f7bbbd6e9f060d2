package lockstep.simulation.cluster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lockstep.checker.SnapshotLossChecker;
import lockstep.protocol.ObjectName;
import lockstep.shard.CutMessage;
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

  private final List<SnapshotLossChecker.Term> terms = new ArrayList<>();
  private final Set<Integer> pausedShards = new HashSet<>();
  private final Map<ObjectName, BitSet> coordinatorsByKey = new HashMap<>();
  private long decisionCount;

  public int getTermCount() {
    return terms.size();
  }

  public List<SnapshotLossChecker.Term> getTerms() {
    return terms;
  }

  /** Returns whether any leader of {@code shard} has been asked to pause for a cut. */
  public boolean hasPaused(int shard) {
    return pausedShards.contains(shard);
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

  /** Returns the shards that have ever proposed an attempt on {@code key} to another shard. */
  public IntStream listCoordinators(ObjectName key) {
    return coordinatorsByKey.getOrDefault(key, new BitSet()).stream();
  }

  void recordTerm(long loadTime, long startTime) {
    terms.add(new SnapshotLossChecker.Term(loadTime, startTime));
  }

  void recordMessage(int shard, int sourceShard, LinkMessage message) {
    if (message instanceof LinkMessage.Deliver) {
      decisionCount++;
    } else if (message instanceof LinkMessage.Propose propose) {
      for (ObjectName key : propose.proposal().footprint().keys()) {
        coordinatorsByKey.computeIfAbsent(key, unused -> new BitSet()).set(sourceShard);
      }
    } else if (message instanceof LinkMessage.Cut cut
        && cut.message() instanceof CutMessage.Pause) {
      pausedShards.add(shard);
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
