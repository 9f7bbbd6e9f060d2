package lockstep.client.channel;

import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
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

    void finish(Verdict verdict);
  }

  final OutageBackoff outageBackoff = new OutageBackoff();

  private final RemoteChannel<T> channel;
  private final DeliveryHandler<T> handler;
  private final ConsumerOptions options;
  private final DeadLetterGate deadLetterGate;

  DeliveryProcessor(RemoteChannel<T> channel, DeliveryHandler<T> handler, ConsumerOptions options) {
    this.channel = channel;
    this.handler = handler;
    this.options = options;
    deadLetterGate = new DeadLetterGate(channel.channels.core);
    if (channel.equals(options.findDeadLetterChannel())) {
      throw new IllegalArgumentException(
          channel + " cannot be its own dead-letter channel; use another, or unlimited attempts");
    }
  }

  /** Runs on a thread of {@code executor}, and continues there if the handler is asynchronous. */
  void process(TakeOutcome.Taken taken, Executor executor, Progress progress) {
    if (taken.epoch().hasEnded()) {
      progress.finish(Verdict.SETTLED);
      return;
    }
    Delivery<T> delivery;
    try {
      delivery = channel.decode(taken);
    } catch (Throwable e) {
      reportError(e);
      progress.finish(Verdict.RETRY);
      return;
    }
    delivery.isHandled = true;
    Consumer<Boolean> finisher = hasSucceeded -> progress.finish(decide(delivery, hasSucceeded));
    if (delivery.getDeliveryCount() > options.maxAttempts() && options.deadLetter() != null) {
      // Earlier attempts ended with their takers, which this value may have brought down.
      giveUp(delivery, executor, progress, finisher);
      return;
    }
    run(
        handler,
        delivery,
        executor,
        hasSucceeded -> {
          boolean isLastAttempt = delivery.getDeliveryCount() >= options.maxAttempts();
          if (!hasSucceeded
              && isLastAttempt
              && !delivery.isPostponed
              && !delivery.isSettled
              && !delivery.isRevoked()) {
            giveUp(delivery, executor, progress, finisher);
          } else {
            finisher.accept(hasSucceeded);
          }
        });
  }

  @SuppressWarnings("unchecked")
  private void giveUp(
      Delivery<T> delivery, Executor executor, Progress progress, Consumer<Boolean> receiver) {
    DeliveryHandler<Object> deadLetter = options.deadLetter();
    if (deadLetter == null) {
      reportError(
          new IllegalStateException(
              delivery
                  + " has used up max-attempts, so the value is discarded; set a dead-letter channel to keep such values"));
      receiver.accept(true);
      return;
    }
    DeadLetterGate.Move move =
        deadLetterGate.startMove(
            () -> {
              progress.releaseSlot();
              executor.execute(() -> reportError(createStallException()));
            });
    if (move == null) {
      receiver.accept(false);
      return;
    } else if (move.isProbe) {
      progress.releaseSlot();
    }
    Consumer<Boolean> moveFinisher = move::finish;
    run(deadLetter, (Delivery<Object>) delivery, executor, moveFinisher.andThen(receiver));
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

  /** Tells {@code receiver} whether {@code deliveryHandler} succeeded. */
  private <V> void run(
      DeliveryHandler<V> deliveryHandler,
      Delivery<V> delivery,
      Executor executor,
      Consumer<Boolean> receiver) {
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
      receiver.accept(checkSuccess(delivery, thrown));
      return;
    }
    var unused =
        stage.whenComplete(
            (result, error) -> {
              if (error == null) {
                receiver.accept(true);
              } else {
                executor.execute(() -> receiver.accept(checkSuccess(delivery, error)));
              }
            });
  }

  private boolean checkSuccess(Delivery<?> delivery, @Nullable Throwable error) {
    delivery.isPostponed = !delivery.isSettled && OutageBackoff.isCausedByOutage(error);
    if (error != null
        && (!delivery.isPostponed || outageBackoff.recordRefusal(System.nanoTime()))) {
      reportError(
          error instanceof CompletionException && error.getCause() != null
              ? error.getCause()
              : error);
    }
    return error == null;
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
