package lockstep.client;

import clojure.lang.IFn;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.function.verifier.VerificationException;
import lockstep.handle.LockstepException;
import lockstep.handle.Prediction;
import lockstep.handle.Transactions;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;

/**
 * The client side of {@code lockstep.core/dosync}, which names no client: it uses the client of the
 * handles that its body reaches. Java applications use {@link LockstepClient#transact}.
 */
public final class ClientTransactions {
  private static final String HIDDEN_HANDLE_REASON =
      "it finds that handle in something that is not shipped, such as the metadata of a Var; bind"
          + " the handle to a local before ls/dosync";

  private ClientTransactions() {}

  /** Makes {@link Transactions#run} ship its bodies. Starts nothing. */
  public static void install() {
    Transactions.setRunner(ClientTransactions::run);
  }

  private static @Nullable Object run(Object body, @Nullable Prediction prediction) {
    return route(body, prediction, /* isBlocking= */ true, PendingResult::await, Supplier::get);
  }

  /** As {@link Transactions#run}, but does not wait for the result. */
  public static CompletableFuture<@Nullable Object> runAsync(
      IFn body, @Nullable Prediction prediction) {
    return route(
        body,
        prediction,
        /* isBlocking= */ false,
        PendingResult::toFuture,
        ClientTransactions::completeNow);
  }

  static PendingResult<@Nullable Object> submit(
      LockstepClient client, Object body, boolean isBlocking) {
    return Objects.requireNonNull(
            TransactionRequest.create(client, body, Prediction.EMPTY, isBlocking))
        .submit();
  }

  /** Ships {@code body}, unless it reaches no client or holds a local ref. */
  private static <T extends @Nullable Object> T route(
      Object body,
      @Nullable Prediction prediction,
      boolean isBlocking,
      Function<PendingResult<@Nullable Object>, T> onShipped,
      Function<Supplier<@Nullable Object>, T> onLocal) {
    TransactionRequest request;
    try {
      request =
          TransactionRequest.create(
              null, body, prediction == null ? Prediction.EMPTY : prediction, isBlocking);
    } catch (LockstepException e) {
      Throwable cause = e.getCause();
      if ((cause instanceof UnencodableValueException || cause instanceof VerificationException)
          && Calls.ENCODER.isLocalBody(body)) {
        return onLocal.apply(
            () -> LocalTransaction.run((IFn) body, String.valueOf(cause.getMessage())));
      }
      throw e;
    }
    return request == null
        ? onLocal.apply(() -> LocalTransaction.run((IFn) body, HIDDEN_HANDLE_REASON))
        : onShipped.apply(request.submit());
  }

  private static CompletableFuture<@Nullable Object> completeNow(
      Supplier<@Nullable Object> computation) {
    try {
      return CompletableFuture.completedFuture(computation.get());
    } catch (Throwable e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
