package lockstep.raft;

import java.util.Objects;
import java.util.function.Supplier;
import lockstep.invariant.Invariants;
import lockstep.raft.RaftMessage.Append;
import lockstep.raft.RaftMessage.AppendRejected;
import lockstep.raft.RaftMessage.LogSuffix;
import lockstep.raft.RaftMessage.SnapshotRequired;
import lockstep.raft.RaftMessage.VoteReply;
import lockstep.raft.RaftMessage.VoteRequest;
import lockstep.time.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * The Raft protocol for one replica, with no I/O of its own. This class owns the transitions
 * between roles. After each call the host inspects {@link #getLeader} and {@link #getCommitIndex}.
 */
public final class RaftReplica {
  private static final int NO_NODE = -1;
  private static final String NO_LEADER_CAUSE = "no leader was known";

  private record RefusedPreVote(ReplicaAddress source, VoteRequest request, long nanos) {}

  /** A vote for another replica, or for this one if {@code candidate} is null. */
  private record CastVote(@Nullable ReplicaAddress candidate, long nanos) {}

  private final RaftState state;
  private final RaftHost host;
  private final ElectionTimer electionTimer;
  private final SuffixRelay suffixRelay;
  private Role role;
  private String electionCause = NO_LEADER_CAUSE;
  private boolean isHandOver;
  private @Nullable RefusedPreVote refusedPreVote;

  /** This replica's vote in the current term, until the term has a leader. */
  private @Nullable CastVote undecidedVote;

  public RaftReplica(SavedState saved, RaftHost host, Timeouts timeouts) {
    this.host = host;
    state = new RaftState(saved, host, timeouts);
    electionTimer = new ElectionTimer(state);
    suffixRelay = new SuffixRelay(state);
    role = new FollowerRole(state);
  }

  public long getReplicaId() {
    return state.replicaId;
  }

  public long getTerm() {
    return state.getTerm();
  }

  public long getVotedFor() {
    return state.getVotedFor();
  }

  public long getCommitIndex() {
    return state.getCommitIndex();
  }

  public RaftLog getLog() {
    return state.log;
  }

  /** Returns the latest membership, committed or not. */
  public Membership getMembership() {
    return state.getMembership();
  }

  /** Returns the current term of leadership, or null if this replica does not lead. */
  public @Nullable LeaderRole getLeader() {
    return role instanceof LeaderRole leader ? leader : null;
  }

  public boolean isCandidate() {
    return role instanceof CandidateRole;
  }

  /** Returns why this replica last stood for election, as a clause for the log. */
  public String getElectionCause() {
    return electionCause;
  }

  /** Returns whether this replica last stood for election because its leader asked it to. */
  public boolean isHandOver() {
    return isHandOver;
  }

  /** Throws if the replica's state contradicts Raft. Call it between inputs. */
  public void checkInvariants() {
    RaftLog log = state.log;
    Invariants.checkOrder("base index", log.getBaseIndex(), "commit index", getCommitIndex());
    Invariants.checkOrder("commit index", getCommitIndex(), "last index", log.getLastIndex());
    Invariants.checkOrder("synced index", log.getSyncedIndex(), "last index", log.getLastIndex());
    Invariants.checkOrder("last term", log.getLastTerm(), "current term", getTerm());
    if (role instanceof LeaderRole) {
      Invariants.checkOrder("the leader's term", getTerm(), "last term", log.getLastTerm());
      Invariants.check(
          getVotedFor() == state.replicaId,
          "leader %d has voted for %d",
          state.replicaId,
          getVotedFor());
    }
  }

  /** Starts the election timer. Call it before the first message or tick. */
  public void start() {
    electionTimer.scheduleByRank(NO_NODE);
  }

  /** Makes this replica stand in no term below {@code term}, until it hears from a leader. */
  public void setMinElectionTerm(long term) {
    state.minElectionTerm = term;
  }

  /** Makes this replica vote for no other in any term up to {@code term}. */
  public void abstainThrough(long term) {
    if (term > getTerm()) {
      enterTerm(term);
    }
    if (term > 0 && term == getTerm() && getVotedFor() == 0) {
      state.setVote(term, state.replicaId);
    }
  }

  /**
   * Returns whether {@code message} shows a current leader whose log differs from an entry that
   * this replica knows to be committed, or has one of its terms from another leader. That takes the
   * loss of data on a majority.
   */
  public boolean contradictsCommittedLog(RaftMessage message) {
    if (!(message instanceof Append append) || append.term() < getTerm()) {
      return false;
    } else if (hasOtherTermId(append)) {
      return true;
    }
    long index = Math.min(getCommitIndex(), append.previousIndex() + append.entries().size());
    if (index < append.previousIndex()) {
      return false;
    }
    long term =
        index == append.previousIndex()
            ? append.previousTerm()
            : append.entries().get((int) (index - append.previousIndex() - 1)).term();
    long baseIndex = state.log.getBaseIndex();
    return index < baseIndex
        ? term > state.log.getTerm(baseIndex)
        : term != state.log.getTerm(index);
  }

  private boolean hasOtherTermId(Append append) {
    for (LogEntry entry : append.entries()) {
      if (state.log.hasOtherTermId(entry.term(), entry.readTermId())) {
        return true;
      }
    }
    return state.log.hasOtherTermId(append.previousTerm(), append.previousTermId());
  }

  public void handleMessage(ReplicaAddress source, RaftMessage message) {
    if (message instanceof VoteRequest request && request.isPreVote()) {
      handlePreVote(source, request);
      return;
    }
    boolean isPreVoteGrant =
        message instanceof VoteReply reply && reply.isPreVote() && reply.isGranted();
    if (message.term() > getTerm() && !isPreVoteGrant) {
      enterTerm(message.term());
    }
    if (message.term() < getTerm()) {
      if (message.isFromLeader()) {
        state.send(source, new AppendRejected(getTerm(), 0, 0, 0));
      }
    } else if (message.isFromLeader()) {
      handleLeaderMessage(source, message);
    } else if (message instanceof VoteRequest request) {
      handleVoteRequest(source, request);
    } else if (message instanceof LogSuffix suffix) {
      handleLogSuffix(suffix);
    } else if (message instanceof VoteReply reply) {
      if (role instanceof CandidateRole candidate) {
        candidate.handleReply(source, reply);
        advanceElection();
      }
    } else if (role instanceof LeaderRole leader && !isStaleTermNotice(message)) {
      leader.handleReply(source, message);
    }
  }

  /** Reports that the write-ahead log is durable below {@code syncedPosition}. */
  public void handleSynced(long syncedPosition) {
    boolean wasVoteSynced = state.isVoteSynced();
    state.markSynced(syncedPosition);
    if (!wasVoteSynced && state.isVoteSynced()) {
      electionTimer.extendAfterSync();
    }
    if (role instanceof LeaderRole leader) {
      leader.advanceQuorumState();
    } else if (role instanceof CandidateRole) {
      advanceElection();
    }
  }

  /** Returns whether {@link #handleSynced} is urgent. Otherwise it may wait for the next input. */
  public boolean isAwaitingSync() {
    return !state.isVoteSynced()
        || (role instanceof LeaderRole leader && leader.isCommitAwaitingSync());
  }

  public void handleTick() {
    if (role instanceof LeaderRole leader) {
      leader.handleTick();
      if (!leader.hasActiveQuorum()) {
        stepDown();
      }
    } else if (role instanceof FollowerRole follower && follower.isLeaderSilent()) {
      abandonLeader(follower, "sent no heartbeat");
    } else {
      campaignIfDue();
    }
  }

  /** Reports that the leader of the current term has stepped down. */
  public void handleResignation() {
    if (role instanceof FollowerRole follower && follower.getLeader() != null) {
      abandonLeader(follower, "resigned");
    }
  }

  public void handleNodeFailure(int nodeId) {
    if (role instanceof FollowerRole follower
        && follower.getLeader() != null
        && follower.getLeader().nodeId() == nodeId) {
      abandonLeader(follower, "is down");
    }
  }

  /** Reports a new connection to or from {@code nodeId}; earlier messages may have been lost. */
  public void handleNodeConnected(int nodeId) {
    if (role instanceof LeaderRole leader) {
      leader.handleNodeConnected(nodeId);
    } else if (role instanceof FollowerRole follower) {
      follower.handleNodeConnected(nodeId);
    }
  }

  /** Gives up leadership or candidacy within the current term. */
  public void stepDown() {
    becomeFollower();
    electionCause = NO_LEADER_CAUSE;
    isHandOver = false;
    undecidedVote = null;
    electionTimer.scheduleAfterVote();
  }

  /**
   * Accounts for a snapshot of {@code prefix} that is already durable. Returns whether the log had
   * to be discarded, in which case the state machine must be loaded from the snapshot.
   */
  public boolean installSnapshot(LogPrefix prefix) {
    boolean isCovered =
        prefix.index() <= getCommitIndex() || state.log.contains(prefix.index(), prefix.term());
    if (prefix.term() > getTerm()) {
      enterTerm(prefix.term());
    }
    if (!isCovered) {
      stepDown();
      state.log.reset(prefix);
      host.saveReset(prefix);
    }
    state.advanceCommitIndex(prefix.index());
    return !isCovered;
  }

  /** A rejection of index 0, which every log contains, only tells a deposed leader the term. */
  private static boolean isStaleTermNotice(RaftMessage message) {
    return message instanceof AppendRejected rejected && rejected.previousIndex() == 0;
  }

  private FollowerRole becomeFollower() {
    return changeRole(FollowerRole.class, () -> new FollowerRole(state));
  }

  /** The only change of role. It checks first, because a role's constructor already sends. */
  private <T extends Role> T changeRole(Class<T> type, Supplier<T> constructor) {
    if (!role.canChangeTo(type)) {
      throw new IllegalStateException(
          "replica %d cannot change from %s to %s in term %d"
              .formatted(
                  state.replicaId,
                  role.getClass().getSimpleName(),
                  type.getSimpleName(),
                  getTerm()));
    }
    if (role instanceof LeaderRole leader) {
      leader.stop();
    }
    T next = constructor.get();
    role = next;
    return next;
  }

  private void enterTerm(long term) {
    state.setVote(term, 0);
    stepDown();
  }

  private void handleLeaderMessage(ReplicaAddress source, RaftMessage message) {
    if (role instanceof LeaderRole) {
      throw new IllegalStateException(
          "replicas " + state.replicaId + " and " + source.replicaId() + " lead term " + getTerm());
    }
    if (!host.isNodeAlive(source.nodeId())) {
      // The report of the failure overtook this message, which must not cancel the election.
      return;
    }
    FollowerRole follower = role instanceof FollowerRole current ? current : becomeFollower();
    undecidedVote = null;
    state.minElectionTerm = 0;
    if (follower.getLeader() == null) {
      electionTimer.resetBackoff();
    }
    follower.recordContact(source);
    if (message instanceof Append append) {
      follower.handleAppend(source, append);
    } else if (message instanceof SnapshotRequired required) {
      follower.handleSnapshotRequired(source, required);
    } else if (canCampaign()) {
      electionCause = "node " + source.nodeId() + " handed over";
      isHandOver = true;
      startElection(false);
    }
  }

  private void handlePreVote(ReplicaAddress source, VoteRequest request) {
    if (hasLiveLeader()) {
      // The candidate may have detected a failure a moment before this node does.
      refusedPreVote = new RefusedPreVote(source, request, host.nanoTime());
      state.send(source, new VoteReply(getTerm(), true, false));
      return;
    }
    boolean isUpToDate = state.isCandidateUpToDate(request);
    boolean isGranted = isUpToDate && request.term() > getTerm();
    state.send(source, new VoteReply(isGranted ? request.term() : getTerm(), true, isGranted));
    if (request.term() <= getTerm()) {
      return;
    }
    boolean isPreVoting = role instanceof CandidateRole && undecidedVote == null;
    boolean isPreferred = state.getMembership().precedes(source.replicaId(), state.replicaId);
    if (isPreferred && (isUpToDate || suffixRelay.tryRelay(source, request))) {
      // Two pre-votes that both succeed would split the vote.
      if (isPreVoting) {
        becomeFollower();
      }
      if (!isUpToDate) {
        electionTimer.scheduleAfterPreVote();
      }
    } else if (!isUpToDate && (role instanceof FollowerRole || isPreVoting)) {
      electionTimer.expire();
      campaignIfDue();
    }
  }

  private void handleLogSuffix(LogSuffix suffix) {
    if (role instanceof CandidateRole && suffixRelay.tryAppend(suffix)) {
      electionTimer.expire();
      campaignIfDue();
    }
  }

  private void handleVoteRequest(ReplicaAddress source, VoteRequest request) {
    boolean isGranted =
        (getVotedFor() == 0 || getVotedFor() == source.replicaId())
            && state.isCandidateUpToDate(request);
    if (isGranted && getVotedFor() == 0) {
      state.setVote(getTerm(), source.replicaId());
      undecidedVote = new CastVote(source, host.nanoTime());
    }
    state.send(source, new VoteReply(getTerm(), false, isGranted));
  }

  /** Returns whether this replica leads, or receives the log of a leader on a live node. */
  public boolean hasLiveLeader() {
    return role instanceof LeaderRole
        || (role instanceof FollowerRole follower
            && follower.getLeader() != null
            && host.isNodeAlive(follower.getLeader().nodeId()));
  }

  private void abandonLeader(FollowerRole follower, String cause) {
    int leaderNodeId = Objects.requireNonNull(follower.getLeader()).nodeId();
    electionCause = "the leader on node " + leaderNodeId + " " + cause;
    isHandOver = false;
    follower.forgetLeader();
    electionTimer.scheduleByRank(leaderNodeId);
    RefusedPreVote refused = refusedPreVote;
    refusedPreVote = null;
    campaignIfDue();
    // The first successor does not support a later one that only detected the failure sooner.
    if (role instanceof FollowerRole
        && refused != null
        && host.nanoTime() - refused.nanos() < state.timeouts.getFailureNanos()) {
      handlePreVote(refused.source(), refused.request());
    }
  }

  private boolean canCampaign() {
    return host.isReadyToLead() && state.getMembership().isVoter(state.replicaId);
  }

  private void campaignIfDue() {
    boolean hasLeader = role instanceof FollowerRole follower && follower.getLeader() != null;
    if (!hasLeader
        && electionTimer.isExpired()
        && state.isVoteSynced()
        && canCampaign()
        && !isElectionInProgress()) {
      undecidedVote = null;
      startElection(true);
    }
  }

  /**
   * A candidate that may still win gets as long as a silent leader, because busy loops are slow.
   */
  private boolean isElectionInProgress() {
    CastVote vote = undecidedVote;
    if (vote == null || host.nanoTime() - vote.nanos() > state.timeouts.getElectionNanos()) {
      return false;
    }
    return vote.candidate() != null
        ? host.isNodeAlive(vote.candidate().nodeId())
        : (role instanceof CandidateRole candidate && candidate.canWin());
  }

  private void startElection(boolean isPreVote) {
    CandidateRole openElection =
        isPreVote && role instanceof CandidateRole previous ? previous.findOpenElection() : null;
    changeRole(CandidateRole.class, () -> new CandidateRole(state, isPreVote, openElection));
    if (isPreVote) {
      electionTimer.scheduleAfterPreVote();
    } else {
      undecidedVote = new CastVote(null, host.nanoTime());
      electionTimer.scheduleAfterVote();
    }
    advanceElection();
  }

  private void advanceElection() {
    if (role instanceof CandidateRole candidate) {
      if (candidate.isElected()) {
        electionTimer.resetBackoff();
        changeRole(LeaderRole.class, () -> new LeaderRole(state));
      } else if (candidate.hasWon()) {
        startElection(false);
      }
    }
  }
}
