package lockstep.replica.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import lockstep.peer.PeerDirectory;
import lockstep.peer.RestartProver;
import lockstep.raft.LogPrefix;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftMessage;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.replica.context.ReplicaMessage.LogReport;
import lockstep.replica.context.ReplicaMessage.ReplicaSummary;
import lockstep.shard.link.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica safe if its files were rolled back, which they do not show. It may have forgotten
 * votes and acknowledged entries, so it asks the other voters for their terms and logs, and
 *
 * <ol>
 *   <li>handles no Raft message until their reports must include everything that it forgot;
 *   <li>then casts no vote in any reported term;
 *   <li>supports no candidate, itself included, whose log is behind the most recent reported one.
 * </ol>
 *
 * <p>The replica is verified once its own log has reached that one, or once a restart proof shows
 * that it forgot nothing. The reporter of that log may be unable to lead or to vote.
 * journal/rolled-back-disks.md has the alternatives.
 */
public final class RecoveryGate {
  /**
   * The first election after a restart skips a random number of terms below this. If all disks were
   * rolled back, it then rarely repeats a lost term, whose receipts would fit the new log.
   */
  private static final long RANDOM_TERM_BOUND = 1 << 10;

  private static final Comparator<LogPrefix> BY_RECENCY =
      Comparator.comparing(LogPrefix::getLastEntryId);

  private final int shard;
  private final RaftReplica raft;
  private final ForkDetector forkDetector;
  private final ReplicaContext context;
  private final PeerDirectory directory;
  private final long startNanos;
  private final Map<Integer, LogReport> reportsByNode = new TreeMap<>();

  /** The end of a log that has every committed entry; null while the gate is closed. */
  private @Nullable LogPrefix requiredLog;

  private List<Integer> awaitedNodeIds = List.of();
  private boolean isBehindQuarantine;
  private boolean isVerified;
  private boolean isForced;
  private long nextQueryNanos;
  private long latestLogTerm;

  RecoveryGate(int shard, RaftReplica raft, ForkDetector forkDetector, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.forkDetector = forkDetector;
    this.context = context;
    directory = context.getServices().directory();
    startNanos = context.nanoTime();
    nextQueryNanos = startNanos;
  }

  /** Returns whether an operator has accepted a loss of data between the two terms. */
  public static boolean hasSkippedTerms(long earlierTerm, long laterTerm) {
    return laterTerm - earlierTerm > TermSkip.MIN_TERM_COUNT / 2;
  }

  /**
   * Returns whether the gate stays closed because only quarantined files have a committed entry.
   */
  boolean isBehindQuarantine() {
    return isBehindQuarantine;
  }

  boolean isOpen() {
    return requiredLog != null;
  }

  boolean isVerified() {
    return isVerified;
  }

  /** Returns the nodes without whose reports the replica cannot be verified. */
  List<Integer> getAwaitedNodeIds() {
    return awaitedNodeIds;
  }

  /** Returns the last term of the most recent reported log. */
  long getLatestLogTerm() {
    return latestLogTerm;
  }

  boolean admitsMessage(RaftMessage message) {
    if (isVerified) {
      return true;
    }
    return requiredLog != null
        && (!(message instanceof RaftMessage.VoteRequest request)
            || reachesRequiredLog(request.lastTerm(), request.lastIndex()));
  }

  boolean allowsLeadership() {
    return isVerified
        || reachesRequiredLog(raft.getLog().getLastTerm(), raft.getLog().getLastIndex());
  }

  /** Returns what this replica reports to the gates of others. */
  ReplicaSummary createSummary() {
    RaftLog log = raft.getLog();
    // Only a voter can be elected, so no log might ever reach the end of another's. Whatever was
    // committed without this replica's vote, a voter has too.
    Member own = raft.getMembership().findMember(raft.getReplicaId());
    long index =
        own == null
            ? Math.max(raft.getCommitIndex(), log.getLastMembershipIndex() - 1)
            : own.isVoter() ? log.getLastIndex() : raft.getCommitIndex();
    return new ReplicaSummary(
        raft.getTerm(),
        log.getPrefix(Math.max(index, log.getBaseIndex())),
        forkDetector.getHistoryId(),
        isVerified,
        raft.getLeader() != null);
  }

  void handleNodeConnected(int nodeId) {
    if (!isVerified) {
      context.getBatch().addMessage(nodeId, new ReplicaMessage.LogQuery(shard));
    }
  }

  void handleReport(int nodeId, LogReport report) {
    if (!isVerified) {
      reportsByNode.put(nodeId, report);
    }
  }

  void handleTick() {
    if (isVerified) {
      return;
    }
    evaluateReports(/* skip= */ null);
    if (context.nanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = context.nanoTime() + context.getServices().timeouts().getFailureNanos() / 2;
      // This replica's membership may be outdated, so any node may be a voter.
      directory.getPeers().forEach(peer -> handleNodeConnected(peer.getNodeId()));
    }
  }

  /** Reports that a forced recovery in this process created the replica, as the sole voter. */
  void markForced() {
    isForced = true;
  }

  /** Stops waiting for absent voters if a majority has reported, at an operator's risk. */
  void skipAbsentVoters(TermSkip skip) {
    if (!awaitedNodeIds.isEmpty() || isBehindQuarantine) {
      evaluateReports(skip);
    }
  }

  /** {@code skip} is null unless an operator accepts the risk of a loss. */
  private void evaluateReports(@Nullable TermSkip skip) {
    // A live peer has also compared this node's disk with the positions that it saw, and stores its
    // host id.
    reportsByNode.keySet().removeIf(nodeId -> !directory.isAlive(nodeId));
    List<ReplicaSummary> summaries = new ArrayList<>(List.of(createSummary()));
    for (LogReport report : reportsByNode.values()) {
      if (report.summary() != null
          && !isFromSupersededRecovery(report.summary())
          && !isFromMinorityHistory(report.summary())) {
        summaries.add(report.summary());
      }
    }
    LogPrefix latestLog = summaries.stream().map(ReplicaSummary::log).max(BY_RECENCY).orElseThrow();
    latestLogTerm = latestLog.term();
    long highestTerm = summaries.stream().mapToLong(ReplicaSummary::term).max().orElseThrow();
    if (reportsByNode.values().stream().anyMatch(this::isFromLaterRecovery)) {
      // A forced recovery has replaced this replica, and the shard's route will stop it.
      return;
    }
    Membership membership = latestLog.membership();
    boolean hasTimeoutPassed =
        context.nanoTime() - startNanos > context.getServices().timeouts().getElectionNanos();
    List<Integer> absentNodeIds = findAbsentNodeIds(membership, hasTimeoutPassed);
    boolean hasMajority =
        membership.getVoters().stream().filter(this::hasReported).count()
            >= membership.getQuorumSize();
    boolean hasProvenMajority = hasMajority && isProven(membership);
    boolean hasEnoughReports = absentNodeIds.isEmpty() || (hasProvenMajority && hasTimeoutPassed);
    isBehindQuarantine = hasEnoughReports && !isOpen() && hasQuarantinedCommitAfter(latestLog);
    if ((hasEnoughReports && !isBehindQuarantine) || hasVerifiedMajority(membership, highestTerm)) {
      open(latestLog, highestTerm);
    } else if (skip != null && hasMajority) {
      raft.abstainThrough(skip.skipTerms(highestTerm));
      open(latestLog, highestTerm);
    } else {
      awaitedNodeIds = hasProvenMajority || isForced ? List.of() : absentNodeIds;
    }
    if (allowsLeadership() || (isOpen() && hasProvenMajority && hasTimeoutPassed)) {
      isVerified = true;
      awaitedNodeIds = List.of();
      reportsByNode.clear();
    }
  }

  /** Such a group has the same epoch, so its terms cannot be compared with this one's. */
  private boolean isFromSupersededRecovery(ReplicaSummary summary) {
    return compareRecovery(summary.log().membership().nextReplicaId()) < 0
        && Epochs.getEpoch(summary.log().term()) == Epochs.getEpoch(raft.getReplicaId());
  }

  /** Such a voter has acknowledged no entry of this replica's history since the two forked. */
  private boolean isFromMinorityHistory(ReplicaSummary summary) {
    return forkDetector.isOtherHistory(summary.historyId()) && forkDetector.hasLiveMajority();
  }

  private boolean isFromLaterRecovery(LogReport report) {
    return report.summary() != null && compareRecovery(report.minReplicaId()) > 0;
  }

  private int compareRecovery(long replicaId) {
    return Long.compare(Epochs.getRecoveryId(replicaId), Epochs.getRecoveryId(raft.getReplicaId()));
  }

  /** Returns the nodes that may be voters of a later membership and have not reported, in order. */
  private List<Integer> findAbsentNodeIds(Membership membership, boolean hasTimeoutPassed) {
    // A learner may have been promoted since, and have formed a majority with rolled-back voters.
    Set<Integer> nodeIds = new TreeSet<>();
    membership.members().stream()
        .filter(member -> !hasReported(member))
        .forEach(member -> nodeIds.add(member.nodeId()));
    if (membership.getVoters().size() == 1 && directory.getDescriptor().replicaCount() > 1) {
      // A sole voter adds members alone. A forced recovery has given up the disconnected nodes.
      directory.getPeers().stream()
          .filter(peer -> !reportsByNode.containsKey(peer.getNodeId()))
          .filter(
              peer -> !isForced || !hasTimeoutPassed || (peer.isAlive() && peer.reachesThisNode()))
          .forEach(peer -> nodeIds.add(peer.getNodeId()));
    }
    return List.copyOf(nodeIds);
  }

  private boolean hasQuarantinedCommitAfter(LogPrefix latestLog) {
    return reportsByNode.values().stream()
        .map(LogReport::quarantinedCommit)
        .anyMatch(commit -> commit != null && commit.compareTo(latestLog.getLastEntryId()) > 0);
  }

  private boolean hasReported(Member voter) {
    if (voter.nodeId() == directory.getOwnNodeId()) {
      return true;
    }
    LogReport report = reportsByNode.get(voter.nodeId());
    // A voter that has deleted its replica proves a later membership, which no report shows yet.
    return report != null
        && (report.incarnation() != voter.incarnation()
            || report.minReplicaId() <= voter.replicaId());
  }

  /**
   * Every earlier quorum has a member in such a majority. It must include the leader, which may
   * still count an acknowledgement that this replica has forgotten.
   */
  private boolean hasVerifiedMajority(Membership membership, long highestTerm) {
    int verifiedCount = 0;
    boolean hasLeader = false;
    for (Member voter : membership.getVoters()) {
      LogReport report = reportsByNode.get(voter.nodeId());
      ReplicaSummary summary = report == null ? null : report.summary();
      if (report != null
          && summary != null
          && summary.isVerified()
          && report.minReplicaId() == voter.replicaId()) {
        verifiedCount++;
        hasLeader |= summary.isLeader() && summary.term() == highestTerm;
      }
    }
    return hasLeader && verifiedCount >= membership.getQuorumSize();
  }

  private boolean isProven(Membership latestMembership) {
    // The disk's own membership counts too: a run that it lacks may have changed that.
    return directory.isFirstBoot()
        || (!isForced
            && hasHostIdQuorum(latestMembership)
            && hasHostIdQuorum(raft.getMembership())
            && context.getServices().prover().isProven(shard));
  }

  /**
   * Returns whether a reporting peer would have the host id of a run on another host. Such a run
   * had a majority of the other voters store it, or all nodes if this one is the sole voter.
   */
  private boolean hasHostIdQuorum(Membership membership) {
    RestartProver prover = context.getServices().prover();
    int voterCount = membership.getVoters().size();
    if (voterCount == 1) {
      return directory.getDescriptor().replicaCount() > 1
          && reportsByNode.keySet().stream().anyMatch(prover::canConfirm);
    }
    int absentCount = 0;
    int unverifiedCount = 0;
    for (Member voter : membership.getVoters()) {
      LogReport report = reportsByNode.get(voter.nodeId());
      if (report == null || !prover.canConfirm(voter.nodeId())) {
        absentCount += voter.nodeId() == directory.getOwnNodeId() ? 0 : 1;
      } else if (report.summary() == null || !report.summary().isVerified()) {
        unverifiedCount++;
      }
    }
    // Unverified peers may be rolled back too, as far as that leaves the damage a minority.
    int maxDamagedPeerCount = Math.max(0, (voterCount - 1) / 2 - 1);
    return absentCount + Math.min(unverifiedCount, maxDamagedPeerCount)
        < membership.getQuorumSize();
  }

  private void open(LogPrefix latestLog, long highestTerm) {
    isBehindQuarantine = false;
    awaitedNodeIds = List.of();
    if (requiredLog == null) {
      if (directory.isFirstBoot()) {
        isVerified = true;
      } else {
        raft.abstainThrough(highestTerm);
        raft.setMinElectionTerm(raft.getTerm() + 1 + context.nextRandom(RANDOM_TERM_BOUND));
      }
      raft.start();
    }
    // Each sufficient set of reports is safe, and a reported entry may never commit.
    if (requiredLog == null || BY_RECENCY.compare(latestLog, requiredLog) < 0) {
      requiredLog = latestLog;
    }
  }

  private boolean reachesRequiredLog(long lastTerm, long lastIndex) {
    return requiredLog != null
        && BY_RECENCY.compare(
                new LogPrefix(lastIndex, lastTerm, requiredLog.membership()), requiredLog)
            >= 0;
  }
}
