package lockstep.client.consumer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.DeliverySource;
import lockstep.client.channel.TakeOutcome;
import lockstep.client.core.ClientCore;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.Waits;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a handler supplied with the values of a source. Public, so that reflective calls from
 * Clojure find its methods.
 */
public final class RunningConsumer implements ChannelConsumer {
  /** Further handlers that have timed out and still run count against the concurrency. */
  private static final int MAX_UNCOUNTED_OVERDUE_HANDLERS = 256;

  /** How long {@link #close} waits for a handler's future, which probably is the caller. */
  private static final long RESULT_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** How long a stopped consumer waits for the shard to cancel its takes, which may get a value. */
  private static final long CANCELLATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long CLOSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ClientRuntime runtime;
  private final DeliverySource<?> source;
  private final DeliveryProcessor<?> processor;
  private final ConsumerOptions options;
  private final ClientMemoryBudget.Share memory;
  private final HandlerPool executor;

  /** Has this consumer from its start to its end. */
  private final Set<RunningConsumer> runningConsumers;

  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

  // Guarded by this object's monitor.
  private final Set<PendingTake> takes = new LinkedHashSet<>();
  private final ArrayDeque<TakeOutcome.Taken> prefetched = new ArrayDeque<>();

  /** The values whose {@link Operation.StartAttempt} is in flight. They count as running. */
  private final Set<TakeOutcome.Taken> startingValues = new LinkedHashSet<>();

  /** The handlers that have started a thread or a stage that has called close. */
  private final Set<HandlerRun> closingRuns = new LinkedHashSet<>();

  /** The option, limited by the size of the last value; 0 before the first. */
  private int prefetchCount;

  private int runningCount;
  private int overdueCount;

  /** Acks and nacks in flight, and dead-letter moves that have released their slots. */
  private int settlingCount;

  private boolean isDrained;
  private boolean isStopping;
  private boolean isEndScheduled;

  RunningConsumer(
      ClientRuntime runtime,
      DeliverySource<?> source,
      DeliveryProcessor<?> processor,
      ConsumerOptions options,
      Set<RunningConsumer> runningConsumers) {
    this.runtime = runtime;
    this.source = source;
    this.runningConsumers = runningConsumers;
    this.processor = processor;
    this.options = options;
    this.memory = source.getDeliveryBudget();
    this.executor = new HandlerPool(options.threadFactory());
  }

  synchronized void start() {
    runningConsumers.add(this);
    advance();
  }

  @Override
  public CompletableFuture<@Nullable Void> getCompletion() {
    return completion.copy();
  }

  @Override
  public void close() {
    stop();
    if (executor.ownsCurrentThread()) {
      return;
    }
    long deadlineNanos = System.nanoTime() + runtime.getTimeoutNanos();
    HandlerRun run = HandlerRun.findCurrent();
    if ((run == null || !processor.equals(run.processor) || awaitHandlerEnd(run, deadlineNanos))
        && !Waits.awaitUninterruptibly(completion, deadlineNanos - System.nanoTime())) {
      reportRunningHandlers();
    }
  }

  /**
   * The caller of {@link #close} neither throws nor runs the listener. It may be a shutdown hook,
   * which an uncaught exception handler or a listener that exits would block forever.
   */
  private synchronized void reportRunningHandlers() {
    if (runningCount > 0) {
      reportError(
          new TimeoutException(
              ("close of a consumer of %s returned after the client's timeout of %d ms with %d"
                      + " handlers still running, whose values are delivered again if the client"
                      + " closes first; to wait for them, call stop and wait for getCompletion")
                  .formatted(
                      source,
                      TimeUnit.NANOSECONDS.toMillis(runtime.getTimeoutNanos()),
                      runningCount)));
    }
  }

  /**
   * Waits for the handler that has started the caller. Returns false if all others have ended, and
   * it still awaits its result, which probably is the caller.
   */
  private boolean awaitHandlerEnd(HandlerRun run, long deadlineNanos) {
    long graceStartNanos = System.nanoTime();
    while (run.phase != HandlerRun.Phase.ENDED && deadlineNanos - System.nanoTime() > 0) {
      if (!areAllHandlersClosing(run)) {
        graceStartNanos = System.nanoTime();
      } else if (run.phase == HandlerRun.Phase.AWAITING_RESULT
          && System.nanoTime() - graceStartNanos > RESULT_GRACE_NANOS) {
        return false;
      }
      if (Waits.awaitUninterruptibly(completion, CLOSE_POLL_NANOS)) {
        break;
      }
    }
    return true;
  }

  /** Counts {@code run} as closing from now on. */
  private synchronized boolean areAllHandlersClosing(HandlerRun run) {
    closingRuns.add(run);
    closingRuns.removeIf(closing -> closing.phase == HandlerRun.Phase.ENDED);
    return runningCount <= closingRuns.size();
  }

  void handleClientClose() {
    stop();
    processor.handleClientClose(executor);
  }

  @Override
  public synchronized void stop() {
    if (!isStopping) {
      isStopping = true;
      // The takes end first, or they would get the values that go back.
      List.copyOf(takes).forEach(PendingTake::cancel);
      List<TakeOutcome.Taken> unstartedValues = List.copyOf(startingValues);
      startingValues.clear();
      unstartedValues.forEach(this::cancelAttempt);
      advance();
    }
  }

  /** Starts handlers and takes up to the limits, or ends the consumer. */
  private void advance() {
    int concurrency =
        options.concurrency() - Math.max(overdueCount - MAX_UNCOUNTED_OVERDUE_HANDLERS, 0);
    boolean givesBack = isStopping || concurrency <= 0;
    while (!prefetched.isEmpty() && (givesBack || runningCount < concurrency)) {
      TakeOutcome.Taken taken = prefetched.remove();
      if (givesBack) {
        chargeBudget(taken, -1);
        giveBack(taken);
      } else {
        runningCount++;
        startAttempt(taken);
      }
    }
    int capacity = concurrency <= 0 ? 0 : concurrency + prefetchCount;
    int expectedTakeCount = capacity - prefetched.size() - runningCount;
    // Each refill is a logged request, so it waits until half of the demand has been used. A small
    // one waits for all of it, which limits a backlogged consumer to one refill per round trip.
    int refillCount = expectedTakeCount - takes.size();
    boolean isRefillDue = takes.isEmpty() || refillCount >= Math.max(takes.size(), capacity / 4);
    while (isRefillDue && !isStopping && !isDrained && takes.size() < expectedTakeCount) {
      PendingTake take = new PendingTake();
      takes.add(take);
      take.request = source.startTake(outcome -> handleTake(take, outcome));
    }
    boolean isIdle = runningCount + settlingCount == 0;
    if (isIdle && takes.isEmpty() && (isStopping || concurrency > 0)) {
      end();
    } else if (isStopping && runningCount == 0 && !isEndScheduled) {
      isEndScheduled = true;
      runtime.getCore().schedule(CANCELLATION_TIMEOUT_NANOS, this::endUnlessSettling);
      runtime.getCore().schedule(runtime.getTimeoutNanos(), this::end);
    }
  }

  /**
   * Commits the start of an attempt before the handler runs, since the shard cannot otherwise tell
   * a value that has crashed its worker from one that the worker never ran. That is skipped if the
   * attempts are unlimited and the attempt number is known.
   */
  private void startAttempt(TakeOutcome.Taken taken) {
    DeliveryId id = taken.delivered().id();
    if (id.isPromised()
        || (options.maxAttempts() == Integer.MAX_VALUE && taken.delivered().deliveryCount() == 1)) {
      runHandler(taken, 1);
      return;
    }
    startingValues.add(taken);
    runtime
        .getCore()
        .submit(
            new Operation.StartAttempt(id),
            null,
            ClientCore.NO_TIMEOUT,
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                handleAttemptStart(taken, result);
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                handleAttemptStart(taken, null);
              }
            });
  }

  private synchronized void handleAttemptStart(TakeOutcome.Taken taken, @Nullable Result result) {
    if (!startingValues.remove(taken)) {
      return;
    }
    if (result instanceof Result.AttemptStarted started) {
      runHandler(taken, started.attemptNumber());
    } else {
      cancelAttempt(taken);
      advance();
    }
  }

  private void cancelAttempt(TakeOutcome.Taken taken) {
    runningCount--;
    chargeBudget(taken, -1);
    giveBack(taken);
  }

  private void runHandler(TakeOutcome.Taken taken, int attemptNumber) {
    executor.execute(
        () -> {
          chargeBudget(taken, -1);
          processor.process(taken, attemptNumber, executor, new Work(taken, attemptNumber));
        });
  }

  private synchronized void endUnlessSettling() {
    if (settlingCount == 0) {
      end();
    }
  }

  /** Requests that the shard has not answered by now continue in the background. */
  private synchronized void end() {
    isStopping = true;
    if (runningConsumers.remove(this)) {
      executor.execute(() -> completion.complete(null));
    }
  }

  private synchronized void handleTake(PendingTake take, TakeOutcome outcome) {
    takes.remove(take);
    if (outcome instanceof TakeOutcome.Taken taken) {
      chargeBudget(taken, 1);
      prefetched.add(taken);
      prefetchCount =
          (int) Math.min(options.prefetch(), memory.countPrefetchItems(taken.countPayloadBytes()));
    } else if (outcome instanceof TakeOutcome.Drained) {
      isDrained = true;
    } else if (outcome instanceof TakeOutcome.Failed failed && !isStopping) {
      reportError(ClientRuntime.createException(failed.failure(), "consuming " + source));
      if (failed.isOverLimit()) {
        pauseTake();
      } else {
        stop();
      }
    }
    advance();
  }

  /** Counts a value until its handler starts, after which its lease is counted. */
  private void chargeBudget(TakeOutcome.Taken taken, int sign) {
    long byteCount = ClientMemoryBudget.OVERHEAD_BYTES + (long) taken.countPayloadBytes();
    memory.addUsage(sign * byteCount);
  }

  /** Keeps a take's share of the capacity unused for one second. */
  private void pauseTake() {
    PendingTake take = new PendingTake();
    Runnable resumption = () -> handleTake(take, new TakeOutcome.Empty());
    take.request = resumption::run;
    takes.add(take);
    runtime.getCore().schedule(TimeUnit.SECONDS.toNanos(1), resumption);
  }

  private void reportError(Throwable error) {
    executor.execute(() -> processor.reportError(error));
  }

  private void giveBack(TakeOutcome.Taken taken) {
    settle(new Operation.Nack(taken.delivered().id(), false), this::handleSettled);
  }

  private void settle(Operation operation, Runnable onSettled) {
    settlingCount++;
    runtime
        .getCore()
        .submit(operation, null, ClientCore.NO_TIMEOUT, ResultHandler.onCompletion(onSettled));
  }

  private synchronized void handleSettled() {
    settlingCount--;
    isDrained = false;
    advance();
  }

  /** The work on one delivery. It counts as running until it releases its slot. */
  private final class Work implements DeliveryProcessor.Progress {
    private final TakeOutcome.Taken taken;
    private final int attemptNumber;
    private boolean hasSlot = true;

    Work(TakeOutcome.Taken taken, int attemptNumber) {
      this.taken = taken;
      this.attemptNumber = attemptNumber;
    }

    @Override
    public void releaseSlot() {
      synchronized (RunningConsumer.this) {
        if (hasSlot) {
          hasSlot = false;
          runningCount--;
          settlingCount++;
          advance();
        }
      }
    }

    @Override
    public void addOverdueHandlers(int delta) {
      synchronized (RunningConsumer.this) {
        overdueCount += delta;
        advance();
      }
    }

    @Override
    public void finish(DeliveryProcessor.Verdict verdict, byte @Nullable [] failure) {
      DeliveryId id = taken.delivered().id();
      synchronized (RunningConsumer.this) {
        if (verdict == DeliveryProcessor.Verdict.ACKNOWLEDGE) {
          settle(new Operation.Ack(id), this::handleAcknowledged);
        } else if (verdict == DeliveryProcessor.Verdict.RETRY) {
          Duration delay = options.computeRetryDelay(attemptNumber);
          long delayMillis = Operation.DelayedNack.convertToMillis(delay);
          settle(
              failure == null
                  ? new Operation.DelayedNack(id, delayMillis)
                  : new Operation.DelayedNack(id, delayMillis, failure),
              RunningConsumer.this::handleSettled);
        } else if (verdict == DeliveryProcessor.Verdict.POSTPONE) {
          long delayMillis = processor.outageBackoff.getDelayMillis();
          settle(new Operation.Postpone(id, delayMillis), RunningConsumer.this::handleSettled);
        }
        if (hasSlot) {
          hasSlot = false;
          runningCount--;
        } else {
          settlingCount--;
        }
        // The handler may have given its value back.
        isDrained = false;
        advance();
      }
    }

    private void handleAcknowledged() {
      if (taken.epoch().hasEnded()) {
        reportError(
            new LockstepException(
                ErrorType.DELIVERY_REVOKED,
                "a handler succeeded on a value of "
                    + source
                    + ", but this client was closed or considered failed before the acknowledgement;"
                    + " the value may be delivered again"));
      }
      handleSettled();
    }
  }

  private static final class PendingTake {
    @Nullable Cancellable request;

    void cancel() {
      if (request != null) {
        request.cancel();
      }
    }
  }
}
