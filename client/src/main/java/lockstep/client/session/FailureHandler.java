package lockstep.client.session;

/** What the handlers of requests and of reads share. */
public interface FailureHandler {
  void handleFailure(RequestFailure failure);

  /**
   * Returns whether a transaction or a read ends in {@link RequestFailure.Kind#SHARD_UNREACHABLE}
   * instead of waiting for such a shard. Called once, on the thread that submits it.
   */
  default boolean failsFast() {
    return false;
  }
}
