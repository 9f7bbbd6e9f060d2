package lockstep.client.consumer;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import lockstep.client.channel.ConsumerOptions;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.DeliveryHandler;
import lockstep.client.channel.DeliverySource;
import lockstep.client.channel.FailureListener;
import lockstep.client.channel.HandlerContext;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.channel.TakeOutcome;
import lockstep.client.core.ClientCore;
import lockstep.client.delivery.DeliveryLease;
import lockstep.client.delivery.DeliveryState;
import lockstep.client.runtime.ResultFuture;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import org.jspecify.annotations.Nullable;

/** Runs a consumer's handler on one delivery, and decides what happens to the delivery. */
final class DeliveryProcessor<T> {
  /** What the consumer has to do next. */
  enum Verdict {
    /** The handler settled the delivery, or it was revoked. */
    SETTLED,
    ACKNOWLEDGE,
    RETRY,
    /**
     * Like {@link #RETRY}, but the value is not at fault: a shard is unreachable or has no room.
     */
    POSTPONE,
    /** Like {@link #POSTPONE}, for a handler whose own wait has limited the rate of its retries. */
    POSTPONE_BRIEFLY
  }

  /** The consumer's side of the work on one delivery. */
  interface Progress {
    /** Lets the consumer start another handler before this work has finished. Idempotent. */
    void releaseSlot();

    /** Changes the count of handlers that have timed out and are still running. */
    void addOverdueHandlers(int delta);

    /** {@code failure}, unless null, is stored with a value that is retried. */
    void finish(Verdict verdict, byte @Nullable [] failure);
  }

  final OutageBackoff outageBackoff = new OutageBackoff();

  private final DeliverySource<T> source;

  private final DeliveryHandler<T> handler;
  private final ConsumerOptions options;
  private final DeadLetterGate deadLetterGate;
  private final @Nullable HandlerTimer timer;

  DeliveryProcessor(
      ClientCore core,
      DeliverySource<T> source,
      DeliveryHandler<T> handler,
      ConsumerOptions options) {
    this.source = source;

    this.handler = handler;
    this.options = options;
    deadLetterGate = new DeadLetterGate(core);
    timer = options.timeout() == null ? null : new HandlerTimer(core, options.timeout());
    if (options.maxAttempts() != Integer.MAX_VALUE && options.deadLetter() == null) {
      throw new IllegalArgumentException(
          "max-attempts requires a dead-letter channel for the values of "
              + source
              + " that use up their attempts; to discard them, pass a channel with a dropping buffer");
    }
  }

  /** Runs on a thread of {@code executor}, and continues there if the handler is asynchronous. */
  void process(TakeOutcome.Taken taken, int attemptNumber, Executor executor, Progress progress) {
    new Attempt(taken, attemptNumber, executor, progress).start();
  }

  void handleClientClose(Executor executor) {
    if (timer != null) {
      timer.handleClientClose(executor);
    }
  }

  /** The work on one delivery, from its decoding to its verdict. */
  private final class Attempt {
    private final TakeOutcome.Taken taken;
    private final Executor executor;
    private final Progress progress;
    private final int attemptNumber;
    private final long startNanos = System.nanoTime();

    Attempt(TakeOutcome.Taken taken, int attemptNumber, Executor executor, Progress progress) {
      this.taken = taken;
      this.executor = executor;
      this.progress = progress;
      this.attemptNumber = attemptNumber;
    }

    void start() {
      if (taken.epoch().hasEnded()) {
        progress.finish(Verdict.SETTLED, null);
        return;
      } else if (attemptNumber > options.maxAttempts()) {
        // Earlier attempts ended with their takers, which this value may have brought down, or with
        // a nack.
        giveUp(null);
        return;
      }
      Delivery<T> delivery = decodeOrFail(null, this::failAttempt);
      if (delivery == null) {
        return;
      } else if (delivery.isRevoked()) {
        // Decoding a large value takes a while.
        delivery.getLease().markRevoked();
        progress.finish(Verdict.SETTLED, null);
      } else if (timer == null) {
        runHandler(
            handler,
            delivery,
            new HandlerRun(DeliveryProcessor.this, /* timeout= */ null),
            error -> endHandler(delivery, error));
      } else {
        runWithTimeout(timer, delivery);
      }
    }

    /** Returns a new copy of the value, or reports the error and passes it to {@code onFailure}. */
    private @Nullable Delivery<T> decodeOrFail(
        byte @Nullable [] failure, Consumer<Throwable> onFailure) {
      try {
        return source.createDelivery(taken, failure);
      } catch (Throwable e) {
        reportError(e);
        onFailure.accept(e);
        return null;
      }
    }

    private void runWithTimeout(HandlerTimer handlerTimer, Delivery<T> delivery) {
      HandlerRun run = new HandlerRun(DeliveryProcessor.this, options.timeout());
      Runnable timeoutAction =
          () -> {
            boolean isWaiting = run.isWaitingForCluster();
            run.markEnded();
            progress.addOverdueHandlers(1);
            continueAfter(delivery.getLease().reclaim(), () -> handleTimeout(delivery, isWaiting));
          };
      handlerTimer.startTimeout(timeoutAction, executor);
      runHandler(
          handler,
          delivery,
          run,
          error -> {
            if (handlerTimer.cancelTimeout(timeoutAction)) {
              endHandler(delivery, error);
            } else {
              progress.addOverdueHandlers(-1);
              if (error != null) {
                reportError(error);
              }
            }
          });
    }

    /** Runs {@code step} after {@code future}, and lets other handlers start meanwhile. */
    private void continueAfter(CompletableFuture<?> future, Runnable step) {
      if (!future.isDone()) {
        progress.releaseSlot();
      }
      var unused = future.thenRun(() -> executor.execute(step));
    }

    /**
     * Ends the attempt with a copy of {@code delivery}, on which no pin is left.
     *
     * @param isWaiting see {@link HandlerRun#isWaitingForCluster}
     */
    private void handleTimeout(Delivery<T> delivery, boolean isWaiting) {
      Throwable error =
          new TimeoutException(
              "the handler of "
                  + delivery
                  + " has exceeded its timeout of "
                  + Objects.requireNonNull(options.timeout()).toMillis()
                  + " ms");
      if (isWaiting) {
        error.initCause(
            new LockstepException(
                ErrorType.UNAVAILABLE,
                "the handler was waiting for room in a channel, for a shard or for capacity"));
      }
      if (delivery.getLease().getState() == DeliveryState.SETTLED || taken.epoch().hasEnded()) {
        reportError(error);
        progress.finish(Verdict.SETTLED, null);
        return;
      }
      Delivery<T> copy = decodeOrFail(null, this::failAttempt);
      if (copy != null) {

        endHandler(copy, error);
      }
    }

    private void endHandler(Delivery<T> delivery, @Nullable Throwable error) {
      if (error != null
          && delivery.getLease().getState() == DeliveryState.HELD
          && OutageBackoff.isCausedByOutage(error)) {
        reportOutage(error);
      } else if (error != null) {
        reportFailure(createContext(delivery), error, attemptNumber);
      }
      decide(delivery, error, this::failAttempt);
    }

    /**
     * Finishes with {@code delivery} once the acknowledgements in flight have ended. {@code
     * onFailure} runs instead if the value is still held, and its handler has failed.
     */
    private void decide(
        Delivery<T> delivery, @Nullable Throwable error, Consumer<Throwable> onFailure) {
      DeliveryLease lease = delivery.getLease();
      CompletableFuture<?> unpinned = lease.endAttempt(error == null);
      if (unpinned != null) {
        continueAfter(unpinned, () -> decide(delivery, error, onFailure));
      } else if (lease.getState() == DeliveryState.SETTLED
          || lease.getState() == DeliveryState.REVOKED) {
        progress.finish(Verdict.SETTLED, null);
      } else if (error == null) {
        progress.finish(Verdict.ACKNOWLEDGE, null);
      } else {
        onFailure.accept(error);
      }
    }

    private void failAttempt(Throwable error) {
      if (OutageBackoff.isCausedByOutage(error)) {
        boolean hasWaited = OutageBackoff.isTimeout(error, System.nanoTime() - startNanos);
        progress.finish(hasWaited ? Verdict.POSTPONE_BRIEFLY : Verdict.POSTPONE, null);
      } else if (attemptNumber >= options.maxAttempts() && !taken.epoch().hasEnded()) {
        giveUp(error);
      } else {
        progress.finish(Verdict.RETRY, null);
      }
    }

    /** {@code error} is null if the last attempt was an earlier delivery. */
    private void giveUp(@Nullable Throwable error) {
      DeliveryHandler<Object> deadLetter = Objects.requireNonNull(options.deadLetter());
      byte[] storedFailure = error == null ? source.findStoredFailure(taken.delivered()) : null;
      byte[] failure = storedFailure != null ? storedFailure : encodeFailure(error);
      byte[] newFailure = storedFailure != null ? null : failure;
      RemoteChannel<?> target = options.findDeadLetterChannel();
      // This precedes the gate, which would take a refusal for a fault of the target.
      if (target != null && !checkMovable(target)) {
        progress.finish(Verdict.RETRY, newFailure);
        return;
      }
      DeadLetterGate.Move move =
          deadLetterGate.startMove(
              () -> {
                progress.releaseSlot();
                executor.execute(() -> reportError(createStallException()));
              });
      if (move == null) {
        progress.finish(Verdict.RETRY, newFailure);
        return;
      } else if (move.isProbe) {
        progress.releaseSlot();
      }
      // Whatever stops the move, the handler's attempt has failed and counts.
      Consumer<Throwable> onFailure = unused -> progress.finish(Verdict.RETRY, newFailure);
      if (target != null) {
        moveToChannel(target, failure, move, onFailure);
      } else {
        moveToHandler(deadLetter, failure, move, onFailure);
      }
    }

    private HandlerContext createContext(Delivery<?> delivery) {
      return new HandlerContext(delivery, taken.delivered().value());
    }

    /** Gives {@code receiver} the exception of {@code deliveryHandler}, or null. */
    private <V> void runHandler(
        DeliveryHandler<V> deliveryHandler,
        Delivery<V> delivery,
        HandlerRun run,
        Consumer<@Nullable Throwable> receiver) {
      CompletionStage<?> stage = null;
      Throwable thrown = null;
      HandlerContext.setCurrent(createContext(delivery));
      ResultFuture.OWNER.set(run);
      try {
        stage = deliveryHandler.handle(delivery);
      } catch (Throwable e) {
        thrown = e;
      } finally {
        ResultFuture.OWNER.set(null);
        HandlerContext.setCurrent(null);
      }
      if (stage == null) {
        run.markEnded();
        receiver.accept(unwrapError(thrown));
        return;
      }
      run.markAwaitingResult();
      var unused =
          stage.whenComplete(
              (result, error) -> {
                run.markEnded();
                if (error == null) {
                  receiver.accept(null);
                } else {
                  executor.execute(() -> receiver.accept(unwrapError(error)));
                }
              });
    }

    private boolean checkMovable(RemoteChannel<?> target) {
      try {
        source.requireMovable(taken.delivered(), target);
        return true;
      } catch (Throwable e) {
        reportError(e);
        return false;
      }
    }

    private void moveToChannel(
        RemoteChannel<?> target,
        byte[] failure,
        DeadLetterGate.Move move,
        Consumer<Throwable> onFailure) {
      boolean isAcknowledged;
      try {
        isAcknowledged = source.moveValue(taken.delivered(), target, failure);
      } catch (Throwable e) {
        endMove(move, e);
        onFailure.accept(e);
        return;
      }
      endMove(move, null);
      progress.finish(isAcknowledged ? Verdict.SETTLED : Verdict.ACKNOWLEDGE, null);
    }

    /** Gives {@code deadLetter} a new copy, since the failed handler may have modified its own. */
    @SuppressWarnings("unchecked")
    private void moveToHandler(
        DeliveryHandler<Object> deadLetter,
        byte[] failure,
        DeadLetterGate.Move move,
        Consumer<Throwable> onFailure) {
      Delivery<T> copy = decodeOrFail(failure, onFailure);
      if (copy == null) {
        move.finish(/* hasSucceeded= */ false);
        return;
      }

      runHandler(
          deadLetter,
          (Delivery<Object>) copy,
          new HandlerRun(DeliveryProcessor.this, /* timeout= */ null),
          error -> {
            endMove(move, error);
            decide(copy, error, onFailure);
          });
    }

    private void endMove(DeadLetterGate.Move move, @Nullable Throwable error) {
      if (error != null && OutageBackoff.isCausedByOutage(error)) {
        reportOutage(error);
      } else if (error != null) {
        reportError(error);
      }
      move.finish(error == null);
    }

    private byte[] encodeFailure(@Nullable Throwable error) {
      Throwable lastError =
          error != null
              ? error
              : new LockstepException(
                  ErrorType.DELIVERY_REVOKED,
                  "the last attempt threw no exception: its taker failed, or gave the value back");
      int attemptCount = error != null ? attemptNumber : attemptNumber - 1;
      return source.encodeFailure(attemptCount, lastError);
    }
  }

  private LockstepException createStallException() {
    RemoteChannel<?> target = options.findDeadLetterChannel();
    return new LockstepException(
        ErrorType.UNAVAILABLE,
        "dead-letter "
            + (target == null ? "target" : target)
            + " is full or unavailable; values that have used up their attempts stay in "
            + source
            + " until it accepts them");
  }

  /** Reports the first {@code error} of each outage, and each write that may have been applied. */
  private void reportOutage(Throwable error) {
    if (outageBackoff.recordRefusal(System.nanoTime()) || OutageBackoff.isOutcomeUnknown(error)) {
      reportError(error);
    }
  }

  private static @Nullable Throwable unwrapError(@Nullable Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }

  private void reportFailure(HandlerContext context, Throwable error, int attemptNumber) {
    FailureListener listener = options.failureListener();
    if (listener == null
        || !options.errorListener().equals(ConsumerOptions.DEFAULTS.errorListener())) {
      reportError(error);
    }
    if (listener != null) {
      HandlerContext.setCurrent(context);
      try {
        listener.handleFailure(context.delivery().getValue(), error, attemptNumber);
      } catch (Throwable e) {
        reportError(e);
      } finally {
        HandlerContext.setCurrent(null);
      }
    }
  }

  void reportError(Throwable error) {
    try {
      options.errorListener().accept(error);
    } catch (Throwable e) {
      UncaughtErrors.reportError(e);
    }
  }
}
