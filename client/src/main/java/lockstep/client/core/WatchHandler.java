package lockstep.client.core;

import lockstep.client.session.RequestFailure;

/** Receives the events of one watch, in commit order, on the event loop. Values are encoded. */
public interface WatchHandler {
  /** Called first: every commit after {@code version} will be reported. */
  void handleStart(long version, byte[] value);

  /** One commit, or several after {@link #handleSkip}. */
  void handleChange(long version, byte[] oldValue, byte[] newValue);

  /**
   * Commits may have no event of their own: the watch fell too far behind, or its session expired.
   */
  default void handleSkip() {}

  /** The object's value has outgrown the client's memory. Changes resume once a value fits. */
  default void handleSuspension(RequestFailure reason) {}

  /** Called last: the object was deleted or, before {@link #handleStart}, does not exist. */
  void handleAbsent();

  /** Called last: the watch could not start, or the client was closed. */
  void handleFailure(RequestFailure failure);
}
