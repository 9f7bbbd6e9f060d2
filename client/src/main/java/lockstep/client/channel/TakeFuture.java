package lockstep.client.channel;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import lockstep.client.core.Withdrawable;
import lockstep.client.runtime.ResultFuture;
import org.jspecify.annotations.Nullable;

/**
 * The future of {@link RemoteChannel#takeAsync}. A timeout takes effect once the take is known to
 * have no value, since giving one back could reorder the channel. A cancellation takes effect at
 * once, since its caller would not look for a value.
 */
final class TakeFuture<T> extends ResultFuture<@Nullable Delivery<T>> {
  /** Null once this future is done. */
  private volatile @Nullable Withdrawable take;

  private volatile @Nullable TimeoutException timeout;

  private TakeFuture(Channels channels) {
    super(channels.runtime.getCallbackExecutor(), channels.core.getBudget().deliveries);
  }

  static <T> TakeFuture<T> startTake(RemoteChannel<T> channel) {
    TakeFuture<T> future = new TakeFuture<>(channel.channels);
    CompletableFuture<TakeOutcome> outcome = new CompletableFuture<>();
    Withdrawable take = channel.startTake(outcome::complete);
    Runnable abandonTake = () -> take.withdraw(Withdrawable.Mode.ABANDON);
    future.take = take;
    var unused =
        future.whenComplete(
            (delivery, error) -> {
              future.take = null;
              if (delivery == null || !outcome.isDone()) {
                abandonTake.run();
              }
            });
    var unusedCompletion =
        outcome.thenAccept(
            result ->
                future.scheduleCompletion(
                    () -> {
                      if (!future.tryTimeOut(result)) {
                        channel.complete(future, result, abandonTake);
                      }
                    },
                    result.countPayloadBytes()));
    return future;
  }

  private boolean tryTimeOut(TakeOutcome outcome) {
    TimeoutException error = timeout;
    return error != null
        && outcome instanceof TakeOutcome.Empty
        && super.completeExceptionally(error);
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    Withdrawable pendingTake = take;
    if (error instanceof TimeoutException exception && pendingTake != null && timeout == null) {
      timeout = exception;
      pendingTake.withdraw(Withdrawable.Mode.ACCEPT);
      return false;
    }
    return super.completeExceptionally(error);
  }
}
