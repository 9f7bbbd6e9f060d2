package lockstep.client.channel;

import java.io.Closeable;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lockstep.client.core.Cancellable;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ResultHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a handler supplied with a channel's values. It ends when it is closed, when its client is
 * closed, or when the channel is closed and drained. Thread-safe.
 */
public final class ChannelConsumer implements Closeable {
  /** Failed values that wait for their retry delay, above which no more values are taken. */
  private static final int MAX_DELAYED_COUNT = 1024;

  private static final ThreadLocal<ChannelConsumer> THREAD_OWNER = new ThreadLocal<>();

  private final RemoteChannel<?> channel;
  private final DeliveryProcessor<?> processor;
  private final ConsumerOptions options;
  private final HandlerPool executor;
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

  // Guarded by this object's monitor.
  private final Set<PendingTake> takes = new LinkedHashSet<>();
  private final ArrayDeque<TakeOutcome.Taken> prefetched = new ArrayDeque<>();
  private final Set<DeliveryId> delayed = new LinkedHashSet<>();
  private int runningCount;
  private int settlingCount;
  private boolean isDrained;
  private boolean isStopping;
  private boolean isEndScheduled;

  ChannelConsumer(
      RemoteChannel<?> channel, DeliveryProcessor<?> processor, ConsumerOptions options) {
    this.channel = channel;
    this.processor = processor;
    this.options = options;
    ClassLoader applicationLoader = Thread.currentThread().getContextClassLoader();
    this.executor =
        new HandlerPool(
            task -> {
              Thread thread =
                  options
                      .threadFactory()
                      .newThread(
                          () -> {
                            THREAD_OWNER.set(this);
                            task.run();
                          });
              thread.setDaemon(true);
              thread.setContextClassLoader(applicationLoader);
              return thread;
            });
  }

  synchronized void start() {
    channel.channels.consumers.add(this);
    advance();
  }

  /** Returns a future that completes when the consumer has ended. */
  public CompletableFuture<@Nullable Void> getCompletion() {
    return completion.copy();
  }

  /**
   * Stops taking, waits for the running handlers, and then for at most the client's timeout until
   * the shard has settled their values. A handler that calls this does not wait.
   */
  @Override
  public void close() {
    stop();
    if (!equals(THREAD_OWNER.get())) {
      completion.join();
    }
  }

  /** Stops taking, and gives back the values that no handler is running on. */
  synchronized void stop() {
    if (!isStopping) {
      isStopping = true;
      List.copyOf(takes).forEach(PendingTake::cancel);
      List.copyOf(delayed).forEach(this::retry);
      advance();
    }
  }

  /** Starts handlers and takes up to the limits, or ends the consumer. */
  private void advance() {
    while (!prefetched.isEmpty() && (isStopping || runningCount < options.concurrency())) {
      TakeOutcome.Taken taken = prefetched.remove();
      if (isStopping) {
        settle(new Operation.Nack(taken.delivered().id(), false));
      } else {
        runningCount++;
        executor.execute(
            () -> processor.process(taken, executor, verdict -> finish(taken, verdict)));
      }
    }
    int capacity = options.concurrency() + options.prefetch();
    int expectedTakeCount = capacity - prefetched.size() - runningCount;
    // Each refill is a logged request, so it waits until half of the demand has been used. A small
    // one waits for all of it, which limits a backlogged consumer to one refill per round trip.
    int refillCount = expectedTakeCount - takes.size();
    boolean isRefillDue = takes.isEmpty() || refillCount >= Math.max(takes.size(), capacity / 4);
    while (isRefillDue
        && !isStopping
        && !isDrained
        && delayed.size() < MAX_DELAYED_COUNT
        && takes.size() < expectedTakeCount) {
      PendingTake take = new PendingTake();
      takes.add(take);
      take.request = channel.startTake(outcome -> handleTake(take, outcome));
    }
    boolean isIdle = takes.isEmpty() && delayed.isEmpty() && runningCount + settlingCount == 0;
    if (isIdle) {
      end();
    } else if (isStopping && runningCount == 0 && !isEndScheduled) {
      isEndScheduled = true;
      channel.channels.core.schedule(channel.channels.runtime.getTimeoutNanos(), this::end);
    }
  }

  /** Requests that the shard has not answered by now continue in the background. */
  private synchronized void end() {
    isStopping = true;
    if (channel.channels.consumers.remove(this)) {
      executor.execute(() -> completion.complete(null));
      executor.shutDown();
    }
  }

  private synchronized void handleTake(PendingTake take, TakeOutcome outcome) {
    takes.remove(take);
    if (outcome instanceof TakeOutcome.Taken taken) {
      prefetched.add(taken);
    } else if (outcome instanceof TakeOutcome.Drained) {
      isDrained = true;
    } else if (outcome instanceof TakeOutcome.Failed failed && !isStopping) {
      if (failed.isOverLimit()) {
        Throwable error = ClientRuntime.createException(failed.failure(), "consuming " + channel);
        executor.execute(() -> options.errorListener().accept(error));
        pauseTake();
      } else {
        stop();
      }
    }
    advance();
  }

  /** Keeps a take's share of the capacity unused for one second. */
  private void pauseTake() {
    PendingTake take = new PendingTake();
    Runnable resumption = () -> handleTake(take, new TakeOutcome.Empty());
    take.request = resumption::run;
    takes.add(take);
    channel.channels.core.schedule(TimeUnit.SECONDS.toNanos(1), resumption);
  }

  private synchronized void finish(TakeOutcome.Taken taken, DeliveryProcessor.Verdict verdict) {
    DeliveryId id = taken.delivered().id();
    if (verdict == DeliveryProcessor.Verdict.ACKNOWLEDGE) {
      settle(new Operation.Ack(id));
    } else if (verdict == DeliveryProcessor.Verdict.RETRY) {
      delayed.add(id);
      if (isStopping) {
        retry(id);
      } else {
        long delayNanos = options.computeRetryDelayNanos(taken.delivered().deliveryCount());
        channel.channels.core.schedule(delayNanos, () -> retry(id));
      }
    }
    runningCount--;
    // The handler may have given its value back.
    isDrained = false;
    advance();
  }

  private synchronized void retry(DeliveryId id) {
    if (delayed.remove(id)) {
      settle(new Operation.Nack(id, true));
    }
  }

  private void settle(Operation operation) {
    settlingCount++;
    channel.channels.core.submit(
        operation, null, ClientCore.NO_TIMEOUT, ResultHandler.onCompletion(this::handleSettled));
  }

  private synchronized void handleSettled() {
    settlingCount--;
    isDrained = false;
    advance();
  }

  private static final class PendingTake {
    @Nullable Cancellable request;

    void cancel() {
      if (request != null) {
        request.cancel();
      }
    }
  }
}
