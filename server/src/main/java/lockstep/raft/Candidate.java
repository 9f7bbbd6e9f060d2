package lockstep.raft;

import org.jspecify.annotations.Nullable;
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

  
/** The election that this pre-vote follows. It continues until the term ends. */
private final @Nullable Candidate previousElection;

Candidate(RaftState state, boolean isPreVote, @Nullable Candidate previousElection) { this.previousElection = previousElection;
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

  /** Returns the election of the current term, if this replica stands in it. */
@Nullable Candidate findOpenElection() { return isPreVote ? previousElection : this; }

  void handleReply(ReplicaAddress source, VoteReply reply) { if (previousElection != null) { previousElection.handleReply(source, reply); }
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
