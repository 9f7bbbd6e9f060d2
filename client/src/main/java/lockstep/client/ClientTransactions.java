package lockstep.client;

import clojure.lang.IFn;
import clojure.lang.LockingTransaction;
import clojure.lang.Util;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import lockstep.client.runtime.PendingResult;
import lockstep.handle.Prediction;
import lockstep.handle.Transactions;
import org.jspecify.annotations.Nullable;

/**
 * The client side of {@code lockstep.core/dosync}, which names no client: it uses the client of the
 * handles that its body reaches. Java applications use {@link LockstepClient#transact}.
 */
public final class ClientTransactions {
  private ClientTransactions() {}

  /** Makes {@link Transactions#run} ship its bodies. Starts nothing. */
  public static void install() {
    Transactions.setRunner(ClientTransactions::run);
  }

  private static @Nullable Object run(Object body, @Nullable Prediction prediction) {
    TransactionRequest request = createRequest(null, body, prediction);
    return request == null ? runLocally((IFn) body) : request.submit().await();
  }

  /** As {@link Transactions#run}, but does not wait for the result. */
  public static CompletableFuture<@Nullable Object> runAsync(
      IFn body, @Nullable Prediction prediction) {
    TransactionRequest request = createRequest(null, body, prediction);
    if (request != null) {
      return request.submit().toFuture();
    }
    try {
      return CompletableFuture.completedFuture(runLocally(body));
    } catch (Throwable e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  static PendingResult<@Nullable Object> submit(
      LockstepClient client, Object body, Prediction prediction) {
    return Objects.requireNonNull(createRequest(client, body, prediction)).submit();
  }

  /** Returns null if {@code body} reaches no cluster. */
  private static @Nullable TransactionRequest createRequest(
      @Nullable LockstepClient givenClient, Object body, @Nullable Prediction givenPrediction) {
    Prediction prediction = givenPrediction == null ? Prediction.EMPTY : givenPrediction;
    return TransactionRequest.create(givenClient, body, prediction);
  }

  /** Runs a body that uses no handle, and so is a pure computation. */
  private static @Nullable Object runLocally(IFn body) {
    try {
      return LockingTransaction.runInTransaction(body);
    } catch (Exception e) {
      throw Util.sneakyThrow(e);
    }
  }
}
