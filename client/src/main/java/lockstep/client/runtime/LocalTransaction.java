package lockstep.client.runtime;

import clojure.lang.IFn;
import clojure.lang.LockingTransaction;
import clojure.lang.RT;
import clojure.lang.Util;
import clojure.lang.Var;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import lockstep.function.ClientOnly;
import lockstep.function.ClientVars;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction body in the calling thread, and keeps it from the cluster, where an abort
 * could not undo its effects and its reads would not be isolated.
 */
@ClientOnly
public final class LocalTransaction {
  /** A Var, so that it is conveyed to the futures and {@code go} blocks that the body starts. */
  private static final Var CURRENT = ClientVars.createVar(null);

  /** Reaches the plain threads that the body starts, which get no dynamic bindings. */
  private static final ThreadLocal<@Nullable LocalTransaction> INHERITED =
      new InheritableThreadLocal<>();

  /** Lets a process without local transactions skip {@link #INHERITED}. */
  private static final AtomicInteger RUNNING_COUNT = new AtomicInteger();

  private static final Pattern POOL_CLASS_NAME =
      Pattern.compile("java\\.util\\.(TimerThread|concurrent\\.(ThreadPoolExecutor|ForkJoinPool))");

  private static final ThreadLocal<?> CLOJURE_TRANSACTION =
      (ThreadLocal<?>) readField(LockingTransaction.class, "transaction", null);
  private static final int COMMITTED_STATUS =
      (Integer) readField(LockingTransaction.class, "COMMITTED", null);

  private final String reason;
  private volatile @Nullable LockstepException refusal;
  private volatile boolean isCommitted;
  private volatile boolean hasEnded;

  /**
   * Clojure's status of the latest run. It shows the commit before the watches of local refs and
   * the actions of agents run, which is before {@link #run} returns.
   */
  private volatile AtomicInteger status = new AtomicInteger();

  private LocalTransaction(String reason) {
    this.reason = reason;
  }

  /** Returns the result of {@code body}. {@code reason} says why it is not shipped. */
  public static @Nullable Object run(IFn body, String reason) {
    LocalTransaction transaction = new LocalTransaction(reason);
    Var.pushThreadBindings(RT.map(CURRENT, transaction));
    LocalTransaction enclosing = INHERITED.get();
    INHERITED.set(transaction);
    RUNNING_COUNT.incrementAndGet();
    try {
      Object result = LockingTransaction.runInTransaction(() -> transaction.invokeBody(body));
      transaction.isCommitted = true;
      return result;
    } catch (Exception e) {
      throw Util.sneakyThrow(e);
    } finally {
      transaction.hasEnded = true;
      RUNNING_COUNT.decrementAndGet();
      INHERITED.set(enclosing);
      Var.popThreadBindings();
    }
  }

  /** Fails even if {@code body} catches the refusal, as a shipped function does. */
  private @Nullable Object invokeBody(IFn body) {
    Object info = readField(LockingTransaction.class, "info", CLOJURE_TRANSACTION.get());
    status = (AtomicInteger) readField(LockingTransaction.Info.class, "status", info);
    Object result = body.invoke();
    LockstepException caughtRefusal = refusal;
    if (caughtRefusal != null) {
      throw caughtRefusal;
    }
    return result;
  }

  /** Throws if the caller, which is about to use {@code target}, is part of a local body. */
  public static void checkClusterAccess(Object target) {
    LocalTransaction transaction =
        CURRENT.deref() instanceof LocalTransaction bound ? bound : findInheritedTransaction();
    if (transaction != null && transaction.isUncommitted()) {
      LockstepException exception =
          new LockstepException(
              ErrorType.FUNCTION_REJECTED,
              "a transaction was refused: it uses %s, but cannot run on a server: %s"
                  .formatted(target, transaction.reason));
      transaction.refusal = exception;
      throw exception;
    }
  }

  /**
   * Returns the running transaction whose body started this thread. A thread of a pool does not
   * count, because it also runs the tasks of unrelated callers.
   */
  private static @Nullable LocalTransaction findInheritedTransaction() {
    LocalTransaction transaction = RUNNING_COUNT.get() == 0 ? null : INHERITED.get();
    return transaction == null || transaction.hasEnded || isPoolThread() ? null : transaction;
  }

  private static boolean isPoolThread() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(frame -> POOL_CLASS_NAME.matcher(frame.getClassName()).matches()));
  }

  private boolean isUncommitted() {
    return !isCommitted && status.get() != COMMITTED_STATUS;
  }

  private static Object readField(Class<?> type, String name, @Nullable Object instance) {
    return Objects.requireNonNull(Reflection.getValue(Reflection.getField(type, name), instance));
  }
}
