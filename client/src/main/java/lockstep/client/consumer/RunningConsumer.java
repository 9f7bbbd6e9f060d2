package lockstep.client.consumer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.client.channel.ChannelConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.DeliverySource;
import lockstep.client.channel.TakeOutcome;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ConsumerWindow;
import lockstep.client.core.TakerEpoch;
import lockstep.client.core.WindowHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.ClientThreads;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.runtime.Waits;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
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

  /** How long a stopped consumer waits for the shard to close its window, which may get a value. */
  private static final long CANCELLATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long CLOSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A value that arrived early goes back once it has waited for one or two such periods. */
  private static final long EARLY_VALUE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long BUDGET_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final AtomicInteger BUSY_CONSUMER_COUNT = new AtomicInteger();

  private final ClientRuntime runtime;
  private final DeliverySource<?> source;
  private final DeliveryProcessor<?> processor;
  private final ConsumerOptions options;
  private final ClientMemoryBudget.Share memory;
  private final HandlerPool executor;
  private final StartLimit startLimit;
  private final AttemptStarter starter;

  /** Has this consumer from its start to its end. */
  private final Set<RunningConsumer> runningConsumers;

  private final CompletableFuture<@Nullable Void> completion = new ParkingFuture<>();

  // Guarded by this object's monitor.
  private @Nullable ConsumerWindow window;

  /**
   * The values that wait for a handler. Those beyond the capacity are <i>early</i>: they replace
   * values that were settled by handlers which still run.
   */
  private final ArrayDeque<TakeOutcome.Taken> prefetched = new ArrayDeque<>();

  /** The handlers that have started a thread or a stage that has called close. */
  private final Set<HandlerRun> closingRuns = new LinkedHashSet<>();

  /** The option, limited by the size of the last value; 0 before the first. */
  private int prefetchCount;

  /** Includes the values that the {@link #starter} has. */
  private int runningCount;

  private int overdueCount;

  /** Acks and nacks in flight. */
  private int settlingCount;

  /** The values whose work has released its slot, such as dead-letter moves. */
  private int detachedCount;

  /** The early values that went back. The window regains one unit when a handler ends. */
  private int returnedCount;

  /** How many values have left the front of {@link #prefetched}. */
  private long startedCount;

  /** A deletion may have revoked the values that left {@link #prefetched} below this count. */
  private long uncheckedCount;

  /**
   * The values that are on their way back to a plain channel. Until they have arrived, the window
   * is 0, and the values under way go back too, since they would pass them.
   */
  private int returningCount;

  private int windowSize;
  private boolean isEarlyValueCheckScheduled;
  private boolean isPaused;
  private boolean isWindowClosed;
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
    this.startLimit =
        new StartLimit(
            BUSY_CONSUMER_COUNT,
            runtime.getCore().getBudget().requests::getUsedBytes,
            () -> ClientThreads.scheduleCheck(this::endStartPeriod, StartLimit.PERIOD_MILLIS));
    this.starter = new AttemptStarter(runtime.getCore(), options, this, new StartEvents());
  }

  synchronized void start() {
    runningConsumers.add(this);
    window = source.openWindow(new WindowEvents());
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
      // The window closes first, or it would get the values that go back. That of a closed client
      // fails before it is returned.
      if (window != null) {
        window.close();
      }
      starter.close();
      advance();
    }
  }

  private ConsumerWindow getWindow() {
    return Objects.requireNonNull(window, "window");
  }

  private int getConcurrency() {
    return Math.min(
        options.concurrency() - Math.max(overdueCount - MAX_UNCOUNTED_OVERDUE_HANDLERS, 0),
        starter.getMaxHeldCount());
  }

  private boolean hasSuspects() {
    return starter.getMaxHeldCount() != CrashIsolation.UNLIMITED;
  }

  private int getPrefetchCount() {
    return hasSuspects() ? 0 : prefetchCount;
  }

  private int countEarlyValues() {
    int slotCount = Math.min(options.concurrency(), starter.getMaxHeldCount());
    return prefetched.size() - Math.max(slotCount - runningCount, 0) - getPrefetchCount();
  }

  private void advance() {
    advance(executor);
  }

  /**
   * Adjusts the window and starts handlers up to the limits, or ends the consumer.
   *
   * @param firstExecutor runs the first handler that starts
   */
  private void advance(Executor firstExecutor) {
    int concurrency = getConcurrency();
    boolean givesBack = isStopping || concurrency <= 0;
    // The size precedes the requests of the handlers, and the values that go back.
    adjustWindow(concurrency);
    if (givesBack || hasSuspects()) {
      returnEarlyValues(countEarlyValues());
    }
    starter.startSuspects(runningCount, /* isSettling= */ settlingCount > 0);
    int allowedCount =
        prefetched.isEmpty() ? 0 : startLimit.countAllowedStarts(starter.countPendingStarts());
    for (Executor next = firstExecutor;
        !prefetched.isEmpty() && (givesBack || (runningCount < concurrency && allowedCount-- > 0));
        next = executor) {
      TakeOutcome.Taken taken = prefetched.remove();
      boolean isUnchecked = startedCount++ < uncheckedCount;
      if (givesBack) {
        giveBack(taken, /* isEarly= */ false);
      } else {
        runningCount++;
        if (taken.delivered().id().isPromised()
            || (!isUnchecked && starter.canSkipRequest(taken))) {
          next.execute(new Work(taken, 1, () -> {}));
        } else {
          starter.startAttempt(taken);
        }
      }
    }
    if (!isEarlyValueCheckScheduled && countEarlyValues() > 0) {
      isEarlyValueCheckScheduled = true;
      long arrivedCount = startedCount + prefetched.size();
      runtime.getCore().schedule(EARLY_VALUE_CHECK_NANOS, () -> checkEarlyValues(arrivedCount));
    }
    endIfDue(concurrency);
  }

  private synchronized void endStartPeriod() {
    startLimit.endPeriod();
    advance();
  }

  private void adjustWindow(int concurrency) {
    returnedCount = Math.min(returnedCount, runningCount);
    long capacity = (long) concurrency + getPrefetchCount();
    // A sole handler that settles its value and then takes from the channel must get the next one.
    boolean isSoleHandlerBusy = capacity == 1 && runningCount + prefetched.size() > 0;
    int size =
        concurrency <= 0 || isSoleHandlerBusy || isDrained || isPaused || returningCount > 0
            ? 0
            : (int)
                Math.min(Math.max(capacity - returnedCount, 0) + detachedCount, Integer.MAX_VALUE);
    if (size != windowSize && !isStopping) {
      windowSize = size;
      getWindow().setSize(size);
    }
  }

  private void endIfDue(int concurrency) {
    boolean isIdle = runningCount + settlingCount + detachedCount == 0;
    if (isIdle && isWindowClosed) {
      end();
    } else if (isIdle && isDrained && concurrency > 0 && !isStopping) {
      checkDeletion();
      stop();
    } else if (isStopping && runningCount == 0 && !isEndScheduled) {
      isEndScheduled = true;
      runtime.getCore().schedule(CANCELLATION_TIMEOUT_NANOS, this::endUnlessSettling);
      runtime.getCore().schedule(runtime.getTimeoutNanos(), this::end);
    }
  }

  /** A source that has ended, and is not closed, was deleted. It may have been created again. */
  private void checkDeletion() {
    settlingCount++;
    runtime
        .getCore()
        .submit(
            source.createCloseCheck(),
            null,
            runtime.getTimeoutNanos(),
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                if (result instanceof Result.Done
                    || (result instanceof Result.Failed failed
                        && failed.kind() == FailureKind.NOT_FOUND)) {
                  executor.execute(RunningConsumer.this::reportDeletion);
                } else {
                  handleSettled();
                }
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                handleSettled();
              }
            });
  }

  /** The report precedes the completion. */
  private void reportDeletion() {
    try {
      processor.reportError(
          new LockstepException(
              ErrorType.NOT_FOUND,
              "a consumer of " + source + " has ended, because that was deleted or never created"));
    } finally {
      handleSettled();
    }
  }

  /** Lets other workers have early values, if some of the first {@code arrivedCount} still wait. */
  private synchronized void checkEarlyValues(long arrivedCount) {
    isEarlyValueCheckScheduled = false;
    returnEarlyValues((int) Math.min(countEarlyValues(), Math.max(arrivedCount - startedCount, 0)));
    advance();
  }

  private void returnEarlyValues(int count) {
    if (count > 0) {
      returnedCount += count;
      adjustWindow(getConcurrency());
    }
    for (int index = 0; index < count; index++) {
      giveBack(prefetched.removeLast(), /* isEarly= */ true);
    }
  }

  /** Receives the outcomes of the {@link #starter}, under this consumer's monitor. */
  private final class StartEvents implements AttemptStarter.Listener {
    @Override
    public void runHandler(TakeOutcome.Taken taken, int attemptNumber, Runnable slotRelease) {
      executor.execute(new Work(taken, attemptNumber, slotRelease));
    }

    @Override
    public void cancelAttempt(TakeOutcome.Taken taken, boolean isUnseen) {
      runningCount--;
      giveBack(taken, /* isEarly= */ isUnseen);
    }

    @Override
    public void advance() {
      RunningConsumer.this.advance();
    }
  }

  private synchronized void endUnlessSettling() {
    if (settlingCount + detachedCount == 0) {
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

  /** Receives the events of the window, on the event loop. */
  private final class WindowEvents implements WindowHandler {
    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      TakeOutcome.Taken taken = new TakeOutcome.Taken(delivery, epoch);
      chargeBudget(taken, 1);
      synchronized (RunningConsumer.this) {
        if (returningCount > 0) {
          giveBack(taken, /* isEarly= */ true);
        } else {
          prefetched.add(taken);
        }
        adjustPrefetchCount(taken.countPayloadBytes());
        advance();
      }
    }

    @Override
    public void handleEndNotice() {
      synchronized (RunningConsumer.this) {
        uncheckedCount = startedCount + prefetched.size();
      }
    }

    @Override
    public void handleDrained() {
      synchronized (RunningConsumer.this) {
        windowSize = 0;
        isDrained = true;
        advance();
      }
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      synchronized (RunningConsumer.this) {
        windowSize = 0;
        if (isStopping) {
          return;
        }
        reportError(ClientRuntime.createException(failure, "consuming " + source));
        if (failure.kind() == RequestFailure.Kind.LIMIT_EXCEEDED
            || failure.kind() == RequestFailure.Kind.LAGGED) {
          isPaused = true;
          runtime.getCore().schedule(BUDGET_PAUSE_NANOS, RunningConsumer.this::endPause);
        } else {
          stop();
        }
      }
    }

    @Override
    public void handleClosed() {
      synchronized (RunningConsumer.this) {
        isWindowClosed = true;
        stop();
        advance();
      }
    }
  }

  /** Ignores a small increase of the limit, because each change of the window is a request. */
  private void adjustPrefetchCount(int payloadBytes) {
    int count =
        options.prefetch() == 0
            ? 0
            : (int) Math.min(options.prefetch(), memory.countPrefetchItems(payloadBytes));
    if (count < prefetchCount || count == options.prefetch() || count - count / 8 > prefetchCount) {
      prefetchCount = count;
    }
  }

  private synchronized void endPause() {
    isPaused = false;
    advance();
  }

  /** Counts a value until its handler starts, after which its lease is counted. */
  private void chargeBudget(TakeOutcome.Taken taken, int sign) {
    long byteCount = ClientMemoryBudget.OVERHEAD_BYTES + (long) taken.countPayloadBytes();
    memory.addUsage(sign * byteCount);
  }

  private void reportError(Throwable error) {
    executor.execute(() -> processor.reportError(error));
  }

  /** An early value always keeps its delivery count, since no option has asked for it. */
  private void giveBack(TakeOutcome.Taken taken, boolean isEarly) {
    DeliveryId id = taken.delivered().id();
    chargeBudget(taken, -1);
    // A subscription orders only the values of one key, of which a consumer holds one at a time.
    boolean keepsOrder = !id.channel().isTopicName();
    if (keepsOrder) {
      returningCount++;
      adjustWindow(getConcurrency());
    }
    settle(
        isEarly ? new Operation.ReturnUnseen(id) : taken.delivered().createReturn(),
        keepsOrder ? this::handleReturned : this::handleSettled);
    getWindow().releaseValue(id);
  }

  private synchronized void handleReturned() {
    returningCount--;
    handleSettled();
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
  private final class Work implements Runnable, DeliveryProcessor.Progress {
    private final TakeOutcome.Taken taken;
    private final int attemptNumber;
    private final Runnable slotRelease;
    private final int startPeriod = startLimit.recordStart();
    private boolean hasSlot = true;

    /** The thread of {@link #run}, until that returns. Only that thread finds itself here. */
    private @Nullable Thread startingThread;

    Work(TakeOutcome.Taken taken, int attemptNumber, Runnable slotRelease) {
      this.slotRelease = slotRelease;
      this.taken = taken;
      this.attemptNumber = attemptNumber;
    }

    @Override
    public void run() {
      chargeBudget(taken, -1);
      startingThread = Thread.currentThread();
      try {
        processor.process(taken, attemptNumber, executor, this);
      } finally {
        startingThread = null;
      }
    }

    @Override
    public void releaseSlot() {
      synchronized (RunningConsumer.this) {
        if (hasSlot) {
          freeSlot();
          detachedCount++;
          advance();
        }
      }
    }

    private void freeSlot() {
      hasSlot = false;
      runningCount--;
      slotRelease.run();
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
        } else if (verdict != DeliveryProcessor.Verdict.SETTLED) {
          long delayMillis =
              verdict == DeliveryProcessor.Verdict.POSTPONE
                  ? processor.outageBackoff.getDelayMillis()
                  : OutageBackoff.MIN_DELAY.toMillis();
          settle(new Operation.Postpone(id, delayMillis), RunningConsumer.this::handleSettled);
        }
        getWindow().releaseValue(id);
        startLimit.recordEnd(startPeriod);
        if (hasSlot) {
          freeSlot();
          returnedCount = Math.max(returnedCount - 1, 0);
        } else {
          detachedCount--;
        }
        // The handler may have given its value back.
        isDrained = false;
        // This is the last step of run, so that thread is free for the next value.
        advance(Thread.currentThread().equals(startingThread) ? executor::executeNext : executor);
      }
    }

    private void handleAcknowledged() {
      if (taken.epoch().hasTakerEnded()) {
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
}
