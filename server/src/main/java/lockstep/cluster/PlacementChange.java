package lockstep.cluster;

import lockstep.raft.Membership;

/** One step that the planner asks of a shard's leader, valid only while it has {@code expected}. */
public record PlacementChange(int shard, Membership expected, Kind kind, int nodeId) {
  /** What to do with {@code nodeId}. */
  public enum Kind {
    /** Adds a learner, which the leader promotes once it has caught up. */
    ADD_REPLICA,
    REMOVE_REPLICA,
    TRANSFER_LEADERSHIP
  }
}
