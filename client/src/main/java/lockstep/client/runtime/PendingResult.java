package lockstep.client.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import lockstep.client.session.ClientMemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The result of an operation in progress. The event loop only hands over a supplier; decoding and
 * the application's callbacks run on the waiting thread or on the callback executor.
 */
public final class PendingResult<T extends @Nullable Object> {
  /** Longer than a failover. */
  private static final long INTERRUPT_GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CompletableFuture<Supplier<T>> completion = new CompletableFuture<>();
  private final Executor callbackExecutor;
  private final ClientMemoryBudget.Share memory;

  /** The size of the encoded result. Written before {@link #completion} completes. */
  private long payloadBytes;

  /** Completes this result at once. Only the thread that started the operation uses it. */
  @Nullable Runnable onInterrupt;

  private Runnable onGracePeriodStart = () -> {};

  PendingResult(Executor callbackExecutor, ClientMemoryBudget.Share memory) {
    this.memory = memory;
    this.callbackExecutor = callbackExecutor;
  }

  /**
   * Makes an interrupt of {@link #await} run {@code withdrawal} at once, and {@code failure}, which
   * must complete this result, after the grace period.
   */
  public void setInterruptActions(Runnable withdrawal, Runnable failure) {
    onGracePeriodStart = withdrawal;
    onInterrupt = failure;
  }

  /** Ends the operation with what {@code outcome} returns or throws. */
  public void complete(Supplier<T> outcome) {
    completion.complete(outcome);
  }

  /** Like {@link #complete(Supplier)}, for an {@code outcome} that retains {@code byteCount}. */
  public void complete(Supplier<T> outcome, long byteCount) {
    payloadBytes = byteCount;
    complete(outcome);
  }

  /**
   * Waits for the result, for at most the operation's timeout. As with Clojure's own atoms and
   * refs, an interrupt stays set and does not fail an operation, unless it comes during the wait
   * for one that has a timeout, and that is still unanswered after a grace period.
   */
  public T await() {
    if (onInterrupt != null && !Thread.currentThread().isInterrupted()) {
      try {
        completion.get();
      } catch (InterruptedException e) {
        onGracePeriodStart.run();
        if (!Waits.awaitUninterruptibly(completion, INTERRUPT_GRACE_NANOS)) {
          onInterrupt.run();
        }
        Thread.currentThread().interrupt();
      } catch (ExecutionException e) {
        throw new IllegalStateException("a completion is never exceptional", e);
      }
    }
    return completion.join().get();
  }

  /** Returns a future that completes off the event loop. Cancelling it does not undo anything. */
  public CompletableFuture<T> toFuture() {
    ResultFuture<T> future = new ResultFuture<>(callbackExecutor, memory);
    var unused =
        completion.thenAccept(
            outcome ->
                future.scheduleCompletion(() -> future.complete(outcome.get()), payloadBytes));
    return future;
  }
}
