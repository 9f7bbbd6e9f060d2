package lockstep.client.channel;

import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.protocol.Limits;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicName;
import lockstep.time.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * The settings of {@link RemoteChannel#consume}.
 *
 * @param concurrency the most values that are handled at once
 * @param prefetch further values to hold, so that a free handler needs no round trip
 * @param maxAttempts attempts on one value after which a failure goes to {@code deadLetter}
 * @param deadLetter handles a value that has used up its attempts; required if those are limited
 * @param retryDelay the time for which the shard withholds a failed value; it doubles with each
 *     delivery
 * @param errorListener gets each exception of a handler, and each failure of the consumer itself
 * @param threadFactory creates the threads of the handlers, which are made daemon threads
 * @param timeout the time after which a running handler has failed, or null for no limit
 * @param failureListener gets each failed attempt, which the default {@code errorListener} then
 *     does not
 */
public record ConsumerOptions(
    int concurrency,
    int prefetch,
    int maxAttempts,
    @Nullable DeliveryHandler<Object> deadLetter,
    Duration retryDelay,
    Consumer<Throwable> errorListener,
    ThreadFactory threadFactory,
    @Nullable Duration timeout,
    @Nullable FailureListener failureListener) {
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);
  private static final int DEAD_LETTER_MAX_ATTEMPTS = 5;

  /** One value at a time, unlimited attempts, and errors to the uncaught exception handler. */
  public static final ConsumerOptions DEFAULTS =
      new ConsumerOptions(
          1,
          0,
          Integer.MAX_VALUE,
          null,
          Duration.ofMillis(100),
          UncaughtErrors::reportError,
          task -> new Thread(task, "lockstep-consumer"),
          null,
          null);

  /** Stands for a move of the stored bytes, which the consumer makes without decoding them. */
  private record DeadLetterChannel(RemoteChannel<?> channel) implements DeliveryHandler<Object> {
    @Override
    public @Nullable CompletionStage<?> handle(Delivery<Object> delivery) {
      throw new IllegalStateException("only a consumer can move a value to dead-letter " + channel);
    }
  }

  public ConsumerOptions {
    requireAtLeast("concurrency", concurrency, 1);
    requireAtLeast("prefetch", prefetch, 0);
    requireAtLeast("max-attempts", maxAttempts, 1);
    var unused = Operation.DelayedNack.convertToMillis(retryDelay);
    if (timeout != null) {
      requireAtLeast("timeout-ms", Operation.DelayedNack.convertToMillis(timeout), 1);
    }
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
    return copyWith(copy -> copy.concurrency = count);
  }

  public ConsumerOptions withPrefetch(int count) {
    return copyWith(copy -> copy.prefetch = count);
  }

  public ConsumerOptions withMaxAttempts(int count) {
    return copyWith(copy -> copy.maxAttempts = count);
  }

  /** Also limits the attempts to 5 if they are unlimited. */
  public ConsumerOptions withDeadLetterHandler(DeliveryHandler<Object> handler) {
    return copyWith(
        copy -> {
          copy.maxAttempts =
              maxAttempts == DEFAULTS.maxAttempts ? DEAD_LETTER_MAX_ATTEMPTS : maxAttempts;
          copy.deadLetter = handler;
        });
  }

  /**
   * Moves a value that has used up its attempts to {@code channel}: in one transaction, or with a
   * put and then an acknowledgement if {@code channel} belongs to another client.
   */
  public ConsumerOptions withDeadLetterChannel(RemoteChannel<?> channel) {
    if (channel.writer.transducer != null) {
      throw new IllegalArgumentException(
          "the handle to dead-letter " + channel + " has a transducer; pass a plain handle");
    } else if (TopicName.isSubscription(channel.getObjectName())) {
      throw new IllegalArgumentException(channel + " accepts no dead letters; pass a channel");
    }
    requireNoPromise(channel);
    return withDeadLetterHandler(new DeadLetterChannel(channel));
  }

  static void requireNoPromise(RemoteChannel<?> deadLetterChannel) {
    if (deadLetterChannel.isKnownPromise()) {
      throw new IllegalArgumentException(
          "dead-letter "
              + deadLetterChannel
              + " is a promise channel, which keeps only its first value; pass a channel with a buffer");
    }
  }

  /** Returns the channel of {@link #withDeadLetterChannel}, or null. */
  public @Nullable RemoteChannel<?> findDeadLetterChannel() {
    return deadLetter instanceof DeadLetterChannel target ? target.channel() : null;
  }

  public ConsumerOptions withRetryDelay(Duration delay) {
    return copyWith(copy -> copy.retryDelay = delay);
  }

  public ConsumerOptions withErrorListener(Consumer<Throwable> listener) {
    return copyWith(copy -> copy.errorListener = listener);
  }

  public ConsumerOptions withThreadFactory(ThreadFactory factory) {
    return copyWith(copy -> copy.threadFactory = factory);
  }

  /**
   * Gives back a value whose handler has run for {@code limit}, and refuses that handler's
   * acknowledgement. The handler is not interrupted.
   */
  public ConsumerOptions withTimeout(Duration limit) {
    return copyWith(copy -> copy.timeout = limit);
  }

  public ConsumerOptions withFailureListener(FailureListener listener) {
    return copyWith(copy -> copy.failureListener = listener);
  }

  /** Returns the delay after attempt {@code attemptNumber} has failed. */
  public Duration computeRetryDelay(int attemptNumber) {
    long maxNanos = Math.max(MAX_RETRY_DELAY.toNanos(), retryDelay.toNanos());
    return Duration.ofNanos(
        Backoff.computeDelayNanos(retryDelay.toNanos(), maxNanos, attemptNumber - 1));
  }

  private ConsumerOptions copyWith(Consumer<Builder> change) {
    Builder copy = new Builder();
    change.accept(copy);
    return copy.buildOptions();
  }

  /** A mutable copy of the enclosing options. */
  private final class Builder {
    int concurrency = concurrency();
    int prefetch = prefetch();
    int maxAttempts = maxAttempts();
    @Nullable DeliveryHandler<Object> deadLetter = deadLetter();
    Duration retryDelay = retryDelay();
    Consumer<Throwable> errorListener = errorListener();
    ThreadFactory threadFactory = threadFactory();
    @Nullable Duration timeout = timeout();
    @Nullable FailureListener failureListener = failureListener();

    ConsumerOptions buildOptions() {
      return new ConsumerOptions(
          concurrency,
          prefetch,
          maxAttempts,
          deadLetter,
          retryDelay,
          errorListener,
          threadFactory,
          timeout,
          failureListener);
    }
  }
}
