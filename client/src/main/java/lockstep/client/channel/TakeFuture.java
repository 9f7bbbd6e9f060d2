package lockstep.client.channel;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.client.core.ClientCore;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.core.Withdrawable;
import lockstep.client.runtime.ResultFuture;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The future of {@link RemoteChannel#takeAsync}. The application can end it only once the take is
 * known to hold no value, since giving one back could reorder the channel. A timeout takes effect
 * then. Any other completion blocks until then, and returns false if the take keeps its value.
 *
 * <p>Public, so that reflective calls from Clojure find the overriding methods.
 */
public final class TakeFuture<T> extends ResultFuture<@Nullable Delivery<T>> {
  private final RemoteChannel<T> channel;
  private final CompletableFuture<TakeOutcome> outcome = new CompletableFuture<>();
  private final Withdrawable take;

  /** The caller that sets this, a withdrawal or the outcome, completes {@link #wasWithdrawn}. */
  private final AtomicBoolean isClaimed = new AtomicBoolean();

  private final CompletableFuture<Boolean> wasWithdrawn = new CompletableFuture<>();
  private volatile @Nullable Runnable timeoutAction;

  private TakeFuture(RemoteChannel<T> channel) {
    super(
        channel.channels.runtime.getCallbackExecutor(),
        channel.channels.core.getBudget().deliveries);
    this.channel = channel;
    take = channel.startTake(outcome::complete);
  }

  static <T> TakeFuture<T> startTake(RemoteChannel<T> channel) {
    TakeFuture<T> future = new TakeFuture<>(channel);
    var unused = future.whenComplete((delivery, error) -> future.abandonIfUnclaimed());
    var unusedCompletion =
        future.outcome.thenAccept(
            result ->
                future.scheduleCompletion(
                    () -> future.finishTake(result), result.countPayloadBytes()));
    return future;
  }

  /** Handles {@link #completeAsync} and the obtrusion methods, which cannot wait. */
  private void abandonIfUnclaimed() {
    if (isClaimed.compareAndSet(false, true)) {
      take.withdraw(Withdrawable.Mode.ABANDON);
      wasWithdrawn.complete(true);
    }
  }

  private void finishTake(TakeOutcome result) {
    if (isClaimed.get() && !claimOutcome()) {
      return;
    }
    Delivery<T> delivery;
    try {
      delivery = channel.acceptWithoutAutoAck(result);
    } catch (RuntimeException | Error e) {
      if (claimOutcome()) {
        super.completeExceptionally(e);
      }
      return;
    }
    if (claimOutcome()) {
      super.complete(delivery == null ? null : channel.acknowledgeIfAutoAck(delivery));
    } else if (delivery != null) {
      channel.channels.getHeldDeliveries().markAcknowledged(delivery);
    }
  }

  /** Returns false, after applying a pending timeout, if the take was withdrawn. */
  private boolean claimOutcome() {
    if (isClaimed.compareAndSet(false, true)) {
      wasWithdrawn.complete(false);
    }
    if (!wasWithdrawn.join()) {
      return true;
    }
    Runnable action = timeoutAction;
    if (action != null) {
      action.run();
    }
    return false;
  }

  /** Does not block, because all futures of the process share one timer thread. */
  private void startTimeout(Runnable action) {
    timeoutAction = action;
    if (isClaimed.compareAndSet(false, true)) {
      take.withdraw(Withdrawable.Mode.ACCEPT);
      var unused =
          outcome.thenAccept(result -> wasWithdrawn.complete(result instanceof TakeOutcome.Empty));
    }
  }

  /** Waits until the take holds no value, or this future is done. */
  private void awaitWithdrawal() {
    if (isClaimed.compareAndSet(false, true)) {
      take.withdraw(Withdrawable.Mode.ACCEPT_IF_OVERTAKEN);
      if (outcome.join() instanceof TakeOutcome.Taken taken
          && !taken.delivered().id().isPromised()) {
        undoDelivery(taken);
      } else {
        wasWithdrawn.complete(true);
      }
    }
    if (!wasWithdrawn.join()) {
      handle((delivery, error) -> true).join();
    }
  }

  /** Tries to return a value that may have arrived before the withdrawal. */
  private void undoDelivery(TakeOutcome.Taken taken) {
    channel.channels.core.submit(
        Operation.UndoDeliveries.of(List.of(taken.delivered().id())),
        null,
        ClientCore.NO_TIMEOUT,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            wasWithdrawn.complete(result instanceof Result.Done || taken.epoch().hasEnded());
          }

          /** The session has ended, and with it the delivery. */
          @Override
          public void handleFailure(RequestFailure failure) {
            wasWithdrawn.complete(true);
          }
        });
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    awaitWithdrawal();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean complete(@Nullable Delivery<T> value) {
    awaitWithdrawal();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    if (error instanceof TimeoutException) {
      startTimeout(() -> super.completeExceptionally(error));
      return false;
    }
    awaitWithdrawal();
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
}
