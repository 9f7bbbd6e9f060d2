package lockstep.client.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import lockstep.client.session.ClientMemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The task that completes the future of a {@link PendingResult}. Only its first run after {@link
 * #prepare} has an effect. Thread-safe.
 */
final class FutureCompletion<T extends @Nullable Object> implements Runnable {
  @SuppressWarnings("rawtypes")
  private static final AtomicReferenceFieldUpdater<FutureCompletion, ClientMemoryBudget.Share>
      CHARGED_SHARE =
          AtomicReferenceFieldUpdater.newUpdater(
              FutureCompletion.class, ClientMemoryBudget.Share.class, "chargedShare");

  /** Both are dropped by the run, since a dependent stage retains this task. */
  private @Nullable PendingResult<T> pending;

  private @Nullable ResultFuture<T> future;

  /** Not null from {@link #prepare} until a run claims the result. */
  @SuppressWarnings("UnusedVariable") // Read through CHARGED_SHARE.
  private volatile ClientMemoryBudget.@Nullable Share chargedShare;

  private long chargedBytes;
  private volatile boolean isPrepared;
  private volatile @Nullable CompletableFuture<Boolean> readiness;

  FutureCompletion(PendingResult<T> pending, ResultFuture<T> future) {
    this.pending = pending;
    this.future = future;
  }

  /** Reports that the result is there, and charges {@code byteCount} to {@code share} for it. */
  void prepare(ClientMemoryBudget.Share share, long byteCount) {
    share.addUsage(byteCount);
    chargedBytes = byteCount;
    CHARGED_SHARE.lazySet(this, share);
    isPrepared = true;
    CompletableFuture<Boolean> observed = readiness;
    if (observed != null) {
      observed.complete(true);
    }
  }

  /** Returns a future that is done once {@link #prepare} has been called. */
  synchronized CompletableFuture<?> observeReadiness() {
    CompletableFuture<Boolean> observed = readiness;
    if (observed == null) {
      observed = new CompletableFuture<>();
      readiness = observed;
    }
    if (isPrepared) {
      observed.complete(true);
    }
    return observed;
  }

  @Override
  public void run() {
    ClientMemoryBudget.Share share = CHARGED_SHARE.getAndSet(this, null);
    PendingResult<T> result = pending;
    ResultFuture<T> target = future;
    if (share != null && result != null && target != null) {
      pending = null;
      future = null;
      share.addUsage(-chargedBytes);
      target.runAsOwner(() -> target.completeFromResult(result::getResult));
    }
  }
}
