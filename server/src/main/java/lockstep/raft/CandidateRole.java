package lockstep.raft;

import java.util.HashSet;
import java.util.Set;
import lockstep.raft.RaftMessage.VoteReply;
import lockstep.raft.RaftMessage.VoteRequest;
import org.jspecify.annotations.Nullable;

/** Collects the votes of one election, or of the pre-vote before it. */
final class CandidateRole implements Role {
  private final RaftState state;
  private final boolean isPreVote;
  private final long electionTerm;
  private final Set<Long> grantedBy = new HashSet<>();
  private final Set<Long> refusedBy = new HashSet<>();

  /** The election that this pre-vote follows. It continues until the term ends. */
  private final @Nullable CandidateRole previousElection;

  CandidateRole(RaftState state, boolean isPreVote, @Nullable CandidateRole previousElection) {
    this.previousElection = previousElection;
    this.state = state;
    this.isPreVote = isPreVote;
    this.electionTerm = Math.max(state.getTerm() + 1, state.minElectionTerm);
    if (!isPreVote) {
      state.setVote(electionTerm, state.replicaId);
    }
    grantedBy.add(state.replicaId);
    VoteRequest request =
        new VoteRequest(electionTerm, state.log.getLastIndex(), state.log.getLastTerm(), isPreVote);
    for (Member voter : state.getMembership().getVoters()) {
      if (voter.replicaId() != state.replicaId) {
        state.send(voter.getAddress(), request);
      }
    }
  }

  /** Returns the election of the current term, if this replica stands in it. */
  @Nullable CandidateRole findOpenElection() {
    return isPreVote ? previousElection : this;
  }

  void handleReply(ReplicaAddress source, VoteReply reply) {
    if (previousElection != null) {
      previousElection.handleReply(source, reply);
    }
    if (reply.isPreVote() == isPreVote && reply.term() == electionTerm) {
      (reply.isGranted() ? grantedBy : refusedBy).add(source.replicaId());
    }
  }

  /** Returns whether the live voters that have not refused form a majority. */
  boolean canWin() {
    Membership membership = state.getMembership();
    return membership.getVoters().stream()
            .filter(
                voter ->
                    !refusedBy.contains(voter.replicaId())
                        && state.host.isNodeAlive(voter.nodeId()))
            .count()
        >= membership.getQuorumSize();
  }

  /** Returns whether this replica has won the election of the current term, not just a pre-vote. */
  boolean isElected() {
    CandidateRole election = findOpenElection();
    return election != null && election.hasWon();
  }

  boolean hasWon() {
    Membership membership = state.getMembership();
    return state.isVoteSynced()
        && grantedBy.stream().filter(membership::isVoter).count() >= membership.getQuorumSize();
  }
}
