package lockstep.raft;

import java.time.Duration;
import lockstep.time.Backoff;
import org.jspecify.annotations.Nullable;

/** Decides when a replica that has no leader starts its next pre-vote. */
final class ElectionTimer {

  private final RaftState state;
  private long deadlineNanos;
  private final Backoff voteBackoff;

  /** When the wait for an election began, until the sync of its vote has extended that wait. */
  private @Nullable Long voteNanos;

  ElectionTimer(RaftState state) {
    this.state = state;
    Duration failureTimeout = state.timeouts.failureTimeout();
    voteBackoff = new Backoff(failureTimeout.dividedBy(2), failureTimeout.multipliedBy(8));
    deadlineNanos = state.host.nanoTime();
  }

  boolean isExpired() {
    return state.host.nanoTime() - deadlineNanos >= 0;
  }

  void expire() {
    voteNanos = null;
    deadlineNanos = state.host.nanoTime();
  }

  /** Waits for the live voters that are preferred to this one, other than {@code failedNodeId}. */
  void scheduleByRank(int failedNodeId) {
    long rank =
        state
            .getMembership()
            .findPrecedingVoters(state.replicaId)
            .filter(voter -> voter.nodeId() != failedNodeId)
            .filter(voter -> state.host.isNodeAlive(voter.nodeId()))
            .count();
    deadlineNanos = state.host.nanoTime() + rank * state.timeouts.getStaggerNanos();
    voteBackoff.reset();
    voteNanos = null;
  }

  /** Waits for the answers to a pre-vote, which need no disk write. */
  void scheduleAfterPreVote() {
    scheduleRandomly(state.timeouts.getFailureNanos() / 2);
  }

  /** Waits for an election to finish; longer each time, in case the disks are slow. */
  void scheduleAfterVote() {
    scheduleRandomly(voteBackoff.getDelayNanos());
    voteBackoff.increaseDelay();
    voteNanos = state.host.nanoTime();
  }

  /**
   * Reports that the term has a leader, so earlier elections no longer lengthen the next wait. That
   * wait still covers a heartbeat interval, in which the leader of a later term makes itself known.
   */
  void resetBackoff() {
    voteBackoff.reset();
    voteBackoff.increaseDelay();
  }

  /** Adds the time that this replica's vote took to sync, and twice that for the other voters. */
  void extendAfterSync() {
    if (voteNanos != null) {
      long syncNanos = state.host.nanoTime() - voteNanos;
      deadlineNanos += syncNanos + Math.min(2 * syncNanos, state.timeouts.getElectionNanos());
      voteNanos = null;
    }
  }

  private void scheduleRandomly(long minDelayNanos) {
    deadlineNanos = state.host.nanoTime() + minDelayNanos + state.host.nextRandom(minDelayNanos);
  }
}
