package lockstep.client.channel;

import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lockstep.client.runtime.UncaughtErrors;
import org.jspecify.annotations.Nullable;

/** Runs a consumer's handler on one delivery, and decides what happens to the delivery. */
final class DeliveryProcessor<T> {
  /** What the consumer has to do next. */
  enum Verdict {
    /** The handler settled the delivery, or it was revoked. */
    SETTLED,
    ACKNOWLEDGE,
    RETRY
  }

  private final RemoteChannel<T> channel;
  private final DeliveryHandler<T> handler;
  private final ConsumerOptions options;

  DeliveryProcessor(RemoteChannel<T> channel, DeliveryHandler<T> handler, ConsumerOptions options) {
    this.channel = channel;
    this.handler = handler;
    this.options = options;
  }

  /** Runs on a thread of {@code executor}, and continues there if the handler is asynchronous. */
  void process(TakeOutcome.Taken taken, Executor executor, Consumer<Verdict> receiver) {
    if (taken.epoch().hasEnded()) {
      receiver.accept(Verdict.SETTLED);
      return;
    }
    Delivery<T> delivery;
    try {
      delivery = channel.decode(taken);
    } catch (RuntimeException e) {
      reportError(e);
      receiver.accept(Verdict.RETRY);
      return;
    }
    Consumer<Boolean> finisher = hasSucceeded -> receiver.accept(decide(delivery, hasSucceeded));
    if (delivery.getDeliveryCount() > options.maxAttempts() && options.deadLetter() != null) {
      // Earlier attempts ended with their takers, which this value may have brought down.
      giveUp(delivery, executor, finisher);
      return;
    }
    run(
        handler,
        delivery,
        executor,
        hasSucceeded -> {
          boolean isLastAttempt = delivery.getDeliveryCount() >= options.maxAttempts();
          if (!hasSucceeded && isLastAttempt && !delivery.isSettled && !delivery.isRevoked()) {
            giveUp(delivery, executor, finisher);
          } else {
            finisher.accept(hasSucceeded);
          }
        });
  }

  @SuppressWarnings("unchecked")
  private void giveUp(Delivery<T> delivery, Executor executor, Consumer<Boolean> receiver) {
    DeliveryHandler<Object> deadLetter = options.deadLetter();
    if (deadLetter == null) {
      receiver.accept(true);
    } else {
      run(deadLetter, (Delivery<Object>) delivery, executor, receiver);
    }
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
    if (error != null && !delivery.isRevoked()) {
      reportError(
          error instanceof CompletionException && error.getCause() != null
              ? error.getCause()
              : error);
    }
    return error == null;
  }

  private void reportError(Throwable error) {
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
    return hasSucceeded ? Verdict.ACKNOWLEDGE : Verdict.RETRY;
  }
}
