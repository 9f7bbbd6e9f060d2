package lockstep.client.consumer;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.TakeOutcome;
import lockstep.client.core.ClientCore;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * Takes a value from its slot in a consumer to the start of its handler. It asks the shard whether
 * the value is still held, and for its attempt number. For a handler that runs alone, as {@link
 * CrashIsolation} defines it, it also commits the start, so that a crash uses an attempt. Guarded
 * by the consumer's monitor.
 */
final class AttemptStarter {
  private static final CrashIsolation.ProcessState PROCESS = new CrashIsolation.ProcessState();
  private static final long LONE_RUN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Each value that was passed to {@link #startAttempt} gets one of the first two calls. */
  interface Listener {
    /** {@code slotRelease} must run once, when the handler no longer counts as running. */
    void runHandler(TakeOutcome.Taken taken, int attemptNumber, Runnable slotRelease);

    /** {@code isUnseen} tells that the value must keep its delivery count. */
    void cancelAttempt(TakeOutcome.Taken taken, boolean isUnseen);

    void advance();
  }

  /** The value of one slot, until that is released. */
  private final class Start {
    final TakeOutcome.Taken taken;
    CrashIsolation.@Nullable Suspect suspect;
    boolean isAlone;

    Start(TakeOutcome.Taken taken) {
      this.taken = taken;
    }

    void releaseSlot() {
      if (suspect != null) {
        isolation.removeSuspect(suspect);
      }
      if (isAlone) {
        isolation.endLoneRun();
      }
    }
  }

  private final ClientCore core;
  private final ConsumerOptions options;
  private final Object monitor;
  private final Listener listener;
  private final CrashIsolation isolation;
  private final Set<Start> pendingStarts = new LinkedHashSet<>();

  /** The starts of the waiting suspects, in their order. */
  private final Set<Start> waitingStarts = new LinkedHashSet<>();

  private boolean isPollScheduled;

  AttemptStarter(ClientCore core, ConsumerOptions options, Object monitor, Listener listener) {
    this.monitor = monitor;
    this.core = core;
    this.options = options;
    this.listener = listener;
    isolation = new CrashIsolation(PROCESS, options.concurrency());
  }

  int countPendingStarts() {
    return pendingStarts.size();
  }

  /** As {@link CrashIsolation#getMaxHeldCount}. */
  int getMaxHeldCount() {
    return isolation.getMaxHeldCount();
  }

  private boolean areAttemptsLimited() {
    return options.maxAttempts() != Integer.MAX_VALUE;
  }

  /** Returns whether {@code taken} can start as attempt 1, without {@link #startAttempt}. */
  boolean canSkipRequest(TakeOutcome.Taken taken) {
    return !areAttemptsLimited() && taken.delivered().deliveryCount() == 1;
  }

  void startAttempt(TakeOutcome.Taken taken) {
    Start start = new Start(taken);
    pendingStarts.add(start);
    start.isAlone = areAttemptsLimited() && isolation.tryStartSoleRun();
    if (start.isAlone || core.getClusterVersion() < FormatVersion.VERSION_5) {
      commitStart(start);
    } else {
      submitRequest(
          start,
          new Operation.GetAttemptNumber(taken.delivered().id()),
          attemptNumber -> handleAttemptNumber(start, attemptNumber));
    }
  }

  private void commitStart(Start start) {
    submitRequest(
        start,
        new Operation.StartAttempt(start.taken.delivered().id()),
        attemptNumber -> runHandler(start, attemptNumber));
  }

  private void handleAttemptNumber(Start start, int attemptNumber) {
    if (areAttemptsLimited()
        && attemptNumber <= options.maxAttempts()
        && CrashIsolation.isSuspect(start.taken, attemptNumber)) {
      start.suspect = isolation.tryAddSuspect(start.taken, attemptNumber, System.nanoTime());
      if (start.suspect == null) {
        cancelStart(start, /* isUnseen= */ true);
      } else {
        waitingStarts.add(start);
      }
      listener.advance();
    } else {
      runHandler(start, attemptNumber);
    }
  }

  /**
   * Starts the suspects that may run now.
   *
   * @param runningCount the values that have a slot
   * @param isSettling whether values are on their way back, which a crash would make suspects
   */
  void startSuspects(int runningCount, boolean isSettling) {
    if (waitingStarts.isEmpty() || (isSettling && !isolation.hasRunningSuspect())) {
      return;
    }
    CrashIsolation.Suspect suspect;
    while ((suspect = isolation.pollSuspect(runningCount, System.nanoTime())) != null) {
      Start start = waitingStarts.iterator().next();
      waitingStarts.remove(start);
      start.isAlone = isolation.isRunningAlone();
      if (start.isAlone) {
        commitStart(start);
      } else {
        runHandler(start, suspect.attemptNumber);
      }
    }
    if (isolation.isSuspectDue(runningCount) && !isPollScheduled) {
      isPollScheduled = true;
      core.schedule(LONE_RUN_POLL_NANOS, this::pollLoneRun);
    }
  }

  private void pollLoneRun() {
    synchronized (monitor) {
      isPollScheduled = false;
      listener.advance();
    }
  }

  private void runHandler(Start start, int attemptNumber) {
    pendingStarts.remove(start);
    listener.runHandler(start.taken, attemptNumber, start::releaseSlot);
  }

  private void cancelStart(Start start, boolean isUnseen) {
    pendingStarts.remove(start);
    waitingStarts.remove(start);
    start.releaseSlot();
    listener.cancelAttempt(start.taken, isUnseen);
  }

  /** Cancels {@code start} unless the shard answers with an attempt number. */
  private void submitRequest(Start start, Operation operation, IntConsumer onAttemptNumber) {
    core.submit(
        operation,
        null,
        ClientCore.NO_TIMEOUT,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            handleAnswer(result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            handleAnswer(null);
          }

          private void handleAnswer(@Nullable Result result) {
            synchronized (monitor) {
              if (!pendingStarts.contains(start)) {
                return;
              } else if (result instanceof Result.AttemptStarted started) {
                onAttemptNumber.accept(started.attemptNumber());
              } else {
                cancelStart(start, /* isUnseen= */ false);
                listener.advance();
              }
            }
          }
        });
  }

  /** Cancels the pending starts. No further one may follow. */
  void close() {
    isolation.close();
    List<Start> starts = List.copyOf(pendingStarts);
    pendingStarts.clear();
    waitingStarts.clear();
    starts.forEach(Start::releaseSlot);
    starts.forEach(start -> listener.cancelAttempt(start.taken, /* isUnseen= */ false));
  }
}
