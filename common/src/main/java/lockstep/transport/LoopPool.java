package lockstep.transport;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one network loop and any number of other loops in turns, on the threads that {@link
 * CycleScheduler} asks for. The turns of a loop never overlap, and each happens before the next,
 * but they may run on different threads. No thread is ever interrupted. Thread-safe.
 */
public final class LoopPool {
  /** How often the monitor looks for a turn that takes longer than expected. */
  private static final long MONITOR_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final String namePrefix;
  private final long stackBytes;
  private final Consumer<Throwable> failureHandler;
  private final PooledSocketExecutor socketExecutor;
  private final NettyEventLoop networkLoop;
  private final PooledLoop network = new NetworkTurns();
  private final Runnable wakeUpNetwork;
  private final Runnable wakeUpMonitor;
  private final Thread monitor;
  private final CpuWaitMeter cpuWaitMeter = new CpuWaitMeter();

  // Guarded by this.
  private final CycleScheduler<PooledLoop> scheduler;
  private final List<Thread> threads = new ArrayList<>();

  /** The first has slept the least, so its core may still have the loops' data. */
  private final ArrayDeque<Worker> sleepingWorkers = new ArrayDeque<>();

  private @Nullable Worker deadlineWorker;
  private int wakingCount;
  private boolean isNetworkSuspended;
  private boolean isNetworkWaking;
  private boolean isNetworkRunning;
  private boolean isMonitorSleeping;
  private boolean hasStartedTurn;
  private boolean isClosed;

  /**
   * Starts the pool's daemon threads.
   *
   * @param coreCount the most turns that compute at one time, apart from those that have stalled
   * @param failureHandler receives whatever a task or a connection handler throws
   */
  public LoopPool(
      String namePrefix, int coreCount, long stackBytes, Consumer<Throwable> failureHandler) {
    this.namePrefix = namePrefix;
    this.stackBytes = stackBytes;
    this.failureHandler = failureHandler;
    scheduler = new CycleScheduler<>(network, coreCount, System.nanoTime());
    socketExecutor = new PooledSocketExecutor(task -> createThread("closer", task), this);
    networkLoop = new NettyEventLoop(socketExecutor, failureHandler);
    wakeUpNetwork = socketExecutor::endPoll;
    Thread monitorThread = createThread("monitor", this::runMonitor);
    monitor = monitorThread;
    wakeUpMonitor = () -> LockSupport.unpark(monitorThread);
    socketExecutor.endPoll();
    monitor.start();
  }

  /** Returns the one loop that can have connections. */
  public NettyEventLoop getNetworkLoop() {
    return networkLoop;
  }

  public EventLoop createLoop() {
    return new TaskLoop(/* isBlocking= */ false);
  }

  /** Creates a serial executor for tasks that wait for the disk. */
  public Executor createBlockingExecutor() {
    return new TaskLoop(/* isBlocking= */ true);
  }

  /** Closes the connections and drops the queued tasks. Returns whether the threads have ended. */
  public boolean close(long timeoutNanos) throws InterruptedException {
    List<Thread> startedThreads;
    synchronized (this) {
      isClosed = true;
      notifyAll();
      startedThreads = List.copyOf(threads);
    }
    startedThreads.forEach(LockSupport::unpark);
    socketExecutor.endPoll();
    networkLoop.close();
    long endNanos = System.nanoTime() + timeoutNanos;
    for (Thread thread : startedThreads) {
      TimeUnit.NANOSECONDS.timedJoin(thread, endNanos - System.nanoTime());
    }
    return startedThreads.stream().noneMatch(Thread::isAlive);
  }

  /** Returns once the pool is closed, and no worker runs the network loop. */
  synchronized void awaitNetworkRelease() throws InterruptedException {
    while (!isClosed || isNetworkRunning) {
      wait();
    }
  }

  /** As {@link CycleScheduler#trySuspendNetwork}. */
  synchronized boolean trySuspendNetwork() {
    isNetworkSuspended = scheduler.trySuspendNetwork();
    return isNetworkSuspended;
  }

  synchronized void resumeNetwork() {
    isNetworkSuspended = false;
    wakingCount -= isNetworkWaking ? 1 : 0;
    isNetworkWaking = false;
    scheduler.resumeNetwork(System.nanoTime());
  }

  private synchronized Thread createThread(String name, Runnable task) {
    Thread thread = new FastThreadLocalThread(null, task, namePrefix + name, stackBytes);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((source, failure) -> failureHandler.accept(failure));
    threads.add(thread);
    return thread;
  }

  /** Returns the action that adds a thread if one is needed, to run after releasing the lock. */
  private @Nullable Runnable prepareWakeUp(long nowNanos) {
    if (isClosed || !scheduler.needsThread(nowNanos, wakingCount)) {
      return null;
    }
    wakingCount++;
    if (isNetworkSuspended && !isNetworkWaking) {
      isNetworkWaking = true;
      return wakeUpNetwork;
    }
    Worker worker = sleepingWorkers.peek();
    if (worker == null) {
      createThread("worker", new Worker()::runTurns).start();
      return null;
    }
    worker.endSleep();
    return worker.wakeUp;
  }

  private static void runIfPresent(@Nullable Runnable action) {
    if (action != null) {
      action.run();
    }
  }

  /** Adds a thread while all others are in long turns. Sleeps while the pool is idle. */
  private void runMonitor() {
    while (true) {
      Runnable wakeUp;
      boolean isIdle;
      synchronized (this) {
        if (isClosed) {
          return;
        }
        wakeUp = prepareWakeUp(System.nanoTime());
        isIdle = !hasStartedTurn && !scheduler.hasRunningLoops();
        isMonitorSleeping = isIdle;
        hasStartedTurn = false;
      }
      runIfPresent(wakeUp);
      if (isIdle) {
        LockSupport.park();
      } else {
        LockSupport.parkNanos(MONITOR_PERIOD_NANOS);
      }
    }
  }

  /** One thread. Its fields are guarded by the pool. */
  private final class Worker {
    private final CpuWaitMeter.ThreadMeter meter = cpuWaitMeter.createThreadMeter();
    private @Nullable Runnable wakeUp;
    private boolean isSleeping;

    void runTurns() {
      Thread thread = Thread.currentThread();
      wakeUp = () -> LockSupport.unpark(thread);
      PooledLoop loop = null;
      while (true) {
        Runnable workerWakeUp;
        boolean needsMonitor = false;
        long sleepNanos = 0;
        synchronized (LoopPool.this) {
          long nowNanos = System.nanoTime();
          if (loop != null) {
            finishTurn(loop, nowNanos);
          } else if (isSleeping) {
            endSleep();
          } else {
            wakingCount--;
          }
          if (isClosed) {
            return;
          }
          loop = scheduler.startTurn(nowNanos);
          if (loop == null) {
            sleepNanos = startSleep(nowNanos);
          } else {
            loop.prepareTurn();
            hasStartedTurn = true;
            needsMonitor = isMonitorSleeping && loop instanceof TaskLoop;
            isMonitorSleeping &= !needsMonitor;
          }
          workerWakeUp = loop == null ? null : prepareWakeUp(nowNanos);
        }
        runIfPresent(workerWakeUp);
        runIfPresent(needsMonitor ? wakeUpMonitor : null);
        if (loop != null) {
          meter.sampleIfDue();
          loop.runTurn();
        } else if (sleepNanos > 0) {
          LockSupport.parkNanos(sleepNanos);
        } else {
          LockSupport.park();
        }
      }
    }

    private void finishTurn(PooledLoop loop, long nowNanos) {
      scheduler.finishTurn(loop, nowNanos);
      meter.addTurn(loop.isBlocking ? 0 : nowNanos - loop.startNanos);
      loop.finishTurn(nowNanos);
    }

    /** Returns the duration of the sleep, or 0 if it lasts until a wake-up. */
    private long startSleep(long nowNanos) {
      isSleeping = true;
      long sleepNanos = deadlineWorker == null ? scheduler.getRemainingNanos(nowNanos) : 0;
      if (sleepNanos > 0) {
        deadlineWorker = this;
      }
      sleepingWorkers.push(this);
      return sleepNanos;
    }

    private void endSleep() {
      isSleeping = false;
      sleepingWorkers.remove(this);
      if (equals(deadlineWorker)) {
        deadlineWorker = null;
      }
    }
  }

  /** Only {@link #runTurn} is called without the pool's lock. */
  private abstract static class PooledLoop extends CycleScheduler.Loop {
    PooledLoop(boolean isBlocking) {
      super(isBlocking);
    }

    abstract void prepareTurn();

    abstract void runTurn();

    abstract void finishTurn(long nowNanos);
  }

  private final class NetworkTurns extends PooledLoop {
    NetworkTurns() {
      super(/* isBlocking= */ false);
    }

    @Override
    void prepareTurn() {
      isNetworkRunning = true;
    }

    @Override
    void runTurn() {
      socketExecutor.runTurn();
    }

    @Override
    void finishTurn(long nowNanos) {
      isNetworkRunning = false;
      if (isClosed) {
        LoopPool.this.notifyAll();
      }
    }
  }

  /** A turn runs the tasks that were queued before it, and then those for the end of its cycle. */
  private final class TaskLoop extends PooledLoop implements EventLoop {
    private ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
    private ArrayDeque<Runnable> turnTasks = new ArrayDeque<>();

    /** Whether it is queued or running, and since when. */
    private boolean hasWork;

    private long workStartNanos;
    private long cpuWaitNanos;

    TaskLoop(boolean isBlocking) {
      super(isBlocking);
    }

    @Override
    public long nanoTime() {
      return System.nanoTime();
    }

    @Override
    public long getCpuWaitNanos() {
      return cpuWaitNanos;
    }

    @Override
    public void execute(Runnable task) {
      Runnable wakeUp;
      synchronized (LoopPool.this) {
        if (isClosed) {
          return;
        }
        queuedTasks.add(task);
        if (hasWork) {
          return;
        }
        hasWork = true;
        workStartNanos = System.nanoTime();
        scheduler.addReadyLoop(this);
        wakeUp = prepareWakeUp(workStartNanos);
      }
      runIfPresent(wakeUp);
    }

    @Override
    public void executeAtEndOfCycle(Runnable task) {
      turnTasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      if (delayNanos <= 1) {
        execute(task);
      } else {
        networkLoop.schedule(delayNanos, () -> execute(task));
      }
    }

    @Override
    void prepareTurn() {
      ArrayDeque<Runnable> empty = turnTasks;
      turnTasks = queuedTasks;
      queuedTasks = empty;
    }

    @Override
    void runTurn() {
      for (Runnable task; (task = turnTasks.poll()) != null; ) {
        try {
          task.run();
        } catch (Throwable failure) {
          failureHandler.accept(failure);
        }
      }
    }

    @Override
    void finishTurn(long nowNanos) {
      cpuWaitNanos += cpuWaitMeter.estimateWaitNanos(nowNanos - workStartNanos);
      workStartNanos = nowNanos;
      hasWork = !queuedTasks.isEmpty();
      if (hasWork) {
        scheduler.addReadyLoop(this);
      }
    }
  }
}
