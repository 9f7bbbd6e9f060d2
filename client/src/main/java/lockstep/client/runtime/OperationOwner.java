package lockstep.client.runtime;

import clojure.lang.Var;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import lockstep.function.ClientOnly;
import lockstep.function.ClientVars;
import org.jspecify.annotations.Nullable;

/** The work, such as one call of a consumer's handler, for which a thread starts operations. */
@ClientOnly
public abstract class OperationOwner {
  /** The owner in Clojure code. Futures, go blocks and bound functions convey it. */
  public static final Var CONVEYED_OWNER = ClientVars.createVar(null);

  /** Returns the work that the calling thread executes or was started by, or null. */
  protected static @Nullable OperationOwner findCurrentOwner() {
    return ResultFuture.OWNER.get() instanceof OperationOwner owner
        ? owner
        : (OperationOwner) CONVEYED_OWNER.deref();
  }

  /** Tells the calling thread's owner, if it has one, that {@code operation} starts now. */
  public static <T> void reportOperation(T operation, Predicate<T> hasEnded) {
    OperationOwner owner = findCurrentOwner();
    if (owner != null) {
      owner.addOperation(() -> hasEnded.test(operation));
    }
  }

  protected abstract void addOperation(BooleanSupplier hasEnded);
}
