package lockstep.replica;

import lockstep.cluster.Route;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftReplica;

/**
 * Decides whether a replica that its shard has removed may be deleted. If the shard continued
 * without it at an operator's risk, it may hold the only copy of committed entries. It is then kept
 * until the leader confirms the last of them.
 */
final class RemovalCheck {
  private final int shard;
  private final RaftReplica raft;
  private final ReplicaContext context;
  private boolean isConfirmed;
  private long nextQueryNanos;

  RemovalCheck(int shard, RaftReplica raft, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.context = context;
    nextQueryNanos = context.nanoTime();
  }

  /** Returns whether {@code route} shows terms that were skipped after this replica's log ends. */
  boolean hasMissedSkippedTerms(Route route) {
    return raft.getCommitIndex() > 0
        && raft.getMembership().isVoter(raft.getReplicaId())
        && route.term() - raft.getLog().getLastTerm() > RecoveryGate.SKIPPED_TERM_COUNT / 2;
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  void queryLeaderIfDue(Route route) {
    Integer leader = route.leader();
    if (leader != null && context.nanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = context.nanoTime() + context.getServices().timeouts().failureNanos();
      long index = raft.getCommitIndex();
      context.sendToNode(
          leader, new ReplicaMessage.EntryQuery(shard, index, raft.getLog().getTerm(index)));
    }
  }

  void handleQuery(int sourceNodeId, ReplicaMessage.EntryQuery query) {
    RaftLog log = raft.getLog();
    if (raft.getLeader() != null
        && query.index() <= raft.getCommitIndex()
        && log.contains(query.index(), query.term())) {
      context.sendToNode(sourceNodeId, new ReplicaMessage.EntryConfirmed(shard, query.index()));
    }
  }

  void handleConfirmation(ReplicaMessage.EntryConfirmed confirmation) {
    isConfirmed |= confirmation.index() == raft.getCommitIndex();
  }
}
