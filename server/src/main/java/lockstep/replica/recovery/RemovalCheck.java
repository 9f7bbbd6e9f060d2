package lockstep.replica.recovery;

import lockstep.cluster.Lineage;
import lockstep.cluster.Route;
import lockstep.raft.EntryId;
import lockstep.raft.LeaderRole;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftMessage;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.shard.link.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica may be deleted or overwritten. If the shard continued without it from
 * rolled-back disks, it may hold the only copy of acknowledged writes, also after the commit index
 * that it has saved. It is then kept until the leader confirms that it lacks none.
 */
public final class RemovalCheck {
  private final int shard;
  private final RaftReplica raft;
  private final ReplicaContext context;
  private long confirmedTerm;
  private long nextQueryNanos;

  RemovalCheck(int shard, RaftReplica raft, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.context = context;
    nextQueryNanos = context.nanoTime();
  }

  /** Returns whether terms were skipped before {@code term}, since this log was last checked. */
  boolean hasMissedSkippedTerms(long term) {
    RaftLog log = raft.getLog();
    long checkedTerm = Math.max(log.getTerm(raft.getCommitIndex()), confirmedTerm);
    return log.getLastIndex() > 0 && RecoveryGate.hasSkippedTerms(checkedTerm, term);
  }

  /**
   * Returns whether the sender must confirm this log before {@code message} may change it. Once a
   * loss was accepted, two histories can have nearby terms, and a snapshot shows no conflict.
   */
  boolean requiresConfirmation(RaftMessage message) {
    if (message instanceof RaftMessage.SnapshotRequired && mayHaveTwoHistories()) {
      return !isConfirmed(message.term());
    }
    return message.isFromLeader() && hasMissedSkippedTerms(message.term());
  }

  /** Returns whether this replica's own commits show that it has the history of {@code route}. */
  boolean hasFollowed(Route route) {
    return raft.getLog().getLastIndex() == 0
        || (getLastCommit().term() == route.term() && !mayHaveTwoHistories())
        || raft.getLog().getMembership(raft.getCommitIndex()).hasRemoved(raft.getReplicaId());
  }

  /** Returns whether a loss was ever accepted, which a rollback can make an operator repeat. */
  private boolean mayHaveTwoHistories() {
    return Epochs.getLinkEpoch(raft.getLog().getLastTerm()) > 0;
  }

  boolean hasCommitAfter(long term) {
    return getLastCommit().term() > term;
  }

  /**
   * Returns whether {@code log} is known to follow from the committed {@code entry}. One before its
   * first known term can have been lost only if terms were skipped in between.
   */
  public static boolean containsCommit(RaftLog log, EntryId entry) {
    return log.hasEntry(entry)
        || (!log.lacksEntry(entry)
            && !RecoveryGate.hasSkippedTerms(entry.term(), log.getFirstKnownTerm()));
  }

  /**
   * Returns whether {@code log} has {@code entry}, or shows that it never committed. The next
   * election shows that, unless it followed skipped terms.
   */
  private static boolean containsOrSupersedes(RaftLog log, EntryId entry) {
    return log.hasEntry(entry)
        || !RecoveryGate.hasSkippedTerms(entry.term(), log.findTermAfter(entry.term()));
  }

  boolean isConfirmed(long term) {
    return confirmedTerm >= term;
  }

  /** The leader's history may lack this replica's id, and then it sends this replica nothing. */
  void handleTick() {
    Route route = context.getServices().routes().getRoute(shard);
    if (hasMissedSkippedTerms(route.term())) {
      queryLeaderIfDue(route.leader());
    }
  }

  void queryLeaderIfDue(@Nullable Integer leader) {
    if (leader != null && context.nanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = context.nanoTime() + context.getServices().timeouts().getFailureNanos();
      RaftLog log = raft.getLog();
      context
          .getBatch()
          .addMessage(
              leader,
              new ReplicaMessage.EntryQuery(
                  shard,
                  findRequiredEntry(),
                  log.getEntryId(log.getLastIndex()),
                  Lineage.of(log, raft.getCommitIndex())));
    }
  }

  /** Answers also before the leader's first commit, which may need the replica that asks. */
  void handleQuery(int sourceNodeId, ReplicaMessage.EntryQuery query) {
    LeaderRole leader = raft.getLeader();
    if (leader == null || query.lastCommit().term() > raft.getTerm()) {
      return;
    }
    boolean isReplaceable =
        (query.lastCommit().index() == 0 || containsCommit(raft.getLog(), query.lastCommit()))
            && containsOrSupersedes(raft.getLog(), query.lastEntry());
    // A deposed leader that committed nothing can lack an entry that its successor has committed.
    if (isReplaceable
        || leader.hasCommittedEntry()
        || RecoveryGate.hasSkippedTerms(query.lastEntry().term(), raft.getTerm())) {
      boolean isSuperseded =
          leader.hasCommittedEntry()
              && Lineage.of(raft.getLog(), raft.getCommitIndex()).supersedes(query.lineage());
      context
          .getBatch()
          .addMessage(
              sourceNodeId,
              new ReplicaMessage.EntryReport(shard, raft.getTerm(), isReplaceable, isSuperseded));
    }
  }

  /** Records that the leaders up to {@code term} may overwrite this replica. */
  void handleConfirmation(long term) {
    confirmedTerm = Math.max(confirmedTerm, term);
  }

  /**
   * Returns the last entry that the leader must have. The first entry after skipped terms counts as
   * committed, because a leader that lacks it may stem from another skip.
   */
  private EntryId findRequiredEntry() {
    RaftLog log = raft.getLog();
    return log.listTermStarts(log.getLastIndex()).stream()
        .filter(start -> start.index() > raft.getCommitIndex())
        .filter(start -> RecoveryGate.hasSkippedTerms(log.getTerm(start.index() - 1), start.term()))
        .findFirst()
        .orElseGet(this::getLastCommit);
  }

  private EntryId getLastCommit() {
    return raft.getLog().getEntryId(raft.getCommitIndex());
  }
}
