package lockstep.sandbox.transaction;

import clojure.lang.LockingTransaction;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Clojure's own transaction around the body of a Lockstep transaction. It makes {@code io!} throw,
 * and holds the local refs that the body creates. Few bodies use one, so a thread keeps an unused
 * transaction running for the next body. Starting and committing it would allocate 20 objects, and
 * increment a counter that all threads share.
 */
final class ClojureTransaction {
  // The statuses of LockingTransaction.
  private static final int RUNNING = 0;
  private static final int KILLED = 3;

  private static final VarHandle INFO = findField(LockingTransaction.class, "info");
  private static final VarHandle READ_POINT = findField(LockingTransaction.class, "readPoint");
  private static final VarHandle VALUES = findField(LockingTransaction.class, "vals");
  private static final VarHandle ENSURES = findField(LockingTransaction.class, "ensures");
  private static final VarHandle STATUS = findField(LockingTransaction.Info.class, "status");

  @SuppressWarnings("unchecked")
  private static final ThreadLocal<@Nullable LockingTransaction> CURRENT =
      (ThreadLocal<@Nullable LockingTransaction>)
          findField(LockingTransaction.class, "transaction").get();

  private static final ThreadLocal<ClojureTransaction> REUSED =
      ThreadLocal.withInitial(ClojureTransaction::new);

  private final LockingTransaction transaction = new LockingTransaction();
  private final LockingTransaction.Info info = new LockingTransaction.Info(RUNNING, 0);
  private final Map<?, ?> writtenRefs = (Map<?, ?>) VALUES.get(transaction);
  private final Collection<?> ensuredRefs = (Collection<?>) ENSURES.get(transaction);

  private ClojureTransaction() {
    INFO.set(transaction, info);
    // No other thread can reach a local ref, so its latest version is always the right one.
    READ_POINT.set(transaction, Long.MAX_VALUE);
  }

  /** As {@link LockingTransaction#runInTransaction}, on a thread that is in no transaction. */
  static @Nullable Object run(Callable<@Nullable Object> body) throws Exception {
    ClojureTransaction reused = REUSED.get();
    boolean isReusable = false;
    CURRENT.set(reused.transaction);
    try {
      Object result = body.call();
      isReusable = reused.writtenRefs.isEmpty() && reused.ensuredRefs.isEmpty();
      if (!isReusable) {
        reused.releaseRefs();
        // A stopped transaction starts again with the writes that it has, and commits them.
        LockingTransaction.runInTransaction(() -> null);
      }
      return result;
    } finally {
      CURRENT.set(null);
      if (!isReusable) {
        REUSED.remove();
        reused.releaseRefs();
      }
    }
  }

  /** Lets another transaction write the refs that this one has written. */
  private void releaseRefs() {
    ((AtomicInteger) STATUS.get(info)).set(KILLED);
    INFO.set(transaction, (LockingTransaction.Info) null);
  }

  private static VarHandle findField(Class<?> type, String name) {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .unreflectVarHandle(type.getDeclaredField(name));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("unsupported Clojure version: LockingTransaction has changed", e);
    }
  }
}
