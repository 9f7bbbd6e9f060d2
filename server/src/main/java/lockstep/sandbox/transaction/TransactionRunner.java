package lockstep.sandbox.transaction;

import static java.util.Objects.requireNonNullElse;

import clojure.lang.Var;
import java.util.List;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.function.DecodedCall;
import lockstep.function.MemoizationScope;
import lockstep.handle.LockstepException;
import lockstep.handle.Transactions;
import lockstep.protocol.Call;
import lockstep.protocol.TransactionCall;
import lockstep.value.HandleResolver;

/** Runs calls on atoms and refs. The caller applies the sandbox's limits. Thread-safe. */
public final class TransactionRunner {
  private static final TransactionStore STORE = new TransactionStore();

  /** Binds handles to whichever transaction runs on the thread that uses them. */
  public static final HandleResolver HANDLE_RESOLVER = STORE;

  private TransactionRunner() {}

  /** Makes {@link Transactions#run} join the running transaction. Only for the sandbox's loader. */
  public static void install() {
    Transactions.setRunner(STORE);
  }

  /**
   * Runs {@code call} once. An outcome of {@link Evaluation.NeedsKeys} stands even if a limit
   * tripped, because the run was speculative from the first missing key.
   */
  public static Evaluation run(Call call, TransactionInput input, CallRuntime runtime) {
    Transaction transaction = new Transaction(input, runtime);
    STORE.setCurrentTransaction(transaction);
    MemoizationScope memoizationScope = MemoizationScope.getCurrent();
    memoizationScope.open();
    boolean hasBindings = false;
    try {
      TransactionCall parts = TransactionCall.decode(call.payload());
      DecodedCall decoded = runtime.decodeCall(new Call(call.bundleId(), parts.payload()));
      if (decoded.bindings() != null) {
        Var.pushThreadBindings(decoded.bindings());
        hasBindings = true;
      }
      return transaction.run(decoded, parts);
    } catch (Throwable thrown) {
      // The lazy data of the exception sees the bindings too.
      return describeOutcome(thrown, transaction, runtime);
    } finally {
      if (hasBindings) {
        Var.popThreadBindings();
      }
      memoizationScope.close();
      STORE.setCurrentTransaction(null);
    }
  }

  /**
   * Adds one of {@link lockstep.function.CallerOutputs} to this thread's run; false if it is
   * dropped.
   */
  public static boolean offerOutput(List<?> output) {
    return STORE.offerOutput(output);
  }

  private static Evaluation describeOutcome(
      Throwable thrown, Transaction transaction, CallRuntime runtime) {
    Evaluation outcome = transaction.findOverridingOutcome();
    if (outcome != null) {
      return outcome;
    } else if (thrown instanceof BundleNotLoadedException missing) {
      return new Evaluation.NeedsBundle(missing.getId());
    } else if (thrown instanceof LockstepException own) {
      return new Evaluation.Failed(own.toFailure());
    }
    // Encoding realizes the lazy data of the exception, which may use further keys.
    try {
      Evaluation failure = new Evaluation.Failed(runtime.describeFailure(thrown));
      return requireNonNullElse(transaction.findOverridingOutcome(), failure);
    } catch (Throwable encodingFailure) {
      outcome = transaction.findOverridingOutcome();
      if (outcome == null) {
        throw encodingFailure;
      }
      return outcome;
    }
  }
}
