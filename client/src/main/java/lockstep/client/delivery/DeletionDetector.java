package lockstep.client.delivery;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import lockstep.client.core.ClientCore;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/**
 * Finds the held deliveries whose channel another client or a TTL has deleted, which no shard
 * announces to a mere holder. It checks the oldest delivery of each channel when their memory has
 * doubled, and repeatedly while the budget is full. Its state belongs to the event loop.
 */
final class DeletionDetector {
  private static final int MAX_CONCURRENT_CHECKS = 64;
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClientCore core;
  private final HeldDeliveries held;
  private final ArrayDeque<ObjectName> uncheckedChannels = new ArrayDeque<>();
  private int checkCount;

  DeletionDetector(ClientCore core, HeldDeliveries held) {
    this.core = core;
    this.held = held;
  }

  /** Starts a round of checks, unless one is running. Thread-safe. */
  void requestRound() {
    core.schedule(0, this::startRound);
  }

  /** Starts a timer that runs for as long as the client holds a delivery. Thread-safe. */
  void startTimer() {
    core.schedule(
        INTERVAL_NANOS,
        () -> {
          if (core.getBudget().deliveries.isFull()) {
            startRound();
          }
          if (held.shouldContinueTimer()) {
            startTimer();
          }
        });
  }

  private void startRound() {
    if (checkCount == 0) {
      uncheckedChannels.addAll(held.listChannels());
      startChecks();
    }
  }

  private void startChecks() {
    while (checkCount < MAX_CONCURRENT_CHECKS && !uncheckedChannels.isEmpty()) {
      DeliveryLease oldest = held.findOldestLease(uncheckedChannels.remove());
      if (oldest != null) {
        checkDelivery(oldest);
      }
    }
    if (checkCount == 0) {
      held.recordRoundEnd();
    }
  }

  private void checkDelivery(DeliveryLease delivery) {
    checkCount++;
    core.submit(
        new Operation.CheckDelivery(delivery.getId()),
        null,
        CHECK_TIMEOUT_NANOS,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            if (result instanceof Result.Failed failed
                && (failed.kind() == FailureKind.NOT_FOUND
                    || failed.kind() == FailureKind.DELIVERY_REVOKED)
                && delivery.revokeUnlessPinned()) {
              uncheckedChannels.add(delivery.getId().channel());
            }
            endCheck();
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            endCheck();
          }
        });
  }

  /** A request that the client refuses can fail within its submission, so this does not recurse. */
  private void endCheck() {
    core.schedule(
        0,
        () -> {
          checkCount--;
          startChecks();
        });
  }
}
