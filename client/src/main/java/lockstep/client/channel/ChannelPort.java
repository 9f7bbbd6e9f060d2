package lockstep.client.channel;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.client.core.Selection;
import lockstep.client.core.TakeHandler;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.OperationOwner;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.handle.PutOptions;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a core.async port on a {@link RemoteChannel}. Called by lockstep.async. A
 * failure is thrown or passed to {@link PortCallback#handleError}; it never becomes a result.
 */
public final class ChannelPort {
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
                channel.getObjectName(),
                channel.getDeliveryBudget(),
                outcome.countPayloadBytes(),
                () -> finishTake(channel, outcome, callback, () -> startTake(channel, callback))));
  }

  /** Runs {@code restart} in place of {@code callback} if the value cannot be decoded. */
  private static void finishTake(
      RemoteChannel<?> channel, TakeOutcome outcome, PortCallback callback, Runnable restart) {
    if (!(outcome instanceof TakeOutcome.Taken taken)) {
      PortCallback.deliver(callback, () -> acceptValue(channel, outcome));
      return;
    }
    Delivery<?> delivery = channel.decodeOrSkip(taken);
    if (delivery == null) {
      restart.run();
    } else {
      callback.handleResult(delivery.toPortValue());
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
      Delivery<?> delivery = channel.decodeOrSkip(taken);
      if (delivery != null) {
        return delivery.toPortValue();
      }
    }
  }

  private static @Nullable Object acceptValue(RemoteChannel<?> channel, TakeOutcome outcome) {
    Delivery<?> delivery = channel.accept(outcome);
    return delivery == null ? null : delivery.toPortValue();
  }

  /** Takes without waiting for a value; returns null if there is none. */
  public static @Nullable Completed poll(RemoteChannel<?> channel) {
    Delivery<?> delivery = channel.poll();
    return delivery == null ? null : new Completed(delivery.toPortValue());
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
    if (callback == null) {
      writer.put(value, PutOptions.DEFAULTS, isCallerParked, writer::reportIfDropped);
      return null;
    }
    AtomicBoolean hasEnded = new AtomicBoolean();
    writer.put(
        value,
        PutOptions.DEFAULTS,
        isCallerParked,
        outcome -> {
          hasEnded.set(true);
          deliverInOrder(channel, callback, outcome);
        });
    OperationOwner.reportOperation(hasEnded, AtomicBoolean::get);
    return null;
  }

  static void deliverInOrder(
      RemoteChannel<?> channel, PortCallback callback, Supplier<Boolean> outcome) {
    Channels channels = channel.channels;
    channels.executeInOrder(
        channel.getObjectName(),
        channels.core.getBudget().puts.forHolder(channel.getObjectName()),
        0,
        () -> PortCallback.deliver(callback, outcome));
  }

  /** Waits for room. As in core.async, the put stays pending after an interrupt. */
  public static boolean putBlocking(RemoteChannel<?> channel, Object value)
      throws InterruptedException {
    LocalTransaction.checkClusterAccess(channel);
    CompletableFuture<Supplier<Boolean>> outcome = new ParkingFuture<>();
    channel.writer.put(value, PutOptions.DEFAULTS, /* isCallerWaiting= */ true, outcome::complete);
    OperationOwner.reportOperation(outcome, CompletableFuture::isDone);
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

  /**
   * Implements {@link Selection.Clause#start} for a take. If it wins, the selection's executor
   * calls {@code callback}, or {@code restart} for a value that cannot be decoded.
   */
  public static boolean startTakeClause(
      RemoteChannel<?> channel,
      ObjectName source,
      Selection selection,
      PortCallback callback,
      Runnable restart) {
    Channels channels = channel.channels;
    ClientMemoryBudget.Share memory = channel.getDeliveryBudget();
    Consumer<TakeOutcome> receiver =
        outcome -> {
          Runnable task = () -> finishTake(channel, outcome, callback, restart);
          selection.getExecutor().execute(memory.chargeUntilRun(outcome.countPayloadBytes(), task));
        };
    return channels.core.startTakeClause(
        selection,
        source,
        channels.runtime.getTimeoutNanos(),
        TakeOutcome.createHandler(
            source.isTopicName()
                ? checkEndOfFeed(
                    channel, source, receiver, () -> selection.getExecutor().execute(restart))
                : receiver));
  }

  /** Returns the channels that a take clause on {@code channel} needs one clause each for. */
  public static List<ObjectName> listSources(RemoteChannel<?> channel) {
    return channel.channels.core.listSources(channel.getObjectName());
  }

  /** The channel of a feed also ends at a seek, and if its subscription has missed values. */
  private static Consumer<TakeOutcome> checkEndOfFeed(
      RemoteChannel<?> subscription,
      ObjectName feed,
      Consumer<TakeOutcome> receiver,
      Runnable restart) {
    Channels channels = subscription.channels;
    TakeHandler check =
        TakeOutcome.createHandler(
            outcome -> {
              if (outcome instanceof TakeOutcome.Empty) {
                restart.run();
              } else {
                receiver.accept(outcome);
              }
            });
    return outcome -> {
      if (outcome instanceof TakeOutcome.Drained) {
        channels.core.checkFeed(
            subscription.getObjectName(), feed, channels.runtime.getTimeoutNanos(), check);
      } else {
        receiver.accept(outcome);
      }
    };
  }

  /** Implements {@link Selection.Clause#checkEmptiness} for a take. */
  public static CompletableFuture<Boolean> checkEmptiness(RemoteChannel<?> channel) {
    return channel.channels.core.checkEmptiness(channel.getObjectName());
  }

  /** Tells the calling thread's {@link OperationOwner} of a call that has a remote put clause. */
  public static void reportPutSelection(Selection selection) {
    OperationOwner.reportOperation(selection, call -> !call.isActive());
  }

  /** Like {@link #startTakeClause}, for a put. */
  public static boolean startPutClause(
      RemoteChannel<?> channel, Selection selection, Object value, PortCallback callback) {
    Channels channels = channel.channels;
    ChannelWriter.ReservedPut put = channel.writer.prepareReservedPut(value);
    ClientMemoryBudget.Share memory =
        channels.core.getBudget().puts.forHolder(channel.getObjectName());
    selection.addEndAction(memory.chargeUntilRun(put.byteCount(), () -> {}));
    Executor executor = selection.getExecutor();
    ChannelWriter.PutListener listener =
        result -> executor.execute(() -> PortCallback.deliver(callback, result));
    return channels.core.startPutClause(
        selection,
        channel.getObjectName(),
        channels.runtime.getTimeoutNanos(),
        ReserveOutcome.createHandler(
            outcome -> executor.execute(() -> finishPutClause(channel, put, outcome, listener))));
  }

  private static void finishPutClause(
      RemoteChannel<?> channel,
      ChannelWriter.ReservedPut put,
      ReserveOutcome outcome,
      ChannelWriter.PutListener listener) {
    try {
      if (outcome instanceof ReserveOutcome.Granted granted) {
        put.action().accept(granted.reservation(), listener);
      } else {
        channel.writer.throwIfFailed(outcome);
        listener.handleOutcome(() -> false);
      }
    } catch (RuntimeException | Error e) {
      listener.handleOutcome(
          () -> {
            throw e;
          });
    }
  }
}
