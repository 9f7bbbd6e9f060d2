package lockstep.client.channel;

import java.util.List;
import lockstep.client.core.Cancellable;
import lockstep.client.core.ClientCore;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/** Puts the final outputs of this client's transducers when another client closes a channel. */
final class CloseWatcher implements ResultHandler {
  /** The limit for one client. Each watcher uses one of the requests that a session may park. */
  static final int MAX_WATCHER_COUNT = 2048;

  private final Channels channels;
  private final ObjectName name;
  private volatile boolean isWatching;
  private volatile Cancellable request = () -> {};

  CloseWatcher(Channels channels, ObjectName name) {
    this.channels = channels;
    this.name = name;
  }

  /** Idempotent. The caller holds the lock of the channel's transducers. */
  void startWatching() {
    if (!isWatching && channels.closeWatcherPermits.tryAcquire()) {
      isWatching = true;
      request =
          channels.core.submit(new Operation.AwaitClose(name), null, ClientCore.NO_TIMEOUT, this);
    }
  }

  void stopWatching() {
    request.cancel();
  }

  @Override
  public void handleResult(Result result) {
    releasePermit();
    if (result instanceof Result.Closed) {
      channels
          .runtime
          .getPortExecutor()
          .execute(() -> channels.transducers.callExclusively(name, this::flushAndAllowClose));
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

  @Override
  public void handleFailure(RequestFailure failure) {
    releasePermit();
  }

  private void releasePermit() {
    channels.closeWatcherPermits.release();
    isWatching = false;
  }
}
