package lockstep.client.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The task that completes the future of a {@link PendingResult}. Only its first run after the
 * operation has ended has an effect. Thread-safe.
 */
final class FutureCompletion<T extends @Nullable Object> implements Runnable {
  /** Dropped by the run, since a dependent stage retains this task. */
  private record Work<T extends @Nullable Object>(
      PendingResult<T> pending, ResultFuture<T> future) {}

  private final AtomicReference<@Nullable Work<T>> work;

  FutureCompletion(PendingResult<T> pending, ResultFuture<T> future) {
    work = new AtomicReference<>(new Work<>(pending, future));
  }

  /** Returns a future that is done once the operation has ended. */
  CompletableFuture<?> observeReadiness() {
    Work<T> remaining = work.get();
    return remaining == null
        ? CompletableFuture.completedFuture(true)
        : remaining.pending().observeEnd();
  }

  @Override
  public void run() {
    Work<T> claimed = work.get();
    if (claimed != null && claimed.pending().hasEnded() && work.compareAndSet(claimed, null)) {
      claimed.pending().releaseMemory();
      ResultFuture<T> future = claimed.future();
      future.runAsOwner(() -> future.completeFromResult(claimed.pending()::getResult));
    }
  }
}
