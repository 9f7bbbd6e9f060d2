package lockstep.client.runtime;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Daemon threads that run one kind of callback for all clients in this JVM. While callbacks are
 * queued, a monitor adds a thread for each one that is blocked, up to a maximum. Idle threads end.
 */
public final class CallbackPool {
  public static final int MAX_THREAD_COUNT = 256;

  private static final int PARALLELISM =
      Math.min(MAX_THREAD_COUNT / 4, Math.max(4, Runtime.getRuntime().availableProcessors() / 2));
  private static final long CHECK_INTERVAL_MILLIS = 5;
  private static final int TASKS_PER_WAKE_UP = 32;

  /** The number of checks without progress after which a full pool is reported. */
  private static final long STALLED_CHECK_COUNT = 10_000 / CHECK_INTERVAL_MILLIS;

  // Separate pools, because a callback of one kind often waits for a callback of another.
  static final CallbackPool FUTURES = new CallbackPool("lockstep-callback");
  static final CallbackPool PORTS = new CallbackPool("lockstep-port");
  static final CallbackPool WATCHES = new CallbackPool("lockstep-watch");

  private final String name;
  private final WorkerPool executor;
  private final Set<Worker> workers = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
  private long stalledCheckCount;

  /** Whether the limit of {@link #executor} is raised, whose fields change with each wake-up. */
  private volatile boolean isEnlarged;

  private final class Worker extends Thread {
    /** Odd while a callback runs. */
    volatile long transitionCount;

    long checkedTransitionCount;

    Worker(Runnable loop) {
      super(null, loop, name, 0, /* inheritThreadLocals= */ false);
      setDaemon(true);
    }

    @Override
    public void run() {
      workers.add(this);
      try {
        super.run();
      } finally {
        workers.remove(this);
      }
    }
  }

  private CallbackPool(String name) {
    this.name = name;
    executor = new WorkerPool(Worker::new, PARALLELISM, TASKS_PER_WAKE_UP, this::scheduleCheck);
  }

  /** Returns an executor whose tasks have the calling thread's context class loader. */
  Executor createExecutor() {
    ClassLoader applicationLoader = Thread.currentThread().getContextClassLoader();
    return task -> {
      executor.execute(() -> runTask(task, applicationLoader));
      if (isEnlarged) {
        scheduleCheck();
      }
    };
  }

  boolean ownsCurrentThread() {
    return Thread.currentThread() instanceof Worker worker && workers.contains(worker);
  }

  private static void runTask(Runnable task, @Nullable ClassLoader applicationLoader) {
    Worker worker = (Worker) Thread.currentThread();
    worker.setContextClassLoader(applicationLoader);
    long transitionCount = worker.transitionCount;
    worker.transitionCount = transitionCount + 1;
    try {
      task.run();
    } catch (Throwable e) {
      UncaughtErrors.reportError(e);
    }
    worker.transitionCount = transitionCount + 2;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled.get() && isCheckScheduled.compareAndSet(false, true)) {
      ClientThreads.scheduleCheck(this::adjustThreadCount, CHECK_INTERVAL_MILLIS);
    }
  }

  private void adjustThreadCount() {
    isCheckScheduled.set(false);
    int blockedCount = 0;
    int stalledCount = 0;
    for (Worker worker : workers) {
      long transitionCount = worker.transitionCount;
      if (transitionCount % 2 == 1) {
        boolean isStalled = transitionCount == worker.checkedTransitionCount;
        stalledCount += isStalled ? 1 : 0;
        blockedCount += isStalled || worker.getState() != Thread.State.RUNNABLE ? 1 : 0;
      }
      worker.checkedTransitionCount = transitionCount;
    }
    if (executor.hasQueuedTasks()) {
      scheduleCheck();
    }
    isEnlarged = blockedCount > 0;
    executor.setMaxActiveCount(Math.min(PARALLELISM + blockedCount, MAX_THREAD_COUNT));
    stalledCheckCount = stalledCount < MAX_THREAD_COUNT ? 0 : stalledCheckCount + 1;
    if (stalledCheckCount == STALLED_CHECK_COUNT) {
      UncaughtErrors.reportError(
          new IllegalStateException(
              "all %d %s threads are blocked, so further callbacks wait; do not block in callbacks"
                  .formatted(MAX_THREAD_COUNT, name)));
    }
  }
}
