package lockstep.shard.leader;

/** A pending request whose operation is in the leader's memory. */
interface RunningRequest {
  /** Returns the size of the operation. */
  int getBytes();

  /** Forgets the request, which has completed or whose session has ended. Appends nothing. */
  void stop();
}
