package lockstep.client.session;

/** An operation in progress. */
public interface Cancellable {
  /** Asks to end the operation, which may still complete normally. Thread-safe and idempotent. */
  void cancel();
}
