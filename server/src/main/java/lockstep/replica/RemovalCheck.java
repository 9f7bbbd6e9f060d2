package lockstep.replica;

import lockstep.raft.EntryId;
import lockstep.raft.LeaderRole;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftReplica;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica may be deleted, or replaced by a snapshot. If the shard continued
 * without it at an operator's risk, it may hold the only copy of committed entries. It is then kept
 * until the leader confirms the last of them.
 */
final class RemovalCheck {
  private final int shard;
  private final RaftReplica raft;
  private final ReplicaContext context;
  private long confirmedIndex;
  private long nextQueryNanos;

  RemovalCheck(int shard, RaftReplica raft, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.context = context;
    nextQueryNanos = context.nanoTime();
  }

  /** Returns whether terms were skipped between this replica's last commit and {@code term}. */
  boolean hasMissedSkippedTerms(long term) {
    return raft.getCommitIndex() > 0 && RecoveryGate.hasSkippedTerms(getLastCommit().term(), term);
  }

  /**
   * Returns whether {@code log} is known to follow from the committed {@code entry}. One before its
   * first known term can have been lost only if terms were skipped in between.
   */
  static boolean containsCommit(RaftLog log, EntryId entry) {
    return log.hasEntry(entry)
        || (!log.lacksEntry(entry)
            && !RecoveryGate.hasSkippedTerms(entry.term(), log.getFirstKnownTerm()));
  }

  boolean isConfirmed() {
    return confirmedIndex == raft.getCommitIndex();
  }

  void queryLeaderIfDue(@Nullable Integer leader) {
    if (leader != null && context.nanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = context.nanoTime() + context.getServices().timeouts().failureNanos();
      context.sendToNode(leader, new ReplicaMessage.EntryQuery(shard, getLastCommit()));
    }
  }

  void handleQuery(int sourceNodeId, ReplicaMessage.EntryQuery query) {
    LeaderRole leader = raft.getLeader();
    if (leader != null && leader.hasCommittedEntry() && query.entry().term() < raft.getTerm()) {
      context.sendToNode(
          sourceNodeId,
          new ReplicaMessage.EntryReport(
              shard, query.entry(), containsCommit(raft.getLog(), query.entry())));
    }
  }

  void handleConfirmation(EntryId entry) {
    confirmedIndex = entry.index();
  }

  private EntryId getLastCommit() {
    return raft.getLog().getEntryId(raft.getCommitIndex());
  }
}
