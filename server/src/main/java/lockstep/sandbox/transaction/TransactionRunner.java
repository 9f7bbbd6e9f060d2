package lockstep.sandbox.transaction;

import clojure.lang.Var;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.function.DecodedCall;
import lockstep.handle.LockstepException;
import lockstep.handle.Transactions;
import lockstep.protocol.Call;
import lockstep.value.HandleResolver;

/** Runs calls on atoms and refs. The caller applies the sandbox's limits. Thread-safe. */
public final class TransactionRunner {
  private static final TransactionStore STORE = new TransactionStore();

  /** Binds handles to whichever transaction runs on the thread that uses them. */
  public static final HandleResolver HANDLE_RESOLVER = STORE;

  static {
    Transactions.setRunner(STORE);
  }

  private TransactionRunner() {}

  /**
   * Runs {@code call} once. An outcome of {@link Evaluation.NeedsKeys} stands even if a limit
   * tripped, because the run was speculative from the first missing key.
   */
  public static Evaluation run(Call call, TransactionInput input, CallRuntime runtime) {
    Transaction transaction = new Transaction(input, runtime);
    STORE.setCurrentTransaction(transaction);
    try {
      DecodedCall decoded = runtime.decodeCall(call);
      if (decoded.bindings() == null) {
        return transaction.run(decoded);
      }
      Var.pushThreadBindings(decoded.bindings());
      try {
        return transaction.run(decoded);
      } finally {
        Var.popThreadBindings();
      }
    } catch (Throwable thrown) {
      return describeOutcome(thrown, transaction, runtime);
    } finally {
      STORE.setCurrentTransaction(null);
    }
  }

  private static Evaluation describeOutcome(
      Throwable thrown, Transaction transaction, CallRuntime runtime) {
    try {
      Evaluation outcome = transaction.findOverridingOutcome();
      if (outcome != null) {
        return outcome;
      }
    } catch (Throwable encodingFailure) {
      return new Evaluation.Failed(runtime.describeFailure(encodingFailure));
    }
    if (thrown instanceof BundleNotLoadedException missing) {
      return new Evaluation.NeedsBundle(missing.getId());
    }
    return new Evaluation.Failed(
        thrown instanceof LockstepException own
            ? own.toFailure()
            : runtime.describeFailure(thrown));
  }
}
