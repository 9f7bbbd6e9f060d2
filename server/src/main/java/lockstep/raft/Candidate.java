package lockstep.raft;

import java.util.HashSet;
import java.util.Set;
import lockstep.raft.RaftMessage.VoteReply;
import lockstep.raft.RaftMessage.VoteRequest;

/** Collects the votes of one election, or of the pre-vote before it. */
final class Candidate implements Role {
  private final RaftState state;
  private final boolean isPreVote;
  private final long electionTerm;
  private final Set<Long> grantedBy = new HashSet<>();

  Candidate(RaftState state, boolean isPreVote) {
    this.state = state;
    this.isPreVote = isPreVote;
    this.electionTerm = state.getTerm() + 1;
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

  boolean isPreVote() {
    return isPreVote;
  }

  void handleReply(ReplicaAddress source, VoteReply reply) {
    if (reply.isGranted() && reply.isPreVote() == isPreVote && reply.term() == electionTerm) {
      grantedBy.add(source.replicaId());
    }
  }

  boolean hasWon() {
    Membership membership = state.getMembership();
    return state.isVoteSynced()
        && grantedBy.stream().filter(membership::isVoter).count() >= membership.getQuorumSize();
  }
}
