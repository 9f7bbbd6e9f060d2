package lockstep.replica.recovery;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lockstep.peer.PeerDirectory;
import lockstep.raft.EntryId;
import lockstep.raft.Member;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.shard.link.Epochs;

/**
 * Detects the members whose history stems from another {@link TermSkip} with the same link epoch.
 * The order of two such histories' terms is arbitrary, so the number of their voters decides.
 */
final class ForkDetector {
  private final int shard;
  private final RaftReplica raft;
  private final ReplicaContext context;
  private final PeerDirectory directory;

  /** The members whose last report showed another history, or no replica. */
  private final Set<Long> excludedReplicaIds = new HashSet<>();

  private long historyId;

  /** The term of the last commit when {@code historyId} was computed. */
  private long commitTerm;

  ForkDetector(int shard, RaftReplica raft, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.context = context;
    directory = context.getServices().directory();
  }

  /**
   * Returns the first term in the link epoch of the last commit, or 0 if no term of an earlier link
   * epoch is known.
   */
  long getHistoryId() {
    long term = raft.getLog().getTerm(raft.getCommitIndex());
    if (term != commitTerm) {
      commitTerm = term;
      historyId = computeHistoryId(raft.getLog(), raft.getCommitIndex());
    }
    return historyId;
  }

  /** Returns the history id that {@code log} has if it is committed up to {@code index}. */
  static long computeHistoryId(RaftLog log, long index) {
    int linkEpoch = Epochs.getLinkEpoch(log.getTerm(index));
    long firstTerm = 0;
    for (EntryId start : log.listTermStarts(index)) {
      if (Epochs.getLinkEpoch(start.term()) < linkEpoch) {
        return firstTerm;
      }
      firstTerm = start.term();
    }
    return 0;
  }

  /** Returns whether this log and one with {@code otherId} have committed different entries. */
  boolean isOtherHistory(long otherId) {
    return otherId != 0 && Epochs.areOtherHistories(getHistoryId(), otherId);
  }

  /** Returns whether the live voters that may have this replica's history are a majority. */
  boolean hasLiveMajority() {
    return listRemainingVoters().stream().filter(voter -> directory.isAlive(voter.nodeId())).count()
        >= raft.getMembership().getQuorumSize();
  }

  /** Returns whether this replica's history lacks a majority even with the absent voters. */
  boolean isMinority() {
    return listRemainingVoters().size() < raft.getMembership().getQuorumSize();
  }

  /** Requests a report from each other voter. */
  void queryVoters() {
    raft.getMembership().getVoters().stream()
        .filter(voter -> voter.nodeId() != directory.getOwnNodeId())
        .forEach(
            voter ->
                context.getBatch().addMessage(voter.nodeId(), new ReplicaMessage.LogQuery(shard)));
  }

  void handleReport(int nodeId, ReplicaMessage.LogReport report) {
    Member member = raft.getMembership().findMemberOnNode(nodeId);
    if (member == null) {
      return;
    }
    if (report.summary() == null
        || report.minReplicaId() != member.replicaId()
        || isOtherHistory(report.summary().historyId())) {
      excludedReplicaIds.add(member.replicaId());
    } else {
      excludedReplicaIds.remove(member.replicaId());
    }
  }

  private List<Member> listRemainingVoters() {
    return raft.getMembership().getVoters().stream()
        .filter(voter -> !excludedReplicaIds.contains(voter.replicaId()))
        .toList();
  }
}
