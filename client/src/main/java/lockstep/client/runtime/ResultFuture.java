package lockstep.client.runtime;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The future of an operation, or a stage that depends on it. A callback that waits for it completes
 * it itself, because every other callback thread may be waiting too.
 */
public class ResultFuture<T extends @Nullable Object> extends ParkingFuture<T> {
  /**
   * Identifies the work for which this thread runs. The stages of an operation inherit it, unless
   * they have their own executor.
   */
  public static final ThreadLocal<@Nullable Object> OWNER = new ThreadLocal<>();

  private final @Nullable Object owner = OWNER.get();

  /** Completes the operation's future. Set before this one is returned to the application. */
  @Nullable FutureCompletion<?> source;

  protected ResultFuture() {}

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    ResultFuture<U> stage = new ResultFuture<>();
    stage.source = source;
    return stage;
  }

  @Override
  public Executor defaultExecutor() {
    Executor delegate = super.defaultExecutor();
    return owner == null ? delegate : task -> delegate.execute(() -> runAsOwner(task));
  }

  void runAsOwner(Runnable task) {
    Object previousOwner = OWNER.get();
    OWNER.set(owner);
    try {
      task.run();
    } finally {
      OWNER.set(previousOwner);
    }
  }

  /** Completes this future with what {@code result} returns or throws, on a callback thread. */
  protected void completeFromResult(Supplier<T> result) {
    try {
      super.complete(result.get());
    } catch (Throwable e) {
      super.completeExceptionally(e);
    }
  }

  /** Returns a future that is done once this one is or can be completed. */
  private CompletableFuture<?> observeReadiness() {
    CompletableFuture<Boolean> readiness = new ParkingFuture<>();
    var unused =
        Objects.requireNonNull(source).observeReadiness().thenRun(() -> readiness.complete(true));
    var unusedHandle = handle((value, error) -> readiness.complete(true));
    return readiness;
  }

  private boolean needsCompletionByCaller() {
    return !isDone() && CallbackPool.FUTURES.ownsCurrentThread();
  }

  private void completeFromSource() {
    Objects.requireNonNull(source).run();
  }

  @Override
  public T join() {
    if (needsCompletionByCaller()) {
      observeReadiness().join();
      completeFromSource();
    }
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    if (needsCompletionByCaller()) {
      observeReadiness().get();
      completeFromSource();
    }
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    long startNanos = System.nanoTime();
    if (needsCompletionByCaller()) {
      observeReadiness().get(timeout, unit);
      completeFromSource();
    }
    long remainingNanos = unit.toNanos(Math.max(0, timeout)) - (System.nanoTime() - startNanos);
    return super.get(remainingNanos, TimeUnit.NANOSECONDS);
  }
}
