package lockstep.client.channel;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import lockstep.client.core.Cancellable;
import lockstep.client.core.ClientCore;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Puts the final outputs of this client's transducers when another client closes their channel. All
 * handles of the channel share it. Thread-safe.
 */
final class CloseWatcher {
  /** The limit for one shard. Each watcher uses one of the requests that a session may park. */
  static final int MAX_WATCHER_COUNT = 2048;

  private final Channels channels;
  private final ObjectName name;
  private int handleCount;
  private long failureCount;
  private @Nullable Watch currentWatch;

  CloseWatcher(Channels channels, ObjectName name) {
    this.channels = channels;
    this.name = name;
  }

  /** Returns how many watches have ended without an answer of the shard. */
  synchronized long getFailureCount() {
    return failureCount;
  }

  synchronized void addHandle() {
    handleCount++;
  }

  synchronized void removeHandle() {
    Watch watch = currentWatch;
    if (--handleCount == 0 && watch != null) {
      currentWatch = null;
      watch.request.cancel();
    }
  }

  /** Returns false if the shard already has {@link #MAX_WATCHER_COUNT} others. Idempotent. */
  synchronized boolean tryStartWatching() {
    if (currentWatch != null || handleCount == 0) {
      return true;
    }
    Semaphore permits =
        channels.closeWatcherPermitsByShard.computeIfAbsent(
            name.getShard(channels.core.getShardCount()),
            shard -> new Semaphore(MAX_WATCHER_COUNT));
    if (!permits.tryAcquire()) {
      return false;
    }
    Watch watch = new Watch(permits);
    currentWatch = watch;
    watch.request =
        channels.core.submit(new Operation.AwaitClose(name), null, ClientCore.NO_TIMEOUT, watch);
    return true;
  }

  private void resumeWatching() {
    if (!channels.isClosed() && !tryStartWatching()) {
      scheduleResumption();
    }
  }

  private void scheduleResumption() {
    if (!channels.isClosed()) {
      channels.core.schedule(TimeUnit.SECONDS.toNanos(1), this::resumeWatching);
    }
  }

  private Cancellable flushAndAllowClose() {
    channels.transducers.flushChannel(name, null);
    // Unlike a CancelReservation, this cannot overtake the outputs.
    Operation release =
        new Operation.PutAll(name, List.of(), Operation.AwaitClose.RESERVATION_SEQUENCE, false);
    return channels.core.submit(
        release, null, ClientCore.NO_TIMEOUT, ResultHandler.onCompletion(() -> {}));
  }

  private synchronized void endWatch(Watch watch) {
    watch.permits.release();
    if (watch.equals(currentWatch)) {
      currentWatch = null;
    }
  }

  /** One {@link Operation.AwaitClose}, which holds one of {@code permits}. */
  private final class Watch implements ResultHandler {
    final Semaphore permits;
    Cancellable request = () -> {};

    Watch(Semaphore permits) {
      this.permits = permits;
    }

    @Override
    public void handleResult(Result result) {
      endWatch(this);
      if (result instanceof Result.Closed) {
        channels
            .runtime
            .getPortExecutor()
            .execute(
                () ->
                    channels.transducers.callExclusively(
                        name, CloseWatcher.this::flushAndAllowClose));
      }
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      synchronized (CloseWatcher.this) {
        failureCount++;
        endWatch(this);
        if (failure.kind() == RequestFailure.Kind.OUTCOME_UNKNOWN) {
          // The session has expired, or the last handle has cancelled the watch.
          resumeWatching();
        } else {
          scheduleResumption();
        }
      }
    }
  }
}
