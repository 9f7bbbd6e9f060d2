package lockstep.admin;

import lockstep.raft.Membership;

/**
 * A copy of a shard on one node.
 *
 * @param incarnation the data directory that wrote it
 * @param historyId distinguishes the histories of two accepted losses with one link epoch; 0 if
 *     unknown
 * @param membership the latest one in its log
 */
public record Survivor(
    int shard,
    int nodeId,
    long incarnation,
    Condition condition,
    long historyId,
    long lastTerm,
    long lastIndex,
    Membership membership) {
  /** From the least to the most trustworthy. */
  public enum Condition {
    QUARANTINED,
    /** Loaded, but it takes no part, because the leader lacks entries that it has committed. */
    DIVERGED,
    /** Loaded, but a peer has another history, and neither has a running majority. */
    UNRESOLVED,
    RUNNING
  }

  public boolean isDiverged() {
    return condition == Condition.DIVERGED || condition == Condition.UNRESOLVED;
  }

  public boolean isQuarantined() {
    return condition == Condition.QUARANTINED;
  }
}
