package lockstep.client.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import lockstep.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Collects the threads that an event loop has to wake and the tasks that it has for pools, and
 * hands them over together. A thread that started earlier would overtake the loop, and need a
 * wake-up for each task. journal/client-hand-offs.md has the measurements. Confined to the loop.
 */
final class CycleHandOff {
  /** So many threads and tasks are worth a hand-off before the loop has finished its cycle. */
  private static final int MAX_BATCH_SIZE = 64;

  /** From this many, another thread wakes them, since a wake-up costs the loop several requests. */
  private static final int MIN_DELEGATED_THREAD_COUNT = 16;

  private static final long MAX_CYCLE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RunQueue.MAX_DELAY_MILLIS);

  private static final ThreadLocal<@Nullable CycleHandOff> CURRENT = new ThreadLocal<>();

  /** Leaves a batch to the loop while all of its threads are busy. */
  private static final Executor WAKERS =
      new ThreadPoolExecutor(
          0,
          Math.max(1, Runtime.getRuntime().availableProcessors() / 4),
          WorkerPool.IDLE_TIMEOUT_NANOS,
          TimeUnit.NANOSECONDS,
          new SynchronousQueue<>(),
          ClientThreads.createFactory("lockstep-waker"),
          new ThreadPoolExecutor.CallerRunsPolicy());

  private final EventLoop loop;
  private final Runnable endOfCycleTask = this::handleEndOfCycle;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<WorkerPool, List<Runnable>> tasksByPool = new HashMap<>();
  private int batchSize;
  private long cycleStartNanos;
  private boolean isEndOfCycleQueued;

  private CycleHandOff(EventLoop loop) {
    this.loop = loop;
  }

  /** Makes {@code loop} collect its hand-offs. */
  static void install(EventLoop loop) {
    loop.execute(() -> CURRENT.set(new CycleHandOff(loop)));
  }

  /** Makes {@code loop}, which may not end another cycle, hand everything over at once. */
  static void uninstall(EventLoop loop) {
    loop.execute(CURRENT::remove);
  }

  /**
   * Unparks {@code thread}, which must then call {@link RunQueue#recordResumption}: with the batch
   * if the caller is a loop, and otherwise now.
   */
  static void wakeThread(Thread thread) {
    CycleHandOff handOff = CURRENT.get();
    if (handOff == null) {
      RunQueue.PROCESS.recordWakeUps(1);
      LockSupport.unpark(thread);
    } else {
      handOff.threads.add(thread);
      handOff.countAddition();
    }
  }

  /** Adds {@code task} to {@code pool}: with the batch if the caller is a loop, or else now. */
  static void submitTask(WorkerPool pool, Runnable task) {
    CycleHandOff handOff = CURRENT.get();
    if (handOff == null) {
      pool.addTasks(List.of(task));
    } else {
      handOff.tasksByPool.computeIfAbsent(pool, unused -> new ArrayList<>()).add(task);
      handOff.countAddition();
    }
  }

  private void countAddition() {
    if (!isEndOfCycleQueued) {
      isEndOfCycleQueued = true;
      cycleStartNanos = loop.nanoTime();
      loop.executeAtEndOfCycle(endOfCycleTask);
    }
    if (++batchSize >= MAX_BATCH_SIZE) {
      flush();
    }
  }

  private void handleEndOfCycle() {
    isEndOfCycleQueued = false;
    flush();
  }

  private void flush() {
    batchSize = 0;
    RunQueue.PROCESS.recordWakeUps(threads.size());
    if (loop.nanoTime() - cycleStartNanos > MAX_CYCLE_NANOS) {
      RunQueue.PROCESS.recordLateWakeUps(threads.size());
    }
    if (threads.size() < MIN_DELEGATED_THREAD_COUNT || !tryDelegate(List.copyOf(threads))) {
      threads.forEach(LockSupport::unpark);
    }
    threads.clear();
    // A pool that fails to start a thread submits the error as a further task.
    while (!tasksByPool.isEmpty()) {
      WorkerPool pool = tasksByPool.keySet().iterator().next();
      pool.addTasks(Objects.requireNonNull(tasksByPool.remove(pool)));
    }
  }

  private static boolean tryDelegate(List<Thread> batch) {
    try {
      WAKERS.execute(() -> batch.forEach(LockSupport::unpark));
      return true;
    } catch (OutOfMemoryError threadNotStarted) {
      return false;
    }
  }
}
