package lockstep.client.channel;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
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
    /** Like {@link #RETRY}, but the value is not at fault: a shard is unreachable. */
    POSTPONE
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

  private final RemoteChannel<T> channel;
  private final DeliveryHandler<T> handler;
  private final ConsumerOptions options;
  private final DeadLetterGate deadLetterGate;
  private final @Nullable HandlerTimer timer;

  DeliveryProcessor(RemoteChannel<T> channel, DeliveryHandler<T> handler, ConsumerOptions options) {
    this.channel = channel;
    this.handler = handler;
    this.options = options;
    deadLetterGate = new DeadLetterGate(channel.channels.core);
    timer =
        options.timeout() == null
            ? null
            : new HandlerTimer(channel.channels.core, options.timeout());
    if (channel.equals(options.findDeadLetterChannel())) {
      throw new IllegalArgumentException(
          channel + " cannot be its own dead-letter channel; use another, or unlimited attempts");
    }
  }

  /** Runs on a thread of {@code executor}, and continues there if the handler is asynchronous. */
  void process(TakeOutcome.Taken taken, Executor executor, Progress progress) {
    Delivery<T> delivery = decodeOrFinish(taken, progress);
    if (delivery == null) {
      return;
    }
    if (delivery.getDeliveryCount() > options.maxAttempts() && options.deadLetter() != null) {
      // Earlier attempts ended with their takers, which this value may have brought down.
      giveUp(delivery, null, executor, progress);
    } else if (timer == null) {
      run(handler, delivery, executor, error -> endAttempt(delivery, error, executor, progress));
    } else {
      runWithTimeout(timer, taken, delivery, executor, progress);
    }
  }

  private @Nullable Delivery<T> decodeOrFinish(TakeOutcome.Taken taken, Progress progress) {
    if (taken.epoch().hasEnded()) {
      progress.finish(Verdict.SETTLED, null);
      return null;
    }
    try {
      Delivery<T> delivery = channel.decode(taken);
      delivery.isHandled = true;
      return delivery;
    } catch (Throwable e) {
      reportError(e);
      progress.finish(Verdict.RETRY, null);
      return null;
    }
  }

  private void runWithTimeout(
      HandlerTimer handlerTimer,
      TakeOutcome.Taken taken,
      Delivery<T> delivery,
      Executor executor,
      Progress progress) {
    Runnable timeoutAction = () -> handleTimeout(taken, delivery, executor, progress);
    handlerTimer.startTimeout(timeoutAction, executor);
    run(
        handler,
        delivery,
        executor,
        error -> {
          if (handlerTimer.cancelTimeout(timeoutAction)) {
            endAttempt(delivery, error, executor, progress);
          } else {
            progress.addOverdueHandlers(-1);
            if (error != null) {
              reportError(error);
            }
          }
        });
  }

  /** Revokes the handler's {@code delivery}, and fails the attempt with a copy of it. */
  private void handleTimeout(
      TakeOutcome.Taken taken, Delivery<T> delivery, Executor executor, Progress progress) {
    progress.addOverdueHandlers(1);
    boolean wasSettled = delivery.isSettled;
    delivery.isTimedOut = true;
    channel.channels.getHeldDeliveries().markRevoked(delivery);
    Throwable error =
        new TimeoutException(
            "the handler of "
                + delivery
                + " has exceeded its timeout of "
                + Objects.requireNonNull(options.timeout()).toMillis()
                + " ms");
    if (wasSettled) {
      reportError(error);
      progress.finish(Verdict.SETTLED, null);
      return;
    }
    Delivery<T> copy = decodeOrFinish(taken, progress);
    if (copy != null) {
      endAttempt(copy, error, executor, progress);
    }
  }

  private void endAttempt(
      Delivery<T> delivery, @Nullable Throwable error, Executor executor, Progress progress) {
    if (error != null && !postponeOnOutage(delivery, error)) {
      reportFailure(delivery, error);
      if (delivery.getDeliveryCount() >= options.maxAttempts()
          && !delivery.isSettled
          && !delivery.isRevoked()) {
        giveUp(delivery, error, executor, progress);
        return;
      }
    }
    progress.finish(decide(delivery, error == null), null);
  }

  /** {@code error} is null if the last attempt was an earlier delivery. */
  @SuppressWarnings("unchecked")
  private void giveUp(
      Delivery<T> delivery, @Nullable Throwable error, Executor executor, Progress progress) {
    DeliveryHandler<Object> deadLetter = options.deadLetter();
    if (deadLetter == null) {
      reportError(
          new IllegalStateException(
              delivery
                  + " has used up max-attempts, so the value is discarded; set a dead-letter channel to keep such values"));
      progress.finish(decide(delivery, true), null);
      return;
    }
    byte[] newFailure = recordFailure(delivery, error);
    DeadLetterGate.Move move =
        deadLetterGate.startMove(
            () -> {
              progress.releaseSlot();
              executor.execute(() -> reportError(createStallException()));
            });
    if (move == null) {
      progress.finish(decide(delivery, false), newFailure);
      return;
    } else if (move.isProbe) {
      progress.releaseSlot();
    }
    run(
        deadLetter,
        (Delivery<Object>) delivery,
        executor,
        moveError -> {
          if (moveError != null && !postponeOnOutage(delivery, moveError)) {
            reportError(moveError);
          }
          move.finish(moveError == null);
          progress.finish(decide(delivery, moveError == null), newFailure);
        });
  }

  /** Sets and returns the failure of {@code delivery}, unless an earlier move has stored one. */
  private byte @Nullable [] recordFailure(Delivery<T> delivery, @Nullable Throwable error) {
    int attemptCount = delivery.getDeliveryCount();
    Throwable lastError = error;
    if (lastError == null) {
      byte[] stored = delivery.failure;
      if (stored != null && DeliveryFailure.isFromChannel(stored, channel)) {
        return null;
      }
      attemptCount--;
      lastError =
          new LockstepException(
              ErrorType.DELIVERY_REVOKED,
              "the last attempt threw no exception: its taker failed, or gave the value back");
    }
    byte[] failure =
        new DeliveryFailure(channel.getName().toString(), attemptCount, lastError)
            .encode(channel.channels.runtime);
    delivery.failure = failure;
    return failure;
  }

  private LockstepException createStallException() {
    RemoteChannel<?> target = options.findDeadLetterChannel();
    return new LockstepException(
        ErrorType.UNAVAILABLE,
        "dead-letter "
            + (target == null ? "target" : target)
            + " is full or unavailable; values that have used up their attempts stay in "
            + channel
            + " until it accepts them");
  }

  /** Gives {@code receiver} the exception of {@code deliveryHandler}, or null. */
  private <V> void run(
      DeliveryHandler<V> deliveryHandler,
      Delivery<V> delivery,
      Executor executor,
      Consumer<@Nullable Throwable> receiver) {
    CompletionStage<?> stage = null;
    Throwable thrown = null;
    HeldDeliveries.CURRENT.set(delivery);
    try {
      stage = deliveryHandler.handle(delivery);
    } catch (Throwable e) {
      thrown = e;
    } finally {
      HeldDeliveries.CURRENT.set(null);
    }
    if (stage == null) {
      receiver.accept(unwrapError(thrown));
      return;
    }
    var unused =
        stage.whenComplete(
            (result, error) -> {
              if (error == null) {
                receiver.accept(null);
              } else {
                executor.execute(() -> receiver.accept(unwrapError(error)));
              }
            });
  }

  /** Returns whether {@code error} is caused by an unreachable shard, and is no failed attempt. */
  private boolean postponeOnOutage(Delivery<?> delivery, Throwable error) {
    delivery.isPostponed = !delivery.isSettled && OutageBackoff.isCausedByOutage(error);
    if (delivery.isPostponed && outageBackoff.recordRefusal(System.nanoTime())) {
      reportError(error);
    }
    return delivery.isPostponed;
  }

  private static @Nullable Throwable unwrapError(@Nullable Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }

  private void reportFailure(Delivery<T> delivery, Throwable error) {
    FailureListener listener = options.failureListener();
    if (listener == null
        || !options.errorListener().equals(ConsumerOptions.DEFAULTS.errorListener())) {
      reportError(error);
    }
    if (listener != null) {
      try {
        listener.handleFailure(delivery.getValue(), error, delivery.getDeliveryCount());
      } catch (Throwable e) {
        reportError(e);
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

  private Verdict decide(Delivery<T> delivery, boolean hasSucceeded) {
    if (delivery.isSettled) {
      return Verdict.SETTLED;
    }
    channel.channels.getHeldDeliveries().markAcknowledged(delivery);
    if (hasSucceeded) {
      return Verdict.ACKNOWLEDGE;
    }
    return delivery.isPostponed ? Verdict.POSTPONE : Verdict.RETRY;
  }
}
