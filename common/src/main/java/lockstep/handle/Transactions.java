package lockstep.handle;

import clojure.lang.LockingTransaction;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of {@code lockstep.core/dosync}. The same compiled code runs in the application,
 * where it ships its body, and in the sandbox, where it joins the running transaction. Each has its
 * own copy of this class, with its own {@link Runner}.
 */
public final class Transactions {
  private static volatile @Nullable Runner runner;

  private Transactions() {}

  /** Runs transaction bodies. */
  public interface Runner {
    @Nullable Object run(Object body, @Nullable Prediction prediction);
  }

  public static void setRunner(Runner newRunner) {
    runner = newRunner;
  }

  /** Runs {@code body}, a function of no arguments or a {@link TransactionBody}, atomically. */
  public static @Nullable Object run(Object body, @Nullable Prediction prediction) {
    return Objects.requireNonNull(runner, "lockstep.core is not loaded").run(body, prediction);
  }

  /** Returns the error for an operation on {@code target} that needs a Lockstep transaction. */
  public static IllegalStateException createNoTransactionException(ReferenceHandle<?> target) {
    return new IllegalStateException(
        LockingTransaction.isRunning()
            ? target
                + " is a Lockstep ref and cannot join clojure.core/dosync;"
                + " use ls/dosync (lockstep.core/dosync)"
            : "No transaction running");
  }
}
