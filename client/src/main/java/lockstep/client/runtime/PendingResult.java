package lockstep.client.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.function.ClientOnly;
import org.jspecify.annotations.Nullable;

/**
 * The result of an operation in progress. The event loop only hands over a supplier; decoding and
 * the application's callbacks run on the waiting thread or on the callback executor.
 */
@ClientOnly
public final class PendingResult<T extends @Nullable Object> {
  /** Longer than a failover. */
  private static final long INTERRUPT_GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final VarHandle OUTCOME = findField("outcome", Supplier.class);
  private static final VarHandle OBSERVER = findField("observer", Object.class);

  /** The {@link #observer} once the outcome is set. */
  private static final Object COMPLETED = new Object();

  /** The {@link #observer} that stands for {@link #completion}. */
  private static final Object FUTURE = new Object();

  private final Executor callbackExecutor;
  private final ClientMemoryBudget.Share memory;

  private volatile @Nullable Supplier<T> outcome;

  /** The waiting thread or {@link #FUTURE}, of which there is one at a time. */
  @SuppressWarnings("UnusedVariable") // Accessed through OBSERVER.
  private volatile @Nullable Object observer;

  /** The event loop passes it on without reading it, which would be a cache miss. */
  private @Nullable Runnable completion;

  private volatile @Nullable CompletableFuture<Boolean> end;

  /** The size of the encoded result. Written before {@link #outcome}. */
  private long payloadBytes;

  /** Completes this result at once. Only the thread that started the operation uses it. */
  @Nullable Runnable onInterrupt;

  private Runnable onGracePeriodStart = () -> {};

  /** {@code memory} is charged while the result waits for {@code callbackExecutor}. */
  public PendingResult(Executor callbackExecutor, ClientMemoryBudget.Share memory) {
    this.memory = memory;
    this.callbackExecutor = callbackExecutor;
  }

  private static VarHandle findField(String name, Class<?> type) {
    try {
      return MethodHandles.lookup().findVarHandle(PendingResult.class, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("PendingResult has no field " + name, e);
    }
  }

  /**
   * Makes an interrupt of {@link #await} run {@code withdrawal} at once, and {@code failure}, which
   * must complete this result, after the grace period.
   */
  public void setInterruptActions(Runnable withdrawal, Runnable failure) {
    onGracePeriodStart = withdrawal;
    onInterrupt = failure;
  }

  /** Ends the operation with what {@code result} returns or throws, unless it has ended. */
  public void complete(Supplier<T> result) {
    if (OUTCOME.compareAndSet(this, null, result)) {
      Object waiting = OBSERVER.getAndSet(this, COMPLETED);
      if (waiting instanceof Thread thread) {
        CycleHandOff.wakeThread(thread);
      } else if (waiting != null) {
        scheduleCompletion();
      }
    }
  }

  private void scheduleCompletion() {
    memory.addUsage(ClientMemoryBudget.OVERHEAD_BYTES + payloadBytes);
    callbackExecutor.execute(Objects.requireNonNull(completion));
    CompletableFuture<Boolean> observedEnd = end;
    if (observedEnd != null) {
      observedEnd.complete(true);
    }
  }

  /** Undoes the charge for a result that waits for a callback thread. */
  void releaseMemory() {
    memory.addUsage(-(ClientMemoryBudget.OVERHEAD_BYTES + payloadBytes));
  }

  boolean hasEnded() {
    return outcome != null;
  }

  /** Returns a future that is done once this operation, which has a future, has ended. */
  synchronized CompletableFuture<?> observeEnd() {
    CompletableFuture<Boolean> observedEnd = end;
    if (observedEnd == null) {
      observedEnd = new CompletableFuture<>();
      end = observedEnd;
    }
    if (hasEnded()) {
      observedEnd.complete(true);
    }
    return observedEnd;
  }

  /** Returns the result, or throws it. The operation must have ended. */
  T getResult() {
    return Objects.requireNonNull(outcome, "outcome").get();
  }

  /** Like {@link #complete(Supplier)}, for a {@code result} that retains {@code byteCount}. */
  public void complete(Supplier<T> result, long byteCount) {
    if (outcome == null) {
      payloadBytes = byteCount;
      complete(result);
    }
  }

  /**
   * Waits for the result, for at most the operation's timeout. As with Clojure's own atoms and
   * refs, an interrupt stays set and does not fail an operation, unless it comes during the wait
   * for one that has a timeout, and that is still unanswered after a grace period.
   */
  public T await() {
    if (outcome == null) {
      Object earlier = OBSERVER.compareAndExchange(this, null, Thread.currentThread());
      if (earlier == null) {
        awaitOutcome();
      } else if (outcome == null) {
        throw new IllegalStateException("the result is already awaited by " + earlier);
      }
    }
    return getResult();
  }

  private void awaitOutcome() {
    boolean isInterrupted = Thread.interrupted();
    Runnable failure = isInterrupted ? null : onInterrupt;
    try {
      while (!parkUntilOutcome(Long.MAX_VALUE)) {
        isInterrupted = true;
        if (failure != null) {
          onGracePeriodStart.run();
          awaitGracePeriod(failure);
          failure = null;
        }
      }
    } finally {
      RunQueue.PROCESS.recordResumption();
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void awaitGracePeriod(Runnable failure) {
    long deadlineNanos = System.nanoTime() + INTERRUPT_GRACE_NANOS;
    while (!parkUntilOutcome(deadlineNanos - System.nanoTime())) {
      if (deadlineNanos - System.nanoTime() <= 0) {
        failure.run();
        return;
      }
    }
  }

  /**
   * Returns whether there is an outcome. Without one, it has consumed an interrupt, or {@code
   * timeoutNanos} has passed. A fork-join pool compensates for its thread meanwhile, if it can.
   */
  private boolean parkUntilOutcome(long timeoutNanos) {
    ForkJoinPool.ManagedBlocker blocker =
        new ForkJoinPool.ManagedBlocker() {
          @Override
          public boolean block() throws InterruptedException {
            if (timeoutNanos == Long.MAX_VALUE) {
              LockSupport.park(PendingResult.this);
            } else {
              LockSupport.parkNanos(PendingResult.this, timeoutNanos);
            }
            if (outcome == null && Thread.interrupted()) {
              throw new InterruptedException();
            }
            return timeoutNanos != Long.MAX_VALUE;
          }

          @Override
          public boolean isReleasable() {
            return outcome != null;
          }
        };
    try {
      try {
        ForkJoinPool.managedBlock(blocker);
      } catch (RejectedExecutionException noSpareThread) {
        // The operation has been submitted, so its caller must still get the outcome.
        boolean hasEnded = false;
        while (!hasEnded) {
          hasEnded = blocker.isReleasable() || blocker.block();
        }
      }
      return outcome != null;
    } catch (InterruptedException e) {
      return false;
    }
  }

  /** Returns a future that completes off the event loop. Cancelling it does not undo anything. */
  public CompletableFuture<T> toFuture() {
    return attachFuture(new ResultFuture<>());
  }

  /** As {@link #toFuture}, with a new {@code future} of the caller's. */
  public <F extends ResultFuture<T>> F attachFuture(F future) {
    future.source = new FutureCompletion<>(this, future);
    completion = future.source;
    if (!OBSERVER.compareAndSet(this, null, FUTURE)) {
      scheduleCompletion();
    }
    return future;
  }
}
