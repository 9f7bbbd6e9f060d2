package lockstep.server;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lockstep.sandbox.SandboxLimits;
import lockstep.transport.EventLoop;
import lockstep.transport.LoopPool;
import lockstep.transport.NettyEventLoop;

/**
 * The daemon threads of one run of a node. None is ever interrupted, which would close its files.
 */
final class NodeThreads {
  private static final int BACKGROUND_THREAD_COUNT = 8;
  private static final long STOP_TIMEOUT_SECONDS = 60;

  /** Each shard has a loop of its own, unless there are more shards than this and than cores. */
  private static final int MIN_SHARD_LOOP_COUNT = 16;

  private final String namePrefix;
  private final NettyEventLoop controlLoop;
  private final LoopPool workers;
  private final List<EventLoop> shardLoops;
  private final Executor walExecutor;
  private final ThreadPoolExecutor backgroundPool;

  /** {@code failureHandler} receives whatever a task throws. */
  NodeThreads(int nodeId, int coreCount, Consumer<Throwable> failureHandler) {
    namePrefix = "node-" + nodeId + "-";
    long stackBytes = SandboxLimits.THREAD_STACK_BYTES;
    controlLoop = new NettyEventLoop(namePrefix + "control", stackBytes, failureHandler);
    workers = new LoopPool(namePrefix, coreCount, stackBytes, failureHandler);
    shardLoops =
        Stream.generate(workers::createLoop)
            .limit(Math.max(MIN_SHARD_LOOP_COUNT, coreCount))
            .toList();
    walExecutor = workers.createBlockingExecutor();
    backgroundPool = createBackgroundPool(namePrefix + "background", failureHandler);
  }

  private static ThreadPoolExecutor createBackgroundPool(
      String name, Consumer<Throwable> failureHandler) {
    ThreadFactory threadFactory =
        task -> {
          Thread thread = new Thread(null, task, name, SandboxLimits.THREAD_STACK_BYTES);
          thread.setDaemon(true);
          thread.setUncaughtExceptionHandler((source, failure) -> failureHandler.accept(failure));
          return thread;
        };
    return new ThreadPoolExecutor(
        BACKGROUND_THREAD_COUNT,
        BACKGROUND_THREAD_COUNT,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        threadFactory,
        new ThreadPoolExecutor.DiscardPolicy());
  }

  EventLoop getControlLoop() {
    return controlLoop;
  }

  List<EventLoop> getShardLoops() {
    return shardLoops;
  }

  EventLoop getNetworkLoop() {
    return workers.getNetworkLoop();
  }

  Executor getWalExecutor() {
    return walExecutor;
  }

  Executor getBackgroundExecutor() {
    return backgroundPool;
  }

  /** Queues {@code task} on every loop. */
  void executeOnAllLoops(Runnable task) {
    controlLoop.execute(task);
    getNetworkLoop().execute(task);
    shardLoops.forEach(loop -> loop.execute(task));
  }

  /** Closes all connections, drops the queued blocking work, and waits for the threads to end. */
  void stop() throws IOException {
    controlLoop.close();
    boolean hasStopped = controlLoop.isTerminated();
    try {
      hasStopped &= workers.close(TimeUnit.SECONDS.toNanos(STOP_TIMEOUT_SECONDS));
      backgroundPool.shutdown();
      backgroundPool.getQueue().clear();
      // A worker that saw the last queued task keeps waiting for it until it is woken again.
      backgroundPool.shutdown();
      hasStopped &= backgroundPool.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      hasStopped = false;
    }
    if (!hasStopped) {
      throw new IOException("the threads " + namePrefix + "* did not stop");
    }
  }
}
