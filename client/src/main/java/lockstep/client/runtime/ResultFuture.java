package lockstep.client.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.client.session.ClientMemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The future of an operation, or a stage that depends on it. A callback that waits for it completes
 * it itself, because every other callback thread may be waiting too.
 */
public class ResultFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  /**
   * Identifies the work for which this thread runs. The stages of an operation inherit it, unless
   * they have their own executor.
   */
  public static final ThreadLocal<@Nullable Object> OWNER = new ThreadLocal<>();

  private final @Nullable Object owner = OWNER.get();

  /** Gets the task that completes the operation's future. The task is idempotent. */
  private final CompletableFuture<Runnable> source;

  private final Executor executor;
  private final ClientMemoryBudget.Share memory;

  protected ResultFuture(Executor executor, ClientMemoryBudget.Share memory) {
    this(new CompletableFuture<>(), executor, memory);
  }

  private ResultFuture(
      CompletableFuture<Runnable> source, Executor executor, ClientMemoryBudget.Share memory) {
    this.source = source;
    this.executor = executor;
    this.memory = memory;
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    return new ResultFuture<>(source, executor, memory);
  }

  @Override
  public Executor defaultExecutor() {
    Executor delegate = super.defaultExecutor();
    return owner == null ? delegate : task -> delegate.execute(() -> runAsOwner(task));
  }

  private void runAsOwner(Runnable task) {
    Object previousOwner = OWNER.get();
    OWNER.set(owner);
    try {
      task.run();
    } finally {
      OWNER.set(previousOwner);
    }
  }

  /**
   * Runs {@code completer}, which completes this future, once and on a callback thread. The {@code
   * payloadBytes} that it retains are charged to the budget until then.
   */
  public void scheduleCompletion(Runnable completer, long payloadBytes) {
    long byteCount = ClientMemoryBudget.OVERHEAD_BYTES + payloadBytes;
    memory.addUsage(byteCount);
    AtomicReference<@Nullable Runnable> pendingCompleter = new AtomicReference<>(completer);
    Runnable task =
        () -> {
          Runnable claimed = pendingCompleter.getAndSet(null);
          if (claimed != null) {
            memory.addUsage(-byteCount);
            try {
              runAsOwner(claimed);
            } catch (Throwable e) {
              completeExceptionally(e);
            }
          }
        };
    source.complete(task);
    executor.execute(task);
  }

  /** Returns a future that is done once this one is or can be completed. */
  private CompletableFuture<?> observeReadiness() {
    CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    var unused = source.thenRun(() -> readiness.complete(true));
    var unusedHandle = handle((value, error) -> readiness.complete(true));
    return readiness;
  }

  private boolean needsCompletionByCaller() {
    return !isDone() && CallbackPool.FUTURES.ownsCurrentThread();
  }

  private void completeFromSource() {
    if (source.isDone()) {
      source.join().run();
    }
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
