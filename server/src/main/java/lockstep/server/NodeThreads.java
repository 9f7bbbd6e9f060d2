package lockstep.server;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import lockstep.sandbox.SandboxLimits;
import lockstep.transport.EventLoop;
import lockstep.transport.NettyEventLoop;
import lockstep.transport.SpinningTaskQueue;

/**
 * The daemon threads of one run of a node. None is ever interrupted, which would close its files.
 */
final class NodeThreads {
  private static final int BACKGROUND_THREAD_COUNT = 8;
  private static final long STOP_TIMEOUT_SECONDS = 60;

  private final String namePrefix;
  private final Consumer<Throwable> failureHandler;
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final List<ThreadPoolExecutor> pools = new ArrayList<>();

  private final Executor walExecutor;
  private final Executor backgroundExecutor;

  /** {@code failureHandler} receives whatever a task throws. */
  NodeThreads(int nodeId, int shardLoopCount, Consumer<Throwable> failureHandler) {
    this.namePrefix = "node-" + nodeId + "-";
    this.failureHandler = failureHandler;

    addLoop("control");
    addLoop("network");
    for (int index = 0; index < shardLoopCount; index++) {
      loops.add(
          NettyEventLoop.createWithoutSockets(
              namePrefix + "loop-" + index, SandboxLimits.THREAD_STACK_BYTES, failureHandler));
    }
    walExecutor = addPool("wal", 1, new SpinningTaskQueue());
    backgroundExecutor =
        addPool("background", BACKGROUND_THREAD_COUNT, new LinkedBlockingQueue<>());
  }

  private void addLoop(String name) {
    loops.add(
        new NettyEventLoop(namePrefix + name, SandboxLimits.THREAD_STACK_BYTES, failureHandler));
  }

  private Executor addPool(String name, int threadCount, BlockingQueue<Runnable> queue) {
    ThreadFactory threadFactory =
        task -> {
          Thread thread =
              new Thread(null, task, namePrefix + name, SandboxLimits.THREAD_STACK_BYTES);
          thread.setDaemon(true);
          thread.setUncaughtExceptionHandler((source, failure) -> failureHandler.accept(failure));
          return thread;
        };
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            queue,
            threadFactory,
            new ThreadPoolExecutor.DiscardPolicy());
    pools.add(pool);
    return pool;
  }

  EventLoop getControlLoop() {
    return loops.get(0);
  }

  List<EventLoop> getShardLoops() {
    return List.copyOf(loops.subList(2, loops.size()));
  }

  EventLoop getNetworkLoop() {
    return loops.get(1);
  }

  Executor getWalExecutor() {
    return walExecutor;
  }

  Executor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  /** Queues {@code task} on every loop. */
  void executeOnAllLoops(Runnable task) {
    loops.forEach(loop -> loop.execute(task));
  }

  /** Closes all connections, drops the queued blocking work, and waits for the threads to end. */
  void stop() throws IOException {
    loops.forEach(NettyEventLoop::close);
    for (ThreadPoolExecutor pool : pools) {
      pool.shutdown();
      pool.getQueue().clear();
      // A worker that saw the last queued task keeps waiting for it until it is woken again.
      pool.shutdown();
    }
    boolean hasStopped = loops.stream().allMatch(NettyEventLoop::isTerminated);
    try {
      for (ThreadPoolExecutor pool : pools) {
        hasStopped &= pool.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      hasStopped = false;
    }
    if (!hasStopped) {
      throw new IOException("the threads " + namePrefix + "* did not stop");
    }
  }
}
