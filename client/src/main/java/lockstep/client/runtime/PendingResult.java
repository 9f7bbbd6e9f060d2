package lockstep.client.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of an operation in progress. The event loop only hands over a supplier; decoding and
 * the application's callbacks run on the waiting thread or on the callback executor.
 */
public final class PendingResult<T extends @Nullable Object> {
  private final CompletableFuture<Supplier<T>> completion = new CompletableFuture<>();
  private final Executor callbackExecutor;

  /** Completes this result at once. Only the thread that started the operation uses it. */
  @Nullable Runnable onInterrupt;

  PendingResult(Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
  }

  /** Ends the operation with what {@code outcome} returns or throws. */
  public void complete(Supplier<T> outcome) {
    completion.complete(outcome);
  }

  /**
   * Waits for the result, for at most the operation's timeout. An interrupt during the wait ends an
   * operation that has a timeout. An earlier one does not, so that cleanup code can write, as with
   * Clojure's own atoms and refs. Either stays set.
   */
  public T await() {
    if (onInterrupt != null && !Thread.currentThread().isInterrupted()) {
      try {
        completion.get();
      } catch (InterruptedException e) {
        onInterrupt.run();
        Thread.currentThread().interrupt();
      } catch (ExecutionException e) {
        throw new IllegalStateException("a completion is never exceptional", e);
      }
    }
    return completion.join().get();
  }

  /** Returns a future that completes off the event loop. Cancelling it does not undo anything. */
  public CompletableFuture<T> toFuture() {
    CompletableFuture<T> future = new CompletableFuture<>();
    var unused =
        completion.thenAcceptAsync(
            outcome -> {
              try {
                future.complete(outcome.get());
              } catch (Throwable e) {
                future.completeExceptionally(e);
              }
            },
            callbackExecutor);
    return future;
  }
}
