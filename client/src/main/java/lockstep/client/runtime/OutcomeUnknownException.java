package lockstep.client.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * An operation timed out after it was sent, and may have been applied. Repeating it could apply it
 * twice: call {@link #resolveOutcome} instead.
 */
public final class OutcomeUnknownException extends LockstepException {
  private static final long serialVersionUID = 1;

  private final String subject;
  private final long timeoutNanos;
  private final transient CompletableFuture<Result> resolution;
  private final transient Function<Result, ? extends @Nullable Object> decoder;

  OutcomeUnknownException(
      String subject,
      String cause,
      long timeoutNanos,
      CompletableFuture<Result> resolution,
      Function<Result, ? extends @Nullable Object> decoder) {
    super(
        ErrorType.OUTCOME_UNKNOWN,
        subject
            + " may or may not have been applied: "
            + cause
            + "; pass this exception to resolve-outcome before repeating the operation");
    this.subject = subject;
    this.timeoutNanos = timeoutNanos;
    this.resolution = resolution;
    this.decoder = decoder;
  }

  /**
   * Whether an operation was applied.
   *
   * @param result what the operation returned, if it was applied
   */
  public record Outcome(boolean isApplied, @Nullable Object result) {}

  /**
   * Waits up to the client's timeout for the shard's answer. An operation that is reported as not
   * applied never will be. If the operation failed on the server, this throws its exception.
   *
   * @throws OutcomeUnknownException if the shard is still unreachable or the session has expired
   */
  public Outcome resolveOutcome() {
    Result result;
    try {
      result = resolution.copy().orTimeout(timeoutNanos, NANOSECONDS).join();
    } catch (CompletionException e) {
      String cause =
          resolution.isCompletedExceptionally()
              ? "its session ended before the shard answered, so only the data can tell"
              : "its shard is still unreachable";
      throw new OutcomeUnknownException(subject, cause, timeoutNanos, resolution, decoder);
    }
    return result instanceof Result.NotApplied
        ? new Outcome(false, null)
        : new Outcome(true, decoder.apply(result));
  }
}
