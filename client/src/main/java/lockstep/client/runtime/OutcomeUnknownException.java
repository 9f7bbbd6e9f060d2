package lockstep.client.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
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

  /** Null if the operation may have been applied in part. */
  private final transient @Nullable CompletableFuture<Result> resolution;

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

  /** For a call of many operations that {@code cause} ended. No {@link Outcome} describes it. */
  public OutcomeUnknownException(String message, LockstepException cause) {
    super(ErrorType.OUTCOME_UNKNOWN, message, cause);
    this.subject = message;
    this.timeoutNanos = 0;
    this.resolution = null;
    this.decoder = result -> result;
  }

  private OutcomeUnknownException(
      OutcomeUnknownException original, UnaryOperator<@Nullable Object> mapper) {
    super(ErrorType.OUTCOME_UNKNOWN, String.valueOf(original.getMessage()), original.getCause());
    this.subject = original.subject;
    this.timeoutNanos = original.timeoutNanos;
    this.resolution = original.resolution;
    this.decoder = result -> mapper.apply(original.decoder.apply(result));
  }

  @Override
  protected LockstepException mapResult(UnaryOperator<@Nullable Object> mapper) {
    return new OutcomeUnknownException(this, mapper);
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
   * @throws OutcomeUnknownException if the shard has not answered, the session has expired, or the
   *     operation may have been applied in part
   */
  public Outcome resolveOutcome() {
    if (resolution == null) {
      throw this;
    }
    Result result;
    try {
      result = ParkingFuture.copyOf(resolution).orTimeout(timeoutNanos, NANOSECONDS).join();
    } catch (CompletionException e) {
      String cause =
          resolution.isCompletedExceptionally()
              ? "its session ended before the shard answered, so only the data can tell"
              : "its shard is still unreachable, or it is a transaction whose put on an"
                  + " unbuffered channel has no taker yet";
      throw new OutcomeUnknownException(subject, cause, timeoutNanos, resolution, decoder);
    }
    return result instanceof Result.NotApplied
        ? new Outcome(false, null)
        : new Outcome(true, decoder.apply(result));
  }
}
