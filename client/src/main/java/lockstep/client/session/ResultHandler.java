package lockstep.client.session;

import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of one request. It gets one result or failure, on the event loop. */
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

  /** Returns the thread that submits a call, whose transactions follow its ordered calls, or 0. */
  default long getThreadId() {
    return 0;
  }

  /** Returns null if an ordered call is not repeated when a server asks for a class. */
  default @Nullable CallRepeater getRepeater() {
    return null;
  }

  /** Precedes a result after which a resubmission of the call must repeat {@code values}. */
  default void handleRecordedValues(RecordedValues values) {}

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
