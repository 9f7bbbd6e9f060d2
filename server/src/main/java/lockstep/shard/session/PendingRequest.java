package lockstep.shard.session;

/** The replicated effect of a request that was admitted and has no result yet. */
public interface PendingRequest {
  /**
   * A request with no replicated effect besides its sequence number. The leader keeps its operation
   * in memory, and a new leader takes it from the client's next copy.
   */
  PendingRequest DEFERRED = () -> {};

  /** Removes the request from whatever it waits in. */
  void cancel();

  /** Returns false if the request has taken effect, and only its reply is still to come. */
  default boolean isAbandonable() {
    return true;
  }

  /** Returns the positive size of a request that is parked in a channel, and otherwise 0. */
  default int getParkedBytes() {
    return 0;
  }
}
