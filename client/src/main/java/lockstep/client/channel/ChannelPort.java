package lockstep.client.channel;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/** The operations of a core.async port on a {@link RemoteChannel}. Called by lockstep.async. */
public final class ChannelPort {
  /**
   * The wait before a refused take is repeated, or a value that cannot be decoded is given back.
   */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The result of an operation that completed without its callback. */
  public record Completed(@Nullable Object result) {}

  private ChannelPort() {}

  /** Starts a take that nothing can withdraw; {@code callback} gets the value or null. */
  public static void take(RemoteChannel<?> channel, Consumer<@Nullable Object> callback) {
    Executor executor = channel.channels.getOrderedExecutor(channel.getName());
    channel.startTake(outcome -> executor.execute(() -> finishTake(channel, outcome, callback)));
  }

  /** Passes {@code outcome} to a callback that cannot be told of an error. */
  static void finishTake(
      RemoteChannel<?> channel, TakeOutcome outcome, Consumer<@Nullable Object> callback) {
    if (outcome instanceof TakeOutcome.Taken taken) {
      Object value;
      try {
        value = channel.decode(taken).getValue();
      } catch (RuntimeException e) {
        UncaughtErrors.reportError(e);
        channel.submitUnanswered(
            new Operation.DelayedNack(taken.delivered().id(), Duration.ofNanos(RETRY_DELAY_NANOS)));
        take(channel, callback);
        return;
      }
      callback.accept(value);
      return;
    }
    if (outcome instanceof TakeOutcome.Failed failed && failed.isOverLimit()) {
      // A nil would say that the channel has ended.
      UncaughtErrors.reportError(
          ClientRuntime.createException(failed.failure(), "a take from " + channel));
      channel.channels.core.schedule(RETRY_DELAY_NANOS, () -> take(channel, callback));
    } else {
      callback.accept(null);
    }
  }

  /** Takes without waiting for a value; returns null if there is none. */
  public static @Nullable Completed poll(RemoteChannel<?> channel) {
    Delivery<?> delivery = channel.poll();
    return delivery == null ? null : new Completed(delivery.getValue());
  }

  /** Starts a put that nothing can withdraw, unless the channel is known to be closed. */
  public static @Nullable Completed put(
      RemoteChannel<?> channel, Object value, Consumer<@Nullable Object> callback) {
    ChannelWriter.requireValue(value);
    if (channel.writer.wasClosed() && channel.writer.probeClosed()) {
      return new Completed(false);
    }
    Executor executor = channel.channels.getOrderedExecutor(channel.getName());
    channel.writer.put(
        value, outcome -> executor.execute(() -> callback.accept(getPutResult(outcome))));
    return null;
  }

  /** Returns the result for a put's callback: null, after reporting the error, if it failed. */
  static @Nullable Boolean getPutResult(Supplier<Boolean> outcome) {
    try {
      return outcome.get();
    } catch (RuntimeException e) {
      UncaughtErrors.reportError(e);
      return null;
    }
  }

  /** Puts without waiting for room; returns null if there is none. */
  public static @Nullable Completed offer(RemoteChannel<?> channel, Object value) {
    Boolean isAccepted = channel.writer.offer(value);
    return isAccepted == null ? null : new Completed(isAccepted);
  }

  /** Runs a take clause of an {@code alts!}; returns null if it did not complete at once. */
  public static @Nullable Completed selectTake(RemoteChannel<?> channel, PortHandler handler) {
    return new TakeClause(channel, handler).start();
  }

  /** Runs a put clause of an {@code alts!}; returns null if it did not complete at once. */
  public static @Nullable Completed selectPut(
      RemoteChannel<?> channel, Object value, PortHandler handler) {
    return new PutClause(channel, value, handler).start();
  }
}
