package lockstep.replica.recovery;

import java.util.List;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.LogTerms;
import lockstep.cluster.Lineage;
import lockstep.cluster.Route;
import lockstep.raft.EntryId;
import lockstep.raft.Membership;
import lockstep.raft.RaftMessage;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.shard.link.Epochs;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a replica may take part in its group. Raft assumes that no disk forgets, so this
 * owns every guard against a rolled-back disk and against the histories that a forced recovery
 * leaves behind.
 */
public final class RecoveryState {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryState.class);

  /** The first that applies, in this order. Only an active replica handles Raft messages. */
  private enum Condition {
    DIVERGED,
    /** The shard has lost a committed entry: see {@link LostCommitGuard}. */
    OUTDATED,
    /** The disk may have been rolled back: see {@link RecoveryGate}. */
    RECOVERING,
    ACTIVE
  }

  private final int shard;
  private final RaftReplica raft;
  private final ReplicaContext context;

  private final ForkDetector forkDetector;
  private final RecoveryGate gate;
  private final RemovalCheck removalCheck;
  private final LostCommitGuard lostCommitGuard;

  /**
   * Whether the log has committed entries that the leader lacks. The replica then only keeps them.
   */
  private boolean isDiverged;

  /**
   * Whether another history has a leader or higher terms, while this one lacks a live majority. The
   * replica is listed as diverged for that long.
   */
  private boolean isForkUnresolved;

  /** Whether the shard has continued after a {@code force} without entries of this log. */
  private boolean isUnchosen;

  private boolean mustStepDown;

  public RecoveryState(int shard, RaftReplica raft, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.context = context;

    forkDetector = new ForkDetector(shard, raft, context);
    gate = new RecoveryGate(shard, raft, forkDetector, context);
    removalCheck = new RemovalCheck(shard, raft, context);
    lostCommitGuard = new LostCommitGuard(shard, raft, context);
  }

  private Condition getCondition() {
    if (isDiverged) {
      return Condition.DIVERGED;
    } else if (lostCommitGuard.isBlocking()) {
      return Condition.OUTDATED;
    }
    return gate.isOpen() ? Condition.ACTIVE : Condition.RECOVERING;
  }

  /** Returns whether the replica has stopped being active since the last call. */
  public boolean takeStepDownRequest() {
    boolean wasRequested = mustStepDown;
    mustStepDown = false;
    return wasRequested;
  }

  public boolean allowsLeadership() {
    return getCondition() == Condition.ACTIVE && gate.allowsLeadership();
  }

  /** Returns the role that a status shows instead of the replica's role in Raft, or null. */
  public @Nullable ReplicaRole findRole() {
    return switch (isForkUnresolved ? Condition.DIVERGED : getCondition()) {
      case DIVERGED -> ReplicaRole.DIVERGED;
      case OUTDATED -> ReplicaRole.OUTDATED;
      case RECOVERING -> gate.isBehindQuarantine() ? ReplicaRole.OUTDATED : ReplicaRole.RECOVERING;
      case ACTIVE -> null;
    };
  }

  /** Returns whether Raft may handle {@code message}, which can also show a divergence. */
  public boolean checkMessage(int sourceNodeId, long historyId, RaftMessage message) {
    if (!isDiverged && forkDetector.isOtherHistory(historyId)) {
      handleOtherHistory(sourceNodeId, historyId, message.isFromLeader());
      return false;
    }
    lostCommitGuard.handleTerm(message.term());
    if (getCondition() != Condition.ACTIVE || !gate.admitsMessage(message)) {
      return false;
    }
    if (raft.contradictsCommittedLog(message)) {
      handleContradiction(sourceNodeId);
      return false;
    }
    if (removalCheck.requiresConfirmation(message)) {
      removalCheck.queryLeaderIfDue(sourceNodeId);
      return false;
    }
    return true;
  }

  /** Handles the messages that the guards of two replicas exchange, and ignores others. */
  public void handleMessage(int sourceNodeId, ReplicaMessage message) {
    if (message instanceof ReplicaMessage.LogReport report) {
      if (report.summary() != null) {
        // The gate could otherwise open before the other group has seen this one's route.
        stopIfRival(report.summary().log().membership(), report.summary().log().term());
      }
      forkDetector.handleReport(sourceNodeId, report);
      gate.handleReport(sourceNodeId, report);
    } else if (message instanceof ReplicaMessage.EntryQuery query) {
      removalCheck.handleQuery(sourceNodeId, query);
    } else if (message instanceof ReplicaMessage.EntryReport report) {
      handleEntryReport(sourceNodeId, report);
    } else if (message instanceof ReplicaMessage.CommitLost lost) {
      handleLostCommit(lost.entry());
    } else if (message instanceof ReplicaMessage.RivalReplica rival) {
      stopIfRival(rival.lineage());
    } else if (message instanceof ReplicaMessage.EpochReused reused) {
      leaveEpoch(reused.linkEpoch());
    }
  }

  /** The next leader restarts all links, and the ids that others hold, in a later epoch. */
  private void leaveEpoch(int usedEpoch) {
    if (raft.getLeader() != null
        && Epochs.getLinkEpoch(raft.getTerm()) <= usedEpoch
        && usedEpoch < Epochs.MAX_EPOCH) {
      LOGGER.warn(
          "shard {}: the history that `force` replaced has used epoch {}; restarting all links",
          shard,
          usedEpoch);
      raft.abstainThrough(
          new TermSkip(usedEpoch + 1, context.currentTimeMillis() / 1000)
              .skipTerms(raft.getTerm()));
      removalCheck.handleConfirmation(raft.getTerm());
    }
  }

  public LogTerms describeLog() {
    return LogTerms.of(raft.getLog(), raft.getCommitIndex());
  }

  public void handleNodeConnected(int nodeId) {
    gate.handleNodeConnected(nodeId);
  }

  public void handleTick() {
    isForkUnresolved = isForkUnresolved && !forkDetector.hasLiveMajority();
    gate.handleTick();
    lostCommitGuard.handleTick();
    removalCheck.handleTick();
  }

  public boolean hasStartedRaft() {
    return gate.isOpen();
  }

  /** Returns whether the replica is known to have forgotten nothing. */
  public boolean isVerified() {
    return gate.isVerified();
  }

  public List<Integer> getAwaitedNodeIds() {
    return gate.getAwaitedNodeIds();
  }

  public long getHistoryId() {
    return forkDetector.getHistoryId();
  }

  public ReplicaMessage.ReplicaSummary createSummary() {
    return gate.createSummary();
  }

  public void markForced() {
    gate.markForced();
  }

  /** Ends a wait for absent voters or for a lost commit, at an operator's risk. */
  public void acceptLoss(TermSkip skip) {
    long previousTerm = raft.getTerm();
    gate.skipAbsentVoters(skip);
    // A log that missed an earlier skip may be another history, which this command does not
    // discard.
    boolean mayBeDiverged =
        isDiverged
            || removalCheck.hasMissedSkippedTerms(
                Math.max(gate.getLatestLogTerm(), lostCommitGuard.getLostTerm()));
    lostCommitGuard.acceptLoss(skip);
    if (!mayBeDiverged && RecoveryGate.hasSkippedTerms(previousTerm, raft.getTerm())) {
      removalCheck.handleConfirmation(raft.getTerm());
    }
  }

  /** Returns whether the shard, which has removed this replica, has all that it has committed. */
  public boolean checkRemoval(Route route) {
    if (!isDiverged && removalCheck.hasMissedSkippedTerms(route.term())) {
      LOGGER.warn(
          "shard {}: this replica was replaced after `force`; it keeps its data unless the leader has index {}",
          shard,
          raft.getCommitIndex());
      markDiverged();
    }
    if (removalCheck.isConfirmed(route.term())
        || (!isDiverged && removalCheck.hasFollowed(route))) {
      return true;
    }
    if (!isDiverged && route.leader() != null && removalCheck.hasCommitAfter(route.term())) {
      // In the leader's history, the removal would precede that commit.
      handleContradiction(route.leader());
    }
    removalCheck.queryLeaderIfDue(route.leader());
    return false;
  }

  private void handleEntryReport(int leaderNodeId, ReplicaMessage.EntryReport report) {
    if (report.isReplaceable()) {
      removalCheck.handleConfirmation(report.term());
      return;
    }
    if (!isDiverged) {
      handleContradiction(leaderNodeId);
    }
    isUnchosen |= report.isSuperseded();
  }

  public Lineage getLineage() {
    return Lineage.of(raft.getLog(), raft.getCommitIndex());
  }

  /** Returns whether a forced recovery has continued the shard without this replica. */
  public boolean isUnchosen(Route route) {
    // A learner has the lineage of the shard's first group until it has fetched a snapshot.
    return isUnchosen
        || (Epochs.getRecoveryId(route.membership().nextReplicaId())
                > Epochs.getRecoveryId(raft.getReplicaId())
            && route.getLineage().includes(getLineage()));
  }

  /**
   * Stops this replica, and returns true, if the history that has {@code membership} in {@code
   * term} belongs to another group, and neither lineage includes the other.
   */
  public boolean stopIfRival(Membership membership, long term) {
    return Lineage.getGroupId(membership) != Lineage.getGroupId(raft.getMembership())
        && stopIfRival(Lineage.of(membership, term));
  }

  private boolean stopIfRival(Lineage other) {
    Lineage own = getLineage();
    boolean isRival = own.groupId() != other.groupId() && own.conflictsWith(other);
    if (isRival && !isDiverged) {
      LOGGER.error(
          "shard {}: two runs of `force` have created different histories; the shard stops until one is named. See `lockstep status`",
          shard);
      markDiverged();
    }
    return isRival;
  }

  public void handleLostCommit(EntryId entry) {
    lostCommitGuard.handleLoss(entry);
    mustStepDown |= lostCommitGuard.isBlocking();
  }

  private void handleContradiction(int leaderNodeId) {
    LOGGER.error(
        "shard {}: the leader on node {} lacks entries of this replica, whose log ends at index {}"
            + " and is committed at least up to index {}; the replica keeps its data and takes no part."
            + " See `lockstep status`",
        shard,
        leaderNodeId,
        raft.getLog().getLastIndex(),
        raft.getCommitIndex());
    markDiverged();
  }

  private void markDiverged() {
    isDiverged = true;
    mustStepDown = true;
  }

  private void handleOtherHistory(int sourceNodeId, long historyId, boolean isFromLeader) {
    if (isFromLeader && forkDetector.isMinority()) {
      handleContradiction(sourceNodeId);
    } else {
      forkDetector.queryVoters();
      isForkUnresolved |=
          !forkDetector.hasLiveMajority()
              && (isFromLeader || historyId > forkDetector.getHistoryId());
    }
  }
}
