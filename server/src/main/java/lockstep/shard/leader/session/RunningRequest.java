package lockstep.shard.leader.session;

/** A pending request whose operation is in the leader's memory. */
public abstract class RunningRequest {
  /** The size of the operation, for the limit on a session's unanswered requests. */
  final int bytes;

  /** The memory that {@link LeaderSession#countRunningRequest} has counted. */
  int heapBytes;

  /** The {@link LeaderSession#attachCount} when the request started. */
  int attachCount;

  protected RunningRequest(int bytes) {
    this.bytes = bytes;
  }

  /** Forgets the request, which has completed or whose session has ended. Appends nothing. */
  protected abstract void stop();
}
