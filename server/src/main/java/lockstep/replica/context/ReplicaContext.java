package lockstep.replica.context;

import java.io.IOException;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lockstep.environment.NodeLifecycle;
import lockstep.time.TimerQueue;
import lockstep.transport.EventLoop;

/**
 * What the replicas of one event loop share: its clock, its timers, its tasks and its {@link
 * OutputBatch}. It knows no replica. Unless noted, methods are called on that loop.
 */
public final class ReplicaContext {
  /** Blocking work. */
  public interface IoTask<T> {
    T run() throws IOException;
  }

  private final EventLoop loop;
  private final NodeServices services;
  private final OutputBatch batch;
  private final Executor slowCallExecutor;
  private final Random random;
  private final LoopMeter meter;
  private final TimerQueue timers = new TimerQueue(this::nanoTime);
  private long nowNanos;

  /** {@code slowCallExecutor} runs a task when it is the turn of such tasks among the clients. */
  public ReplicaContext(
      EventLoop loop, NodeServices services, OutputBatch batch, Executor slowCallExecutor) {
    this.loop = loop;
    this.services = services;
    this.batch = batch;
    this.slowCallExecutor = slowCallExecutor;
    random = new Random(services.environment().random().nextLong());
    int shardCount = services.directory().getDescriptor().shardCount();
    meter = new LoopMeter(loop, shardCount, services.timeouts().getShardTickNanos());
    readClock();
  }

  public NodeServices getServices() {
    return services;
  }

  public OutputBatch getBatch() {
    return batch;
  }

  public LoopMeter getMeter() {
    return meter;
  }

  /** Returns the timers that the loop polls at each tick, before it steps its replicas. */
  public TimerQueue getTimers() {
    return timers;
  }

  public Executor getSlowCallExecutor() {
    return slowCallExecutor;
  }

  /** Updates and returns {@link #nanoTime}. Every message and task starts with it. */
  public long readClock() {
    nowNanos = loop.nanoTime();
    meter.recordClock(nowNanos);
    return nowNanos;
  }

  /** Returns the time at which the current message or task started. */
  public long nanoTime() {
    return nowNanos;
  }

  /** Returns the cluster's time since 1970, which can jump. */
  public long currentTimeMillis() {
    return services.clock().getTimeMillis(loop.currentTimeMillis(), loop.nanoTime());
  }

  /** Returns how long the current message or task has kept the loop. */
  public long measureInputNanos() {
    return loop.nanoTime() - nowNanos;
  }

  public long nextRandom(long bound) {
    return random.nextLong(bound);
  }

  /** Runs {@code task} on the loop. Thread-safe. */
  public void execute(Runnable task) {
    loop.execute(() -> runTask(task));
  }

  /** Runs {@code task} on the loop, after it has polled its connections again. Thread-safe. */
  public void executeAfterIo(Runnable task) {
    schedule(1, task);
  }

  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, () -> runTask(task));
  }

  /**
   * Charges {@code bytes} that were sent to {@code nodeId} to the node's transfer budget, and runs
   * {@code onAllowed} when more may follow.
   */
  public void paceTransfer(int nodeId, long bytes, Runnable onAllowed) {
    boolean isCongested = batch.isCongested(nodeId);
    schedule(1 + services.transferBudget().reserveBytes(bytes, isCongested, nowNanos), onAllowed);
  }

  /** Runs {@code task} through {@link NodeLifecycle#execute}, then {@code onResult} on the loop. */
  public <T> void runInBackground(Executor executor, IoTask<T> task, Consumer<T> onResult) {
    NodeLifecycle.IoAction action =
        () -> {
          T result = task.run();
          execute(() -> onResult.accept(result));
        };
    services.lifecycle().execute(executor, action);
  }

  public <T> void runInBackground(IoTask<T> task, Consumer<T> onResult) {
    runInBackground(services.environment().backgroundExecutor(), task, onResult);
  }

  public void runInBackground(NodeLifecycle.IoAction action, Runnable onDone) {
    runInBackground(
        () -> {
          action.run();
          return true;
        },
        (Boolean unused) -> onDone.run());
  }

  private void runTask(Runnable task) {
    if (!services.lifecycle().isStopped()) {
      readClock();
      meter.startWork(LoopMeter.SHARED);
      task.run();
      readClock();
    }
  }
}
