package lockstep.client.channel;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.runtime.PendingResult;
import lockstep.client.runtime.ResultFuture;
import lockstep.client.session.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * The future of {@link RemoteChannel#takeAsync}. The application can end it only once the shard has
 * removed the take, since giving a value back would reorder the channel. A timeout takes effect
 * then. Any other completion blocks until then, and returns false if the take has a result instead.
 *
 * <p>Public, so that reflective calls from Clojure find the overriding methods.
 */
public final class TakeFuture<T> extends ResultFuture<@Nullable Delivery<T>> {

  private final CompletableFuture<TakeOutcome> outcome = new ParkingFuture<>();
  private final Cancellable take;
  private volatile Runnable timeoutAction = () -> {};

  private TakeFuture(RemoteChannel<T> channel) {

    take = channel.startTake(outcome::complete);
  }

  static <T> TakeFuture<T> startTake(RemoteChannel<T> channel) {
    TakeFuture<T> future = new TakeFuture<>(channel);
    PendingResult<@Nullable Delivery<T>> pending =
        new PendingResult<>(
            channel.channels.runtime.getCallbackExecutor(), channel.getDeliveryBudget());
    var unused =
        future.outcome.thenAccept(
            result -> pending.complete(() -> channel.accept(result), result.countPayloadBytes()));
    return pending.attachFuture(future);
  }

  @Override
  protected void completeFromResult(Supplier<@Nullable Delivery<T>> result) {
    if (outcome.join() instanceof TakeOutcome.Empty) {
      timeoutAction.run();
    } else {
      super.completeFromResult(result);
    }
  }

  /** Does not block, because all futures of the process share one timer thread. */
  private void startTimeout(Runnable action) {
    timeoutAction = action;
    take.cancel();
  }

  /** Waits until the take is cancelled, or this future has the take's result. */
  private void awaitCancellation() {
    take.cancel();
    if (!(outcome.join() instanceof TakeOutcome.Empty)) {
      handle((delivery, error) -> true).join();
    }
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    awaitCancellation();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean complete(@Nullable Delivery<T> value) {
    awaitCancellation();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    if (error instanceof TimeoutException) {
      startTimeout(() -> super.completeExceptionally(error));
      return false;
    }
    awaitCancellation();
    return super.completeExceptionally(error);
  }

  @Override
  public CompletableFuture<@Nullable Delivery<T>> completeOnTimeout(
      @Nullable Delivery<T> value, long timeout, TimeUnit unit) {
    CompletableFuture<Boolean> timer =
        new CompletableFuture<Boolean>().completeOnTimeout(true, timeout, unit);
    var unused = timer.thenRun(() -> startTimeout(() -> super.complete(value)));
    var unusedCleanup = whenComplete((delivery, error) -> timer.cancel(false));
    return this;
  }

  /** The overload without an executor calls this one. */
  @Override
  public CompletableFuture<@Nullable Delivery<T>> completeAsync(
      Supplier<? extends @Nullable Delivery<T>> supplier, Executor executor) {
    throw createRefusal("completeAsync");
  }

  @Override
  public void obtrudeValue(@Nullable Delivery<T> value) {
    throw createRefusal("obtrudeValue");
  }

  @Override
  public void obtrudeException(Throwable error) {
    throw createRefusal("obtrudeException");
  }

  private static UnsupportedOperationException createRefusal(String methodName) {
    return new UnsupportedOperationException(
        methodName
            + " on the future of takeAsync could discard a value that is under way; call cancel,"
            + " complete or completeExceptionally, and handle the future's result if that returns"
            + " false");
  }
}
