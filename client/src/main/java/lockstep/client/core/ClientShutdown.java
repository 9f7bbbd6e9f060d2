package lockstep.client.core;

import java.util.List;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveryId;

/**
 * Ends the sessions of a closing client. Takes and watches fail at once. A write runs to its end
 * unless it waits for room in a channel, and no session ends while a transaction needs it.
 */
final class ClientShutdown {
  private static final long CHECK_INTERVAL_NANOS = ChannelQueue.PARKED_PUT_DELAY_NANOS;

  private final Router router;
  private final ClientScheduler scheduler;
  private final RequestFailure failure;
  private final Runnable progressListener;
  private boolean isAdvanceScheduled;
  private boolean isFinished;

  ClientShutdown(
      Router router, ClientScheduler scheduler, RequestFailure failure, Runnable progressListener) {
    this.router = router;
    this.scheduler = scheduler;
    this.failure = failure;
    this.progressListener = progressListener;
  }

  void start() {
    router.calls.listCalls().forEach(call -> countDeliveryUses(call, 1));
    advanceSessions();
    scheduler.loop.schedule(CHECK_INTERVAL_NANOS, this::cancelBlockedWrites);
  }

  private void countDeliveryUses(CallRequest call, int delta) {
    for (DeliveryId delivery : call.getTransact().listAllDeliveries()) {
      router.getShard(delivery.channel()).getSession().deliveryUseCount += delta;
    }
  }

  void handleCallEnded(CallRequest call) {
    countDeliveryUses(call, -1);
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      scheduler.loop.execute(this::advanceSessions);
    }
  }

  /** Includes the sessions and the watches that have started since the last call. */
  private void advanceSessions() {
    isAdvanceScheduled = false;
    if (!isFinished) {
      router.forEachSession(session -> session.startClosing(failure));
      progressListener.run();
    }
  }

  private void cancelBlockedWrites() {
    if (isFinished) {
      return;
    }
    scheduler.loop.schedule(CHECK_INTERVAL_NANOS, this::cancelBlockedWrites);
    router.forEachSession(session -> session.channels.cancelBlockedWrites());
    router.calls.listCalls().forEach(CallRequest::checkForFullChannel);
    advanceSessions();
  }

  /** Fails the unsent transactions, which could otherwise open another session. */
  void finish() {
    isFinished = true;
    List<CallRequest> calls = router.calls.listCalls();
    // The end of a call can send those that follow it.
    for (int index = calls.size() - 1; index >= 0; index--) {
      if (calls.get(index).isUnsent()) {
        calls.get(index).failUnsent(failure);
      }
    }
  }
}
