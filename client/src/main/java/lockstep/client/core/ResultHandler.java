package lockstep.client.core;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of one request. Exactly one method is called, once, on the event loop. */
public interface ResultHandler extends FailureHandler {
  /** The shard answered. {@code result} is never {@link Result.NotApplied}. */
  void handleResult(Result result);

  /** Returns whether a put that its shard refuses ends in that result, instead of waiting. */
  default boolean acceptsRefusal() {
    return false;
  }

  /** Returns whether the keys of a transaction are only predicted, even if there is just one. */
  default boolean areKeysPredicted() {
    return false;
  }

  /**
   * Returns the channels on which a transaction follows the pending puts of its thread, or null if
   * its operation lists them.
   */
  default @Nullable List<ObjectName> getPutChannels() {
    return null;
  }

  /**
   * Returns the channels that a transaction captures. They come first if its thread has pending
   * puts on more channels than its operation can list.
   */
  default List<ObjectName> getCapturedChannels() {
    return List.of();
  }

  /** Returns the thread whose puts a transaction follows, or 0 for the one that submits it. */
  default long getCallerThreadId() {
    return 0;
  }

  /** Returns a handler that runs {@code action} whatever the outcome. */
  static ResultHandler onCompletion(Runnable action) {
    return new ResultHandler() {
      @Override
      public void handleResult(Result result) {
        action.run();
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        action.run();
      }
    };
  }
}
