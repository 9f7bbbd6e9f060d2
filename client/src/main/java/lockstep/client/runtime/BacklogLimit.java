package lockstep.client.runtime;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decides how many tasks of a busy {@link WorkerPool} wait for a running thread to finish, which
 * saves each a wake-up. They wait for at most about an eighth of a task's duration, and usually for
 * half of {@link #PERIOD_MILLIS}. If no thread finishes, they get their own within two periods.
 *
 * <p>While the {@link RunQueue} has a surplus, it also limits the active threads. More of them
 * would finish no more tasks, make each wake-up dearer, and starve the I/O threads and the JIT
 * compiler. journal/client-run-queue.md has the measurements. Thread-safe.
 */
final class BacklogLimit {
  private static final long PERIOD_MILLIS = RunQueue.MAX_DELAY_MILLIS;
  private static final int ACTIVE_THREADS_PER_WAITING_TASK = 8;

  /** With fewer active threads, or tasks in a period, a task would wait alone. */
  private static final int MIN_LOAD = 16;

  /** Without a surplus, the thread limit grows by this fraction in each period. */
  private static final int GROWTH_DIVISOR = 8;

  /**
   * A surplus of virtual threads counts if so many of the last periods had one. Otherwise results
   * arrive in bursts, between which processors are idle, and fewer threads would finish fewer
   * tasks. A surplus of platform threads always counts, because each makes all wake-ups slower.
   */
  private static final int MIN_SURPLUS_PERIOD_COUNT = 14;

  private static final int HISTORY_PERIOD_COUNT = 16;

  static final int UNLIMITED = Integer.MAX_VALUE;

  private record Sample(
      long addedCount, long startedCount, int activeCount, RunQueue.Sample callers) {}

  private final WorkerPool pool;
  private final RunQueue runQueue;
  private final AtomicBoolean isPeriodRunning = new AtomicBoolean();

  /** Positive only while a period is running. */
  private volatile long maxWaitingCount;

  /** How many tasks the pool had been given when the previous period started. */
  private volatile long overdueTaskCount;

  /** {@link #UNLIMITED} unless a period is running. */
  private volatile int threadLimit = UNLIMITED;

  /** A bit for each of the last periods, set if it had a surplus. */
  private volatile int surplusHistory;

  BacklogLimit(WorkerPool pool, RunQueue runQueue) {
    this.pool = pool;
    this.runQueue = runQueue;
  }

  /** Returns how many of the queued tasks need a thread now. */
  long countUrgentTasks() {
    long addedCount = pool.getAddedCount();
    return Math.max(addedCount - maxWaitingCount, overdueTaskCount) - pool.getStartedCount();
  }

  /** Starts to measure the pool, if it is busy. */
  void startPeriodIfBusy() {
    if (!isPeriodRunning.get()
        && pool.getActiveCount() >= MIN_LOAD
        && isPeriodRunning.compareAndSet(false, true)) {
      startPeriod();
    }
  }

  private void startPeriod() {
    Sample start =
        new Sample(
            pool.getAddedCount(),
            pool.getStartedCount(),
            pool.getActiveCount(),
            runQueue.takeSample());
    ClientThreads.scheduleCheck(() -> endPeriod(start), PERIOD_MILLIS);
  }

  private void endPeriod(Sample start) {
    long surplusCount = runQueue.countSurplusThreads(start.callers());
    long taskCount = pool.getStartedCount() - start.startedCount();
    int activeCount = pool.getActiveCount();
    boolean isBusy = Math.min(taskCount, activeCount) >= MIN_LOAD;
    overdueTaskCount = start.addedCount();
    maxWaitingCount =
        isBusy ? Math.min(activeCount / ACTIVE_THREADS_PER_WAITING_TASK, taskCount / 2) : 0;
    boolean isStalled = taskCount == 0 && activeCount >= start.activeCount();
    int history = recordSurplus(surplusHistory, surplusCount > 0);
    surplusHistory = history;
    boolean isCounted = !pool.hasVirtualThreads() || isSurplusLasting(history);
    int limit =
        surplusCount > 0 && !isCounted && isBusy
            ? threadLimit
            : computeThreadLimit(threadLimit, activeCount, isCounted ? surplusCount : 0, isStalled);
    threadLimit = limit;
    pool.setMaxActiveCount(limit);
    if (isBusy || limit != UNLIMITED) {
      startPeriod();
    } else {
      isPeriodRunning.set(false);
    }
  }

  static int recordSurplus(int history, boolean hasSurplus) {
    return (history << 1 | (hasSurplus ? 1 : 0)) & ((1 << HISTORY_PERIOD_COUNT) - 1);
  }

  static boolean isSurplusLasting(int history) {
    return Integer.bitCount(history) >= MIN_SURPLUS_PERIOD_COUNT;
  }

  /** {@code isStalled} is whether no task has started or ended in the period. */
  static int computeThreadLimit(int limit, int activeCount, long surplusCount, boolean isStalled) {
    if (surplusCount > 0 && activeCount >= MIN_LOAD) {
      // The active tasks may wait for a queued one, while other threads cause the surplus.
      return isStalled ? activeCount + 1 : (int) Math.max(MIN_LOAD, activeCount - surplusCount / 2);
    }
    return limit / 2 > activeCount ? UNLIMITED : limit + MIN_LOAD + limit / GROWTH_DIVISOR;
  }
}
