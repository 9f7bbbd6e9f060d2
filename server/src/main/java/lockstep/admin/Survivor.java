package lockstep.admin;

import lockstep.cluster.Lineage;
import lockstep.raft.Membership;
import lockstep.shard.link.Epochs;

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
    Membership membership,
    Lineage lineage) {
  /** From the least to the most trustworthy. */
  public enum Condition {
    QUARANTINED,
    /** Loaded, but it takes no part, because another replica has a different history. */
    DIVERGED,
    RUNNING
  }

  public boolean isDiverged() {
    return condition == Condition.DIVERGED;
  }

  /** Returns whether the order of this log and that of {@code other} may be arbitrary. */
  public boolean conflictsWith(Survivor other) {
    return isDiverged()
        || other.isDiverged()
        || lineage.groupId() != other.lineage.groupId()
        || lineage.conflictsWith(other.lineage)
        || Epochs.areOtherHistories(historyId, other.historyId);
  }

  /** Describes the copy to an operator. */
  public String formatDescription() {
    return "the %s on node %d, at log index %d"
        .formatted(
            switch (condition) {
              case QUARANTINED -> "quarantine";
              case DIVERGED -> "diverged replica";
              case RUNNING -> "replica";
            },
            nodeId,
            lastIndex);
  }

  public boolean isQuarantined() {
    return condition == Condition.QUARANTINED;
  }
}
