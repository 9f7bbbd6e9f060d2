package lockstep.raft;

/**
 * The timeouts of Raft, all derived from the node's failure timeout. The failure detector starts
 * nearly all elections, so the per-shard timeouts are long, and a busy event loop causes none.
 */
public record RaftTimeouts(long failureNanos) {

  /** Silence after which a follower abandons a leader whose node is alive, and the reverse. */
  public long getElectionNanos() {
    return 8 * failureNanos;
  }

  /** Replaces {@link #getElectionNanos} while long calls explain the silence. */
  public long getBlockedElectionNanos() {
    return 8 * getElectionNanos();
  }

  public long getHeartbeatNanos() {
    return failureNanos;
  }

  /** Delay between the first campaigns of successive voters, which avoids split votes. */
  public long getStaggerNanos() {
    return failureNanos / 5;
  }

  /** Time for which a node must have been healthy before leaders or replicas move to it. */
  public long getSettlingNanos() {
    return 20 * failureNanos;
  }

  /** Time for which a leader accepts no commands while the target of a hand-over catches up. */
  public long getTransferNanos() {
    return failureNanos;
  }
}
