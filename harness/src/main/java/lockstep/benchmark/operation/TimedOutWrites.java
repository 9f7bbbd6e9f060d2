package lockstep.benchmark.operation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import lockstep.client.runtime.OutcomeUnknownException;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import org.jspecify.annotations.Nullable;

/** Learns the outcome of each write that times out, so that an audit can expect exact values. */
final class TimedOutWrites {
  private static final int MAX_RESOLUTION_COUNT = 60;

  /** Resolving blocks. */
  private static final Executor RESOLVER =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "outcome-resolver");
            thread.setDaemon(true);
            return thread;
          });

  /** The failure of a write whose outcome is known. */
  static final class TimedOutException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final boolean isApplied;

    TimedOutException(boolean isApplied, Throwable cause) {
      super(
          cause.toString(), cause, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.isApplied = isApplied;
    }
  }

  private TimedOutWrites() {}

  /**
   * Passes the result of {@code write} to {@code recorder} if it takes effect, also after its
   * timeout. The future then ends, with a {@link TimedOutException} unless it succeeded in time.
   */
  static CompletableFuture<?> recordResult(
      CompletableFuture<?> write, Consumer<@Nullable Object> recorder) {
    return write
        .<@Nullable Void>thenApply(
            result -> {
              recorder.accept(result);
              return null;
            })
        .exceptionallyCompose(failure -> resolveFailure(getCause(failure), recorder));
  }

  /** Returns the exception that {@code failure} of a future stands for. */
  static Throwable getCause(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  private static CompletableFuture<@Nullable Void> resolveFailure(
      Throwable failure, Consumer<@Nullable Object> recorder) {
    if (failure instanceof OutcomeUnknownException unknown) {
      return CompletableFuture.runAsync(
          () -> {
            OutcomeUnknownException.Outcome outcome = awaitOutcome(unknown);
            if (outcome.isApplied()) {
              recorder.accept(outcome.result());
            }
            throw new TimedOutException(outcome.isApplied(), unknown);
          },
          RESOLVER);
    }
    boolean isRefused =
        failure instanceof LockstepException error && error.getType() == ErrorType.UNAVAILABLE;
    return CompletableFuture.failedFuture(
        isRefused ? new TimedOutException(false, failure) : failure);
  }

  private static OutcomeUnknownException.Outcome awaitOutcome(OutcomeUnknownException unknown) {
    for (int count = 1; ; count++) {
      try {
        return unknown.resolveOutcome();
      } catch (OutcomeUnknownException stillUnknown) {
        if (count == MAX_RESOLUTION_COUNT) {
          throw stillUnknown;
        }
      }
    }
  }
}
