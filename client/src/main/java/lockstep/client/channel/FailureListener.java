package lockstep.client.channel;

/** Observes the failed attempts of a consumer's handler. */
public interface FailureListener {
  /**
   * Runs before {@code value} is given back or becomes a dead letter; may block.
   *
   * @param error what the handler threw, or a {@link java.util.concurrent.TimeoutException}
   * @param attempt the attempt number, from 1
   */
  void handleFailure(Object value, Throwable error, int attempt);
}
