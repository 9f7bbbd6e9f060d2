package lockstep.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread that runs tasks and polls the sockets of {@link NettyNetwork}. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  /** Passed as {@code stackBytes}, selects the JVM's default stack size. */
  public static final long DEFAULT_STACK_BYTES = 0;

  /** The most bytes that one read takes from a socket. */
  static final int MAX_READ_BYTES = 256 * 1024;

  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  /** A larger frame costs more to copy than to allocate. */
  private static final int MAX_REUSED_WRITE_BYTES = 32 * 1024;

  final ReusedBuffer readBuffer = new ReusedBuffer(MAX_READ_BYTES);
  final ReusedBuffer writeBuffer = new ReusedBuffer(MAX_REUSED_WRITE_BYTES);
  private final CycleExecutor executor;
  private final Consumer<Throwable> failureHandler;
  private final byte[] frameBuffer = new byte[MAX_READ_BYTES];

  /**
   * Creates a loop, whose daemon thread starts with the first task.
   *
   * @param failureHandler receives, on the loop, whatever a task or a connection handler throws
   */
  public NettyEventLoop(String threadName, long stackBytes, Consumer<Throwable> failureHandler) {
    this(
        new CycleExecutor(
            task -> {
              Thread thread = new FastThreadLocalThread(null, task, threadName, stackBytes);
              thread.setDaemon(true);
              return thread;
            }),
        failureHandler);
  }

  NettyEventLoop(CycleExecutor executor, Consumer<Throwable> failureHandler) {
    this.executor = executor;
    this.failureHandler = failureHandler;
  }

  @Override
  public void requestSpinning() {
    Spinning.request();
  }

  @Override
  public void countRequest() {
    executor.requestPacer.countRequest();
  }

  @Override
  public void countResult(long roundTripNanos) {
    executor.requestPacer.countResult(roundTripNanos);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  /** {@inheritDoc} A loop that is closed drops the task. */
  @Override
  public void execute(Runnable task) {
    if (executor.isShuttingDown()) {
      return;
    }
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException terminated) {
      // Other threads cannot know when the loop terminates, so this is not their error.
    }
  }

  @Override
  public void executeAtEndOfCycle(Runnable task) {
    if (!executor.isShutdown()) {
      executor.executeAfterEventLoopIteration(() -> runTask(task));
    }
  }

  /** {@inheritDoc} Closing the loop cancels the task. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // runTask reports failures.
  public void schedule(long delayNanos, Runnable task) {
    try {
      executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException terminated) {
      // As in execute.
    }
  }

  /** Returns whether the calling thread is this loop's. */
  public boolean isCurrentThread() {
    return executor.inEventLoop();
  }

  /**
   * Closes the loop's connections, runs the tasks already queued and ends the thread. Waits up to
   * 10 s for that, unless it is called on the loop. Idempotent.
   */
  @Override
  public void close() {

    Future<?> termination = executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    if (!isCurrentThread()) {
      termination.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Returns whether the thread has ended. */
  public boolean isTerminated() {
    return executor.isTerminated();
  }

  SingleThreadIoEventLoop getExecutor() {
    return executor;
  }

  /** Returns the array in which the loop's connections deliver frames that arrive in one read. */
  byte[] getFrameBuffer() {
    return frameBuffer;
  }

  void countEvent() {
    executor.countWork();
  }

  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  /** Runs {@code task} now, and passes whatever it throws to the failure handler. */
  void runTask(Runnable task) {
    countEvent();
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }
}
