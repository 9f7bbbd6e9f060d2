package lockstep.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import lockstep.invariant.Invariants;
import lockstep.raft.RaftMessage.AppendAccepted;
import lockstep.raft.RaftMessage.AppendRejected;
import lockstep.raft.RaftMessage.TimeoutNow;
import org.jspecify.annotations.Nullable;

/** One term of leadership: replication, commitment, ReadIndex, membership change and transfer. */
public final class LeaderRole implements Role {
  private static final byte[] NO_PAYLOAD = new byte[0];

  /** Every reply to a client has a term id, which takes six bytes up to this value. */
  private static final long MAX_TERM_ID = (1L << 42) - 1;

  private final RaftState state;
  private final RaftLog log;
  private final long termStartIndex;

  private List<Replicator> replicators = List.of();
  private Replicator[] otherVoters = new Replicator[0];
  private long[] quorumValues = new long[0];
  private long readRound;
  private long commitIndexAtTick;

  /** The last tick that found no entry uncommitted, or more committed than the previous one. */
  private long lastProgressNanos;

  private long confirmedReadRound;
  private @Nullable Replicator transferTarget;
  private long transferStartNanos;
  private long transferReadRound;
  private boolean hasSentTimeoutNow;

  LeaderRole(RaftState state) {
    this.state = state;
    this.log = state.log;
    termStartIndex = log.getLastIndex() + 1;
    lastProgressNanos = state.host.nanoTime();
    configureReplicators(state.getMembership());
    appendEntry(LogEntry.createTermStart(state.getTerm(), 1 + state.host.nextRandom(MAX_TERM_ID)));
  }

  /** Appends an entry and sends it, in parallel with the leader's own sync. Returns its index. */
  public long propose(byte[] payload) {
    Invariants.check(
        !isTransferring(),
        "replica %d proposes during a transfer in term %d",
        state.replicaId,
        state.getTerm());
    return appendEntry(new LogEntry(state.getTerm(), null, payload));
  }

  /** Starts a ReadIndex round (Ongaro's thesis, section 6.4) and returns its number. */
  public long startReadRound() {
    readRound++;
    for (Replicator voter : otherVoters) {
      voter.sendDeferredEntry();
      voter.sendHeartbeat();
    }
    advanceQuorumState();
    return readRound;
  }

  /** Returns the latest round for which a majority has confirmed this leader. */
  public long getConfirmedReadRound() {
    return confirmedReadRound;
  }

  /**
   * Returns whether a membership change may start. An entry of this term must have committed first,
   * or changes from two terms could form disjoint majorities.
   */
  public boolean canChangeMembership() {
    return state.getCommitIndex() >= Math.max(termStartIndex, log.getLastMembershipIndex())
        && transferTarget == null;
  }

  /** Appends {@code membership}, in which this replica must be a voter. */
  public void changeMembership(Membership membership) {
    if (!canChangeMembership() || !membership.isVoter(state.replicaId)) {
      throw new IllegalStateException("cannot change the membership to " + membership);
    }
    Membership previous = state.getMembership();
    // Otherwise the two memberships could have disjoint majorities (section 4.1).
    Invariants.checkOrder(
        "the count of changed voters",
        countOtherVoters(previous, membership) + countOtherVoters(membership, previous),
        "the limit",
        1);
    configureReplicators(membership);
    appendEntry(new LogEntry(state.getTerm(), membership, NO_PAYLOAD));
    advanceQuorumState();
  }

  private static long countOtherVoters(Membership membership, Membership other) {
    return membership.getVoters().stream()
        .filter(voter -> !other.isVoter(voter.replicaId()))
        .count();
  }

  /** Returns whether the commit index covers the entries of all earlier terms. */
  public boolean hasCommittedEntry() {
    return state.getCommitIndex() >= termStartIndex;
  }

  /** Returns whether {@code member} answers and has been sent the whole log. */
  public boolean isCaughtUp(Member member) {
    Replicator replicator = findReplicator(member.replicaId());
    return member.replicaId() == state.replicaId || (replicator != null && replicator.isCaughtUp());
  }

  /** Returns whether {@code member} is known to lack entries, which it may have dropped. */
  public boolean hasLogGap(Member member) {
    Replicator replicator = findReplicator(member.replicaId());
    return replicator != null && replicator.hasLogGap();
  }

  /** Returns whether {@code member} is another replica that could serve as leader at once. */
  public boolean isReadyToLead(Member member) {
    Replicator replicator = findReplicator(member.replicaId());
    return replicator != null && replicator.isCaughtUp() && replicator.isReadyToLead();
  }

  /** Starts handing over to the voter {@code target}. Propose nothing while that lasts. */
  public void startTransfer(Member target) {
    transferTarget = findReplicator(target.replicaId());
    transferStartNanos = state.host.nanoTime();
    hasSentTimeoutNow = false;
    // A target too busy to answer would start its election after this leader has moved on.
    transferReadRound = readRound + 1;
    startReadRound();
  }

  /**
   * Tells the target of the transfer to stand without waiting for its replies, if it has been sent
   * the whole log. This suits a node on which replies wait behind a backlog.
   */
  public void expediteTransfer() {
    if (transferTarget != null && !hasSentTimeoutNow && transferTarget.hasBeenSentAllEntries()) {
      sendTimeoutNow(transferTarget);
    }
  }

  public boolean isTransferring() {
    return transferTarget != null;
  }

  /** Returns the highest index that every reachable replica has acknowledged. */
  public long getReplicatedIndex() {
    long index = log.getLastIndex();
    for (Replicator replicator : replicators) {
      if (state.host.isNodeAlive(replicator.getTarget().nodeId())) {
        index = Math.min(index, replicator.getSyncedIndex());
      }
    }
    return index;
  }

  /** Returns the highest index that every replica, reachable or not, has synced. */
  public long getFullyReplicatedIndex() {
    return replicators.stream()
        .mapToLong(Replicator::getSyncedIndex)
        .reduce(log.getSyncedIndex(), Math::min);
  }

  /** Returns the lowest index that a reachable replica still needs; above the log if none does. */
  public long getFirstNeededIndex() {
    long index = log.getLastIndex() + 1;
    for (Replicator replicator : replicators) {
      if (state.host.isNodeAlive(replicator.getTarget().nodeId())) {
        index = Math.min(index, replicator.getFirstNeededIndex());
      }
    }
    return index;
  }

  long getReadRound() {
    return readRound;
  }

  /** Returns the number of voters that answer and are not catching up, this one included. */
  int countCurrentVoters() {
    return 1 + (int) Arrays.stream(otherVoters).filter(Replicator::isCurrent).count();
  }

  /** Returns whether commits wait for a voter that is catching up, if there is one. */
  boolean isCommitBlocked() {
    return countCurrentVoters() < state.getMembership().getQuorumSize()
        || state.host.nanoTime() - lastProgressNanos > state.timeouts.getFailureNanos();
  }

  void handleReply(ReplicaAddress source, RaftMessage reply) {
    Replicator replicator = findReplicator(source.replicaId());
    if (replicator == null) {
      return;
    }
    if (reply instanceof AppendAccepted accepted) {
      replicator.handleAccepted(accepted);
    } else if (reply instanceof AppendRejected rejected) {
      replicator.handleRejected(rejected);
    }
    advanceQuorumState();
  }

  void handleTick() {
    long commitIndex = state.getCommitIndex();
    if (commitIndex > commitIndexAtTick || commitIndex == log.getLastIndex()) {
      lastProgressNanos = state.host.nanoTime();
    }
    commitIndexAtTick = commitIndex;
    replicators.forEach(Replicator::handleTick);
    if (transferTarget != null
        && state.host.nanoTime() - transferStartNanos > getTransferTimeoutNanos(transferTarget)) {
      transferTarget = null;
    }
  }

  /**
   * A target that was told to stand deposes this leader, and can win only if the log has not grown.
   */
  private long getTransferTimeoutNanos(Replicator target) {
    return hasSentTimeoutNow && state.host.isNodeAlive(target.getTarget().nodeId())
        ? state.timeouts.getElectionNanos()
        : state.timeouts.getTransferNanos();
  }

  /** Detects at once what was lost while {@code nodeId} was disconnected. */
  void handleNodeConnected(int nodeId) {
    for (Replicator replicator : replicators) {
      if (replicator.getTarget().nodeId() == nodeId) {
        replicator.sendHeartbeat();
      }
    }
  }

  /** Returns whether the failure detector reports the nodes of a majority as up. */
  public boolean hasLiveQuorum() {
    int liveCount = 1;
    for (Replicator voter : otherVoters) {
      liveCount += state.host.isNodeAlive(voter.getTarget().nodeId()) ? 1 : 0;
    }
    return liveCount >= state.getMembership().getQuorumSize();
  }

  /** Check-quorum (section 6.2). */
  boolean hasActiveQuorum() {
    return getQuorumValue(1, voter -> voter.isActive() ? 1 : 0) == 1;
  }

  void stop() {
    replicators.forEach(Replicator::stop);
  }

  /** Returns whether the leader's own sync would advance the commit index. */
  boolean isCommitAwaitingSync() {
    return getQuorumValue(log.getLastIndex(), Replicator::getSyncedIndex)
        > Math.max(state.getCommitIndex(), termStartIndex - 1);
  }

  /** Commits by counting replicas only for entries of this term (Raft paper, section 5.4.2). */
  void advanceQuorumState() {
    long quorumIndex = getQuorumValue(log.getSyncedIndex(), Replicator::getSyncedIndex);
    if (quorumIndex >= termStartIndex) {
      state.advanceCommitIndex(quorumIndex);
    }
    if (state.getCommitIndex() == log.getLastIndex()) {
      replicators.forEach(Replicator::sendDeferredEntry);
    }
    if (confirmedReadRound < readRound) {
      confirmedReadRound =
          Math.max(confirmedReadRound, getQuorumValue(readRound, Replicator::getReadRound));
    }
    continueTransfer();
  }

  private long appendEntry(LogEntry entry) {
    state.appendEntry(entry);
    for (int index = 0; index < replicators.size(); index++) {
      replicators.get(index).handleAppended(entry.getSizeBytes());
    }
    sendLastEntryToQuorum();
    return log.getLastIndex();
  }

  /**
   * Under load the followers take turns: a majority gets each entry at once, and the others get it
   * with the next one. That halves their messages, and a slow follower delays an entry by only one.
   */
  private void sendLastEntryToQuorum() {
    int missingCount = (otherVoters.length + 1) / 2;
    for (Replicator voter : otherVoters) {
      missingCount -= voter.hasBeenSentAllEntries() ? 1 : 0;
    }
    for (int index = 0; index < otherVoters.length && missingCount > 0; index++) {
      Replicator voter = otherVoters[index];
      if (!voter.hasBeenSentAllEntries()) {
        voter.sendDeferredEntry();
        missingCount -= voter.hasBeenSentAllEntries() ? 1 : 0;
      }
    }
  }

  private void continueTransfer() {
    if (transferTarget != null
        && !hasSentTimeoutNow
        && transferTarget.isReadyToLead()
        && transferTarget.getReadRound() >= transferReadRound
        && Math.min(transferTarget.getSyncedIndex(), state.getCommitIndex())
            == log.getLastIndex()) {
      sendTimeoutNow(transferTarget);
    }
  }

  private void sendTimeoutNow(Replicator target) {
    hasSentTimeoutNow = true;
    state.send(target.getTarget(), new TimeoutNow(state.getTerm()));
  }

  /** Returns the highest value that a majority of voters has reached. */
  private long getQuorumValue(long ownValue, ToLongFunction<Replicator> valueOf) {
    for (int index = 0; index < otherVoters.length; index++) {
      quorumValues[index] = valueOf.applyAsLong(otherVoters[index]);
    }
    quorumValues[otherVoters.length] = ownValue;
    Arrays.sort(quorumValues);
    return quorumValues[(quorumValues.length - 1) / 2];
  }

  private void configureReplicators(Membership membership) {
    List<Replicator> configured = new ArrayList<>();
    for (Member member : membership.members()) {
      if (member.replicaId() != state.replicaId) {
        Replicator existing = findReplicator(member.replicaId());
        configured.add(
            existing != null ? existing : new Replicator(state, member.getAddress(), this));
      }
    }
    replicators.stream()
        .filter(previous -> !configured.contains(previous))
        .forEach(Replicator::stop);
    replicators = configured;
    otherVoters =
        configured.stream()
            .filter(replicator -> membership.isVoter(replicator.getTarget().replicaId()))
            .toArray(Replicator[]::new);
    quorumValues = new long[otherVoters.length + 1];
  }

  private @Nullable Replicator findReplicator(long replicaId) {
    for (int index = 0; index < replicators.size(); index++) {
      if (replicators.get(index).getTarget().replicaId() == replicaId) {
        return replicators.get(index);
      }
    }
    return null;
  }
}
