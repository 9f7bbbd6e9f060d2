package lockstep.client.channel;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.handle.PutOptions;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a core.async port on a {@link RemoteChannel}. Called by lockstep.async. A
 * failure is thrown or passed to {@link PortCallback#handleError}; it never becomes a result. The
 * result of a take with a callback or in an {@code alts!} is its {@link Delivery}.
 */
public final class ChannelPort {
  /** The delay with which a value that cannot be decoded is given back. */
  private static final Duration REDELIVERY_DELAY = Duration.ofSeconds(5);

  /** The result of an operation that completed without its callback. */
  public record Completed(@Nullable Object result) {}

  private ChannelPort() {}

  /** Starts a take that nothing can withdraw. */
  public static void take(RemoteChannel<?> channel, PortCallback callback) {
    channel.requireTakeAdmission();
    startTake(channel, callback);
  }

  private static void startTake(RemoteChannel<?> channel, PortCallback callback) {
    Channels channels = channel.channels;
    channel.startTake(
        outcome ->
            channels.executeInOrder(
                channel.getName(),
                channels.core.getBudget().deliveries,
                outcome.countPayloadBytes(),
                () -> finishTake(channel, outcome, callback)));
  }

  private static void finishTake(
      RemoteChannel<?> channel, TakeOutcome outcome, PortCallback callback) {
    if (!(outcome instanceof TakeOutcome.Taken taken)) {
      PortCallback.deliver(callback, () -> acceptValue(channel, outcome));
      return;
    }
    Delivery<?> delivery = decodeOrSkip(channel, taken);
    if (delivery == null) {
      startTake(channel, callback);
    } else {
      callback.handleResult(delivery);
    }
  }

  /** Waits for a value; returns null only at the end of a closed channel. */
  public static @Nullable Object takeBlocking(RemoteChannel<?> channel)
      throws InterruptedException {
    while (true) {
      TakeOutcome outcome = channel.awaitTake(Duration.ofNanos(Long.MAX_VALUE));
      if (!(outcome instanceof TakeOutcome.Taken taken)) {
        return acceptValue(channel, outcome);
      }
      Delivery<?> delivery = decodeOrSkip(channel, taken);
      if (delivery != null) {
        channel.channels.getHeldDeliveries().assignToCallingThread(delivery);
        return delivery.getValue();
      }
    }
  }

  static @Nullable Object acceptValue(RemoteChannel<?> channel, TakeOutcome outcome) {
    Delivery<?> delivery = channel.accept(outcome);
    return delivery == null ? null : delivery.getValue();
  }

  /** Returns null, after reporting the error, for a value that this process cannot decode. */
  static @Nullable Delivery<?> decodeOrSkip(RemoteChannel<?> channel, TakeOutcome.Taken taken) {
    try {
      return channel.decode(taken);
    } catch (Throwable e) {
      UncaughtErrors.reportError(e);
      channel.submitUnanswered(new Operation.DelayedNack(taken.delivered().id(), REDELIVERY_DELAY));
      return null;
    }
  }

  /**
   * Takes without waiting for a value; returns null if there is none. The result is a delivery if
   * the caller must add it to its {@link CallerContext#TAKEN_DELIVERIES}.
   */
  public static @Nullable Completed poll(RemoteChannel<?> channel) {
    Delivery<?> delivery = channel.pollWithoutTaker();
    // A go block or a callback shares its thread with unrelated ones.
    if (CallerContext.needsConveyance(delivery)
        && !CallerContext.captureContext().takenDeliveries.isEmpty()) {
      return new Completed(delivery);
    }
    channel.channels.getHeldDeliveries().assignToCallingThread(delivery);
    return delivery == null ? null : new Completed(delivery.getValue());
  }

  /**
   * Starts a put that nothing can withdraw, unless the channel is known to be closed.
   *
   * @param callback null if the caller does not wait, so that a dropped value must be reported
   * @param isCallerParked whether the caller starts nothing else until the put has ended
   */
  public static @Nullable Completed put(
      RemoteChannel<?> channel,
      Object value,
      @Nullable PortCallback callback,
      boolean isCallerParked) {
    ChannelWriter.requireValue(value);
    ChannelWriter writer = channel.writer;
    if (writer.isKnownClosed()) {
      return new Completed(false);
    }
    writer.put(
        value,
        PutOptions.DEFAULTS,
        isCallerParked,
        callback == null
            ? writer::reportIfDropped
            : outcome -> deliverInOrder(channel, callback, outcome));
    return null;
  }

  static void deliverInOrder(
      RemoteChannel<?> channel, PortCallback callback, Supplier<Boolean> outcome) {
    Channels channels = channel.channels;
    channels.executeInOrder(
        channel.getName(),
        channels.core.getBudget().puts,
        0,
        () -> PortCallback.deliver(callback, outcome));
  }

  /** Waits for room. As in core.async, the put stays pending after an interrupt. */
  public static boolean putBlocking(RemoteChannel<?> channel, Object value)
      throws InterruptedException {
    LocalTransaction.checkClusterAccess(channel);
    CompletableFuture<Supplier<Boolean>> outcome = new CompletableFuture<>();
    channel.writer.put(value, PutOptions.DEFAULTS, /* isCallerWaiting= */ true, outcome::complete);
    try {
      return outcome.get().get();
    } catch (InterruptedException e) {
      var unused = outcome.thenAccept(channel.writer::reportIfDropped);
      throw e;
    } catch (ExecutionException e) {
      throw new IllegalStateException("a put outcome is never exceptional", e);
    }
  }

  /** Puts without waiting for room; returns null if there is none. */
  public static @Nullable Completed offer(RemoteChannel<?> channel, Object value) {
    Boolean isAccepted = channel.writer.offer(value, /* resultIfFull= */ null);
    return isAccepted == null ? null : new Completed(isAccepted);
  }

  /** Runs a take clause of an {@code alts!}; returns null if it did not complete at once. */
  public static @Nullable Completed selectTake(RemoteChannel<?> channel, PortHandler handler) {
    channel.requireTakeAdmission();
    return new TakeClause(channel, handler).start();
  }

  /** Runs a put clause of an {@code alts!}; returns null if it did not complete at once. */
  public static @Nullable Completed selectPut(
      RemoteChannel<?> channel, Object value, PortHandler handler) {
    return new PutClause(channel, value, handler).start();
  }
}
