package lockstep.client.channel;

import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.handle.Handles;
import lockstep.protocol.Limits;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The settings of {@link RemoteChannel#consume}.
 *
 * @param concurrency the most values that are handled at once
 * @param prefetch further values to hold, so that a free handler needs no round trip
 * @param maxAttempts deliveries of one value after which a failure goes to {@code deadLetter}
 * @param deadLetter handles a value that has used up its attempts; if null, it is discarded
 * @param retryDelay the time for which the shard withholds a failed value; it doubles with each
 *     delivery
 * @param errorListener gets each exception of a handler, and each failure of the consumer itself
 * @param threadFactory creates the threads of the handlers, which are made daemon threads
 */
public record ConsumerOptions(
    int concurrency,
    int prefetch,
    int maxAttempts,
    @Nullable DeliveryHandler<Object> deadLetter,
    Duration retryDelay,
    Consumer<Throwable> errorListener,
    ThreadFactory threadFactory) {
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

  /** One value at a time, unlimited attempts, and errors to the uncaught exception handler. */
  public static final ConsumerOptions DEFAULTS =
      new ConsumerOptions(
          1,
          0,
          Integer.MAX_VALUE,
          null,
          Duration.ofMillis(100),
          UncaughtErrors::reportError,
          task -> new Thread(task, "lockstep-consumer"));

  private record DeadLetterChannel(RemoteChannel<?> channel) implements DeliveryHandler<Object> {
    @Override
    public @Nullable CompletionStage<?> handle(Delivery<Object> delivery) {
      // A transaction uses one client. Otherwise the consumer acknowledges after the put.
      boolean isAccepted =
          channel.channels.equals(delivery.getChannel().channels)
              ? DeadLetters.move(delivery.getChannel(), delivery.getValue(), channel)
              : channel.put(Handles.castValue(delivery.getValue()));
      if (!isAccepted) {
        throw new IllegalStateException(
            "dead-letter "
                + channel
                + " is closed, so the value stays in "
                + delivery.getChannel());
      }
      return null;
    }
  }

  public ConsumerOptions {
    requireAtLeast("concurrency", concurrency, 1);
    requireAtLeast("prefetch", prefetch, 0);
    requireAtLeast("max-attempts", maxAttempts, 1);
    var unused = Operation.DelayedNack.convertToMillis(retryDelay);
    if ((long) concurrency + prefetch > Limits.MAX_HELD_DELIVERIES / 2) {
      throw new IllegalArgumentException(
          "concurrency plus prefetch must be at most " + Limits.MAX_HELD_DELIVERIES / 2);
    }
  }

  private static void requireAtLeast(String option, long value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          option + " must be at least " + minimum + ", not " + value);
    }
  }

  public ConsumerOptions withConcurrency(int count) {
    return new ConsumerOptions(
        count, prefetch, maxAttempts, deadLetter, retryDelay, errorListener, threadFactory);
  }

  public ConsumerOptions withPrefetch(int count) {
    return new ConsumerOptions(
        concurrency, count, maxAttempts, deadLetter, retryDelay, errorListener, threadFactory);
  }

  public ConsumerOptions withMaxAttempts(int count) {
    return new ConsumerOptions(
        concurrency, prefetch, count, deadLetter, retryDelay, errorListener, threadFactory);
  }

  public ConsumerOptions withDeadLetterHandler(DeliveryHandler<Object> handler) {
    return new ConsumerOptions(
        concurrency, prefetch, maxAttempts, handler, retryDelay, errorListener, threadFactory);
  }

  /**
   * Moves a value that has used up its attempts to {@code channel}: in one transaction, or with a
   * put and then an acknowledgement if {@code channel} belongs to another client.
   */
  public ConsumerOptions withDeadLetterChannel(RemoteChannel<?> channel) {
    if (channel.writer.transducer != null) {
      throw new IllegalArgumentException(
          "the handle to dead-letter " + channel + " has a transducer; pass a plain handle");
    }
    return withDeadLetterHandler(new DeadLetterChannel(channel));
  }

  /** Returns the channel of {@link #withDeadLetterChannel}, or null. */
  @Nullable RemoteChannel<?> findDeadLetterChannel() {
    return deadLetter instanceof DeadLetterChannel target ? target.channel() : null;
  }

  public ConsumerOptions withRetryDelay(Duration delay) {
    return new ConsumerOptions(
        concurrency, prefetch, maxAttempts, deadLetter, delay, errorListener, threadFactory);
  }

  public ConsumerOptions withErrorListener(Consumer<Throwable> listener) {
    return new ConsumerOptions(
        concurrency, prefetch, maxAttempts, deadLetter, retryDelay, listener, threadFactory);
  }

  public ConsumerOptions withThreadFactory(ThreadFactory factory) {
    return new ConsumerOptions(
        concurrency, prefetch, maxAttempts, deadLetter, retryDelay, errorListener, factory);
  }

  /** Returns the delay after delivery number {@code deliveryCount} has failed. */
  Duration computeRetryDelay(int deliveryCount) {
    double maxNanos = (double) Math.max(MAX_RETRY_DELAY.toNanos(), retryDelay.toNanos());
    return Duration.ofNanos(
        (long) Math.min(Math.scalb((double) retryDelay.toNanos(), deliveryCount - 1), maxNanos));
  }
}
