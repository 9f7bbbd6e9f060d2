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
    @Nullable Object run(Object body, @Nullable Object predictions);
  }

  public static void setRunner(Runner newRunner) {
    runner = newRunner;
  }

  /**
   * Runs {@code body}, a function of no arguments, in a transaction.
   *
   * @param predictions null, or a sequence of values among which are handles that {@code body} will
   *     probably use. A channel predicts a put.
   */
  public static @Nullable Object run(Object body, @Nullable Object predictions) {
    return Objects.requireNonNull(runner, "lockstep.core is not loaded").run(body, predictions);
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
