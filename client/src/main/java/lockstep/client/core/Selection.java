package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code alts!}: it tries its clauses in order, and then parks them until one wins.
 *
 * <p>A clause wins by a {@link #commit} under the selection's lock. A take holds that lock while
 * its poll is unanswered, so a value that the shard hands out always has a taker. No method blocks:
 * a caller that cannot get the lock is told when to try again. Thread-safe.
 */
public final class Selection {
  /**
   * Without an order, further clauses park at once, which costs two round trips for all of them
   * instead of one for each. The first ones ask, or a ready local clause would always win.
   */
  private static final int MAX_UNORDERED_PROBE_COUNT = 2;

  /**
   * With an order, each clause must be found not ready. After this many round trips the following
   * takes are checked together, in groups that grow up to {@link #MAX_CHECK_COUNT}.
   */
  private static final int MAX_SERIAL_PROBE_COUNT = 4;

  private static final int MAX_CHECK_COUNT = 1024;

  /** What the call promises about the clauses that do not win. */
  public enum Mode {
    /** Nothing: any ready clause may win. */
    UNORDERED,
    /** The earlier ones were not ready, or their shards were unreachable. */
    PRIORITY,
    /** None was ready if the default wins, which it does in place of parking. */
    DEFAULT
  }

  /** A take or a put. */
  public interface Clause {
    /**
     * Returns true if the clause is not ready. Otherwise it ends the selection, or calls {@link
     * #resume} later.
     */
    boolean start(Selection selection);

    /**
     * Asks, with no effect, whether a take would find its channel empty. False means that it may
     * not. Returns null for any other clause.
     */
    default @Nullable CompletableFuture<Boolean> checkEmptiness() {
      return null;
    }
  }

  final Mode mode;
  private final List<Clause> clauses;
  private final Executor executor;
  private final Runnable onDefault;
  private final Consumer<Throwable> onError;

  // Used by the one thread at a time that starts the clauses.
  private final List<Runnable> parkActions = new ArrayList<>();
  private int startedCount;
  private int probeCount;

  /** The checks of the clauses from {@link #startedCount} on. */
  private final ArrayDeque<CompletableFuture<Boolean>> checks = new ArrayDeque<>(0);

  /** Whether a check has found the channel of the starting clause empty. */
  private boolean isKnownEmpty;

  private volatile boolean isParked;

  // Written under this object's monitor.
  private final List<Runnable> endActions = new ArrayList<>();
  private final List<Runnable> lockRetries = new ArrayList<>(0);
  private volatile boolean isActive = true;
  private @Nullable Object lockOwner;
  private int lockDepth;

  /**
   * Creates a call that {@link #startClauses} starts.
   *
   * @param executor starts the clauses that follow a round trip, and runs the two callbacks
   * @param onError gets what a clause throws when it starts, unless another has won
   */
  public Selection(
      List<Clause> clauses,
      Mode mode,
      Executor executor,
      Runnable onDefault,
      Consumer<Throwable> onError) {
    this.clauses = clauses;
    this.mode = mode;
    this.executor = executor;
    this.onDefault = onDefault;
    this.onError = onError;
  }

  public Executor getExecutor() {
    return executor;
  }

  /** Returns false once a clause has won. */
  public boolean isActive() {
    return isActive;
  }

  /** Returns whether every clause was tried without a result. */
  public boolean isParked() {
    return isParked;
  }

  /** Starts the remaining clauses, up to one that asks its shard. */
  public void startClauses() {
    try {
      while (isActive && startedCount < clauses.size()) {
        CompletableFuture<Boolean> check = findCheck();
        if (check != null && !check.isDone()) {
          var unused = check.thenRun(this::resume);
          return;
        }
        isKnownEmpty = check != null && checks.remove().getNow(false);
        if (!clauses.get(startedCount++).start(this)) {
          return;
        }
      }
    } catch (Throwable e) {
      select(() -> executor.execute(() -> onError.accept(e)));
      return;
    }
    if (mode == Mode.DEFAULT) {
      select(() -> executor.execute(onDefault));
    } else if (isActive) {
      parkActions.forEach(Runnable::run);
      isParked = true;
    }
  }

  /** Returns the check of the next clause, or null if the call does not use checks yet. */
  private @Nullable CompletableFuture<Boolean> findCheck() {
    if (checks.isEmpty() && mode != Mode.UNORDERED && probeCount >= MAX_SERIAL_PROBE_COUNT) {
      int endIndex =
          Math.min(clauses.size(), startedCount + Math.min(2 * probeCount, MAX_CHECK_COUNT));
      for (Clause clause : clauses.subList(startedCount, endIndex)) {
        CompletableFuture<Boolean> check = clause.checkEmptiness();
        checks.add(check == null ? CompletableFuture.completedFuture(false) : check);
      }
    }
    return checks.peek();
  }

  /** Continues after a clause that is not ready. */
  void resume() {
    executor.execute(this::startClauses);
  }

  /** Registers how a starting clause parks. Returns whether it should ask its shard before that. */
  boolean addRemoteClause(Runnable parkAction) {
    parkActions.add(parkAction);
    probeCount++;
    return mode == Mode.UNORDERED ? probeCount <= MAX_UNORDERED_PROBE_COUNT : !isKnownEmpty;
  }

  /** Runs {@code action} when the call ends, before it gets its result, or now if it has ended. */
  public void addEndAction(Runnable action) {
    synchronized (this) {
      if (isActive) {
        endActions.add(action);
        return;
      }
    }
    action.run();
  }

  /**
   * Acquires the lock, which is reentrant for {@code owner}. Otherwise returns false, and the
   * thread that releases the lock runs {@code retry}.
   */
  public synchronized boolean tryLock(Object owner, Runnable retry) {
    if (lockOwner != null && !lockOwner.equals(owner)) {
      lockRetries.add(retry);
      return false;
    }
    lockOwner = owner;
    lockDepth++;
    return true;
  }

  public void unlock() {
    List<Runnable> retries;
    synchronized (this) {
      if (--lockDepth > 0) {
        return;
      }
      lockOwner = null;
      retries = List.copyOf(lockRetries);
      lockRetries.clear();
    }
    retries.forEach(Runnable::run);
  }

  /** Ends the call in favour of the caller, which holds the lock and has found the call active. */
  public void commit() {
    List<Runnable> actions;
    synchronized (this) {
      isActive = false;
      actions = List.copyOf(endActions);
      endActions.clear();
    }
    actions.forEach(Runnable::run);
  }

  /** Ends the call once the lock is free and runs {@code onWon}, unless a clause wins before. */
  public void select(Runnable onWon) {
    select(onWon, () -> {});
  }

  void select(Runnable onWon, Runnable onLost) {
    if (tryLock(new Object(), () -> select(onWon, onLost))) {
      boolean hasWon = isActive;
      commit();
      unlock();
      (hasWon ? onWon : onLost).run();
    }
  }
}
