package lockstep.client.runtime;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decides how many tasks of a busy {@link WorkerPool} wait for a running thread to finish, which
 * saves each a wake-up. They wait for at most about an eighth of a task's duration, and usually for
 * half of {@link #PERIOD_MILLIS}. If no thread finishes, they get their own within two periods.
 * Thread-safe.
 */
final class BacklogLimit {
  private static final long PERIOD_MILLIS = 4;
  private static final int ACTIVE_THREADS_PER_WAITING_TASK = 8;

  /** With fewer active threads, or tasks in a period, a task would wait alone. */
  private static final int MIN_LOAD = 16;

  private final WorkerPool pool;
  private final AtomicBoolean isPeriodRunning = new AtomicBoolean();

  /** Positive only while a period is running. */
  private volatile long maxWaitingCount;

  /** How many tasks the pool had been given when the previous period started. */
  private volatile long overdueTaskCount;

  BacklogLimit(WorkerPool pool) {
    this.pool = pool;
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
    long addedCount = pool.getAddedCount();
    long startedCount = pool.getStartedCount();
    ClientThreads.scheduleCheck(() -> endPeriod(addedCount, startedCount), PERIOD_MILLIS);
  }

  private void endPeriod(long earlierAddedCount, long earlierStartedCount) {
    long taskCount = pool.getStartedCount() - earlierStartedCount;
    int activeCount = pool.getActiveCount();
    overdueTaskCount = earlierAddedCount;
    if (Math.min(taskCount, activeCount) >= MIN_LOAD) {
      maxWaitingCount = Math.min(activeCount / ACTIVE_THREADS_PER_WAITING_TASK, taskCount / 2);
      startPeriod();
    } else {
      maxWaitingCount = 0;
      isPeriodRunning.set(false);
    }
    pool.wakeNeededWorkers();
  }
}
