package lockstep.transport;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * The network loop of a {@link LoopPool}. It belongs to the worker that runs its turn. The thread
 * that Netty starts only closes it, after the pool.
 */
final class PooledSocketExecutor extends CycleExecutor {
  private final LoopPool pool;
  private volatile @Nullable Thread owner;

  /** Otherwise a task wakes no thread, because the pool polls at the end of each cycle. */
  private volatile boolean mayBlock;

  PooledSocketExecutor(ThreadFactory threadFactory, LoopPool pool) {
    super(threadFactory);
    this.pool = pool;
  }

  /** Polls once, and runs the tasks. It blocks only if no loop of the pool has work. */
  void runTurn() {
    owner = Thread.currentThread();
    if (!super.hasTasks() && pool.trySuspendNetwork()) {
      mayBlock = true;
      runIo();
      mayBlock = false;
      pool.resumeNetwork();
    } else {
      runIo();
    }
    runAllTasks(Long.MAX_VALUE / 2);
    owner = null;
  }

  /** Ends the current poll, or makes the next one return at once. */
  void endPoll() {
    try {
      super.execute(() -> {});
    } catch (RejectedExecutionException closed) {
      // It polls no more.
    }
  }

  @Override
  public void execute(Runnable task) {
    lazyExecute(task);
    if (mayBlock && !inEventLoop()) {
      wakeup(/* inEventLoop= */ false);
    }
  }

  /** Netty's poll does not block while this is true. */
  @Override
  protected boolean hasTasks() {
    return !mayBlock || super.hasTasks();
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread.equals(owner);
  }

  @Override
  protected void run() {
    try {
      pool.awaitNetworkRelease();
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException("the threads of a pool are never interrupted", interrupted);
    }
    owner = Thread.currentThread();
    super.run();
  }
}
