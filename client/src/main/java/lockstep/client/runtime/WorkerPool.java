package lockstep.client.runtime;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A thread pool that wakes few threads, because a wake-up costs more than most tasks. A burst of
 * tasks wakes some threads, each of which wakes the next while tasks remain, and a thread that
 * finishes takes a queued task first. The thread that became idle last is woken first, so surplus
 * threads end. journal/client-cost.md has the measurements. Thread-safe.
 */
public final class WorkerPool implements Executor {
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ThreadFactory threadFactory;
  private final int tasksPerWakeUp;
  private final Runnable onSaturated;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong addedCount = new AtomicLong();
  private final AtomicLong startedCount = new AtomicLong();

  /** Null if each task gets a thread at once. */
  private @Nullable BacklogLimit backlogLimit;

  // Modified under this object's monitor.
  private final ArrayDeque<Worker> idleWorkers = new ArrayDeque<>();
  private volatile int maxActiveCount;

  /** The workers that are not idle. */
  private volatile int activeCount;

  /** The active workers that have not yet looked for a task. */
  private volatile int wakingCount;

  private volatile boolean hasVirtualThreads;

  /**
   * Creates a pool without threads.
   *
   * @param tasksPerWakeUp the queued tasks for each thread that is being woken at a time
   * @param onSaturated is called when a task has to wait because of {@code maxActiveCount}
   */
  public WorkerPool(
      ThreadFactory threadFactory, int maxActiveCount, int tasksPerWakeUp, Runnable onSaturated) {
    this.onSaturated = onSaturated;
    this.threadFactory = threadFactory;
    this.maxActiveCount = maxActiveCount;
    this.tasksPerWakeUp = tasksPerWakeUp;
  }

  /** Creates a pool whose only thread limit is that of a {@link BacklogLimit}. */
  public static WorkerPool createForBlockingTasks(ThreadFactory threadFactory, int tasksPerWakeUp) {
    return createForBlockingTasks(threadFactory, tasksPerWakeUp, RunQueue.PROCESS);
  }

  static WorkerPool createForBlockingTasks(
      ThreadFactory threadFactory, int tasksPerWakeUp, RunQueue runQueue) {
    WorkerPool pool = new WorkerPool(threadFactory, Integer.MAX_VALUE, tasksPerWakeUp, () -> {});
    pool.backlogLimit = new BacklogLimit(pool, runQueue);
    return pool;
  }

  @Override
  public void execute(Runnable task) {
    CycleHandOff.submitTask(this, task);
  }

  /** As {@link #execute}, but wakes no thread: the caller is a task of this pool that ends now. */
  public void executeNext(Runnable task) {
    tasks.add(task);
    addedCount.incrementAndGet();
  }

  void addTasks(List<Runnable> batch) {
    tasks.addAll(batch);
    addedCount.addAndGet(batch.size());
    wakeNeededWorkers();
    if (backlogLimit != null) {
      backlogLimit.startPeriodIfBusy();
    }
  }

  long getAddedCount() {
    return addedCount.get();
  }

  long getStartedCount() {
    return startedCount.get();
  }

  int getActiveCount() {
    return activeCount;
  }

  boolean hasVirtualThreads() {
    return hasVirtualThreads;
  }

  boolean hasQueuedTasks() {
    return !tasks.isEmpty();
  }

  private boolean isSaturated() {
    return activeCount >= maxActiveCount;
  }

  private boolean hasSurplusThreads() {
    return backlogLimit != null && activeCount > maxActiveCount;
  }

  void setMaxActiveCount(int count) {
    maxActiveCount = count;
    wakeNeededWorkers();
  }

  private boolean needsWorker() {
    long urgentCount =
        backlogLimit == null
            ? getAddedCount() - getStartedCount()
            : backlogLimit.countUrgentTasks();
    return urgentCount > (long) wakingCount * tasksPerWakeUp && !isSaturated();
  }

  /** Starts a thread only if no other is about to, which keeps that work off the event loop. */
  void wakeNeededWorkers() {
    while (needsWorker()) {
      Worker idle;
      synchronized (this) {
        if (!needsWorker() || (idleWorkers.isEmpty() && wakingCount > 0)) {
          break;
        }
        idle = idleWorkers.pollLast();
        countWakingWorkers(1);
      }
      if (idle == null) {
        startThread();
        break;
      }
      idle.wake();
    }
    if (isSaturated() && hasQueuedTasks()) {
      onSaturated.run();
    }
  }

  private synchronized void countWakingWorkers(int count) {
    activeCount += count;
    wakingCount += count;
  }

  /** After a failure the queued tasks wait for a running thread, or for the next attempt. */
  private void startThread() {
    try {
      Thread thread = threadFactory.newThread(() -> new Worker().runTasks());
      // Java 17 has no Thread.isVirtual.
      hasVirtualThreads = thread.getClass().getName().equals("java.lang.VirtualThread");
      thread.start();
    } catch (RuntimeException | OutOfMemoryError e) {
      countWakingWorkers(-1);
      // The handler may exit, and the caller may hold a monitor that a shutdown hook needs.
      SharedEventLoops.executeOnAnyLoop(() -> UncaughtErrors.reportError(e));
    }
  }

  private @Nullable Runnable pollTask() {
    Runnable task = tasks.poll();
    if (task != null) {
      startedCount.incrementAndGet();
    }
    return task;
  }

  /** Ensures that the next task finds a thread, if the caller {@code hasTask} and was the last. */
  private void finishWaking(boolean hasTask) {
    boolean startsSpareThread;
    synchronized (this) {
      startsSpareThread = --wakingCount == 0 && hasTask && idleWorkers.isEmpty() && !isSaturated();
      if (startsSpareThread) {
        countWakingWorkers(1);
      }
    }
    if (startsSpareThread) {
      startThread();
    } else if (hasTask) {
      wakeNeededWorkers();
    }
  }

  private final class Worker {
    private final Thread thread = Thread.currentThread();
    private volatile boolean isWoken;

    void wake() {
      isWoken = true;
      LockSupport.unpark(thread);
    }

    void runTasks() {
      do {
        Runnable task = pollTask();
        finishWaking(task != null);
        for (; task != null; task = hasSurplusThreads() ? null : pollTask()) {
          Thread.interrupted();
          try {
            task.run();
          } catch (Throwable e) {
            UncaughtErrors.reportError(e);
          }
        }
      } while (awaitWakeUp());
    }

    /** Returns false if the thread has left the pool. */
    private boolean awaitWakeUp() {
      isWoken = false;
      synchronized (WorkerPool.this) {
        activeCount--;
        idleWorkers.addLast(this);
      }
      wakeNeededWorkers();
      long deadlineNanos = System.nanoTime() + IDLE_TIMEOUT_NANOS;
      while (!isWoken) {
        Thread.interrupted();
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos > 0) {
          LockSupport.parkNanos(WorkerPool.this, remainingNanos);
        } else if (leavePool()) {
          return false;
        } else {
          LockSupport.park(WorkerPool.this);
        }
      }
      return true;
    }

    /** Fails if another thread is about to wake this one. */
    private boolean leavePool() {
      synchronized (WorkerPool.this) {
        return idleWorkers.removeFirstOccurrence(this);
      }
    }
  }
}
