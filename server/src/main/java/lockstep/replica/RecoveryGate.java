package lockstep.replica;

import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.raft.Member;
import lockstep.raft.Membership;

/** Decides when enough peers have vouched for this node's disk for a replica to take part. */
final class RecoveryGate {
  private RecoveryGate() {}

  /**
   * Returns whether all other voters have answered or, once {@code hasTimeoutPassed}, a majority
   * that includes this node. Waiting for all would let one dead node block every restart.
   */
  static boolean isOpen(Membership membership, PeerDirectory directory, boolean hasTimeoutPassed) {
    int answeredCount = 0;
    for (Member voter : membership.getVoters()) {
      Peer peer = directory.findPeer(voter.nodeId());
      if (voter.nodeId() == directory.getOwnNodeId() || (peer != null && peer.hasAnswered())) {
        answeredCount++;
      }
    }
    return answeredCount
        >= (hasTimeoutPassed ? membership.getQuorumSize() : membership.getVoters().size());
  }
}
