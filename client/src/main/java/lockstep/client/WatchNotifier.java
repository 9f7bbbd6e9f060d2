package lockstep.client;

import clojure.lang.IFn;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.client.core.WatchHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.runtime.PendingResult;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * One watch. The event loop queues its events, and one callback thread at a time calls the
 * application. When the queue or the budget is full, its last event absorbs each further one.
 */
final class WatchNotifier implements WatchHandler {
  private static final int MAX_QUEUED_EVENTS = 65_536;
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  final ReferenceHandle<?> target;
  final @Nullable Object key;

  private final ClientRuntime runtime;
  private final ClientMemoryBudget.Share memory;
  private final Consumer<WatchNotifier> endListener;
  private final CompletableFuture<Supplier<Boolean>> started = new ParkingFuture<>();
  private volatile @Nullable Thread callbackThread;

  // Guarded by this.
  private final ArrayDeque<Event> events = new ArrayDeque<>(2);
  private IFn callback;
  private @Nullable Cancellable subscription;
  private long queuedBytes;
  private boolean isDraining;
  private boolean isStopped;

  private record Event(IFn callback, byte[] oldValue, byte[] newValue, boolean isMerged) {
    /** The old value is the new one of the event before, except at the head of the queue. */
    long countBytes() {
      return ClientMemoryBudget.OVERHEAD_BYTES + (long) newValue.length;
    }
  }

  WatchNotifier(
      ClientRuntime runtime,
      ReferenceHandle<?> target,
      @Nullable Object key,
      IFn callback,
      Consumer<WatchNotifier> endListener) {
    this.runtime = runtime;
    this.memory = runtime.getCore().getBudget().watches.forHolder(target.getObjectName());
    this.target = target;
    this.key = key;
    this.callback = callback;
    this.endListener = endListener;
  }

  /** Subscribes, without waiting for the shard. */
  void start() {
    Cancellable newSubscription =
        runtime
            .getCore()
            .watch(target.getObjectName(), target.getKind(), runtime.getTimeoutNanos(), this);
    synchronized (this) {
      subscription = newSubscription;
      if (isStopped) {
        newSubscription.cancel();
      }
    }
  }

  /** Waits for the outcome of {@link #start}, which any thread may have called. */
  void awaitStart() {
    var unused = started.join().get();
  }

  /** As {@link #awaitStart}, with a future that completes on a callback thread. */
  CompletableFuture<@Nullable Void> observeStart() {
    PendingResult<@Nullable Void> pending = runtime.createPendingResult();
    var unused =
        started.thenRun(
            () ->
                pending.complete(
                    () -> {
                      awaitStart();
                      return null;
                    }));
    return pending.toFuture();
  }

  /**
   * Waits until the events of all earlier commits are queued. Removing a watch must not depend on
   * the cluster, so a timeout goes to the uncaught exception handler.
   */
  void awaitEarlierEvents() {
    if (isCallbackThread()) {
      return;
    }
    PendingResult<Boolean> completion = runtime.createPendingResult();
    runtime
        .getCore()
        .awaitWatchEvents(
            target.getObjectName(),
            runtime.getTimeoutNanos(),
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                completion.complete(() -> true);
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                if (!failure.equals(RequestFailure.CLIENT_CLOSED)) {
                  handleSuspension(failure);
                }
                completion.complete(() -> true);
              }
            });
    completion.await();
  }

  /** Queues no further event. A callback that stops its own watch is not called again. */
  synchronized void stop() {
    isStopped = true;
    started.complete(() -> false);
    if (subscription != null) {
      subscription.cancel();
    }
    if (isCallbackThread()) {
      while (!events.isEmpty()) {
        removeFirstEvent();
      }
    }
  }

  /** Sets the callback of later events, and returns false if the watch has ended. */
  synchronized boolean replaceCallback(IFn newCallback) {
    callback = newCallback;
    return !isStopped;
  }

  synchronized IFn getCallback() {
    return callback;
  }

  private boolean isCallbackThread() {
    return Thread.currentThread().equals(callbackThread);
  }

  @Override
  public void handleStart(long version, byte[] value) {
    started.complete(() -> true);
  }

  @Override
  public void handleChange(long version, byte[] oldValue, byte[] newValue) {
    if (enqueueEvent(oldValue, newValue)) {
      runtime.getWatchExecutor().execute(this::drainEvents);
    }
  }

  @Override
  public void handleSkip() {
    runtime
        .getPortExecutor()
        .execute(() -> reportSkip("it fell too far behind, or its session expired"));
  }

  private void reportSkip(String cause) {
    UncaughtErrors.reportError(
        new LockstepException(
            ErrorType.WATCH_SKIPPED,
            "a watch of "
                + target
                + " may have skipped commits, because "
                + cause
                + "; use a channel for events that must all arrive"));
  }

  @Override
  public void handleSuspension(RequestFailure reason) {
    runtime
        .getPortExecutor()
        .execute(
            () ->
                UncaughtErrors.reportError(
                    ClientRuntime.createException(
                        reason, "keeping a watch of " + target + " up to date")));
  }

  @Override
  public void handleAbsent() {
    end(() -> Handles.createNotFoundException(target, null));
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    end(() -> ClientRuntime.createException(failure, "adding a watch to " + target));
  }

  private void end(Supplier<RuntimeException> startFailure) {
    synchronized (this) {
      isStopped = true;
    }
    // Removal hashes the application's key, so it runs off the event loop.
    runtime
        .getPortExecutor()
        .execute(
            () -> {
              endListener.accept(this);
              started.complete(
                  () -> {
                    throw startFailure.get();
                  });
            });
  }

  /** Returns whether the caller must start draining. */
  private synchronized boolean enqueueEvent(byte[] oldValue, byte[] newValue) {
    if (isStopped) {
      return false;
    }
    byte[] previousValue = oldValue;
    boolean isMerged = false;
    if (events.isEmpty()) {
      memory.addUsage(oldValue.length);
    } else if (events.size() >= MAX_QUEUED_EVENTS
        || queuedBytes >= MAX_QUEUED_BYTES
        || memory.isFull()) {
      Event last = events.removeLast();
      queuedBytes -= last.newValue.length;
      memory.addUsage(-last.countBytes());
      previousValue = last.oldValue;
      isMerged = true;
    }
    Event event = new Event(callback, previousValue, newValue, isMerged);
    events.addLast(event);
    queuedBytes += newValue.length;
    memory.addUsage(event.countBytes());
    boolean wasDraining = isDraining;
    isDraining = true;
    return !wasDraining;
  }

  private Event removeFirstEvent() {
    Event event = events.removeFirst();
    queuedBytes -= event.newValue.length;
    int nextOldBytes = events.isEmpty() ? 0 : events.getFirst().oldValue.length;
    memory.addUsage(nextOldBytes - event.countBytes() - event.oldValue.length);
    return event;
  }

  private synchronized @Nullable Event pollEvent() {
    if (events.isEmpty()) {
      callbackThread = null;
      isDraining = false;
      return null;
    }
    return removeFirstEvent();
  }

  private void drainEvents() {
    callbackThread = Thread.currentThread();
    for (Event event = pollEvent(); event != null; event = pollEvent()) {
      if (event.isMerged) {
        reportSkip("its callback is too slow");
      }
      try {
        event.callback.invoke(
            key, target, runtime.decodeValue(event.oldValue), runtime.decodeValue(event.newValue));
      } catch (Throwable e) {
        UncaughtErrors.reportError(e);
      }
    }
  }
}
