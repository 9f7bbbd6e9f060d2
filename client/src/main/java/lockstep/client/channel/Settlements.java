package lockstep.client.channel;

import clojure.lang.Util;
import lockstep.client.delivery.DeliveryLease;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.PendingResult;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The requests that settle or check a delivery, and their effects on its lease. The lease's holder
 * sends them, whichever client the handle belongs to.
 */
final class Settlements {
  private Settlements() {}

  /** Returns the lease that {@code value} identifies, or null on a promise channel, or throws. */
  static @Nullable DeliveryLease selectLease(RemoteChannel<?> channel, @Nullable Object value) {
    DeliveryLease lease = value == null ? null : Deliveries.findLease(value);
    if (lease != null && channel.isSourceOf(lease)) {
      return lease;
    }
    HandlerContext handler = HandlerContext.findCurrent();
    if (handler != null
        && handler.isIdentifiedByEqualValue()
        && channel.isSourceOf(handler.getLease())
        && Util.equiv(handler.delivery().getValue(), value)) {
      return handler.getLease();
    } else if (channel.isKnownPromise()) {
      return null;
    }
    throw new LockstepException(
        ErrorType.FUNCTION_REJECTED, Handles.describeUnidentifiedDelivery(channel));
  }

  static boolean isHeld(RemoteChannel<?> channel, DeliveryLease lease) {
    LocalTransaction.checkClusterAccess(channel);
    ClientRuntime holder = lease.findHolder();
    if (holder != null && !lease.isRevoked()) {
      Operation check = new Operation.CheckDelivery(lease.getId());
      try {
        return holder
            .submit(check, () -> "checking a delivery of " + channel, result -> true)
            .await();
      } catch (LockstepException e) {
        if (e.getType() != ErrorType.DELIVERY_REVOKED && e.getType() != ErrorType.NOT_FOUND) {
          throw e;
        }
      }
    }
    lease.markRevoked();
    return false;
  }

  /** Submits {@code operation}, an ack or a nack, and pins {@code lease} until its outcome. */
  static PendingResult<@Nullable Void> settle(
      RemoteChannel<?> channel, DeliveryLease lease, Operation operation) {
    LocalTransaction.checkClusterAccess(channel);
    ClientRuntime holder = lease.findHolder();
    PendingResult<@Nullable Void> pending = channel.channels.runtime.createPendingResult();
    if (lease.getId().isPromised()) {
      pending.complete(() -> null);
    } else if (holder == null || !lease.tryPin()) {
      pending.complete(
          () -> {
            throw createNotHeldException(channel, lease);
          });
    } else {
      holder
          .getCore()
          .submit(
              operation,
              null,
              channel.channels.runtime.getTimeoutNanos(),
              new SettlementHandler(channel, lease, pending));
    }
    return pending;
  }

  static LockstepException createNotHeldException(RemoteChannel<?> channel, DeliveryLease lease) {
    String cause =
        switch (lease.getState()) {
          case SETTLED, COMPLETED ->
              "was already acknowledged or given back; settle each value once";
          case RECLAIMED ->
              "was given back, because its handler timed out or failed; do not process it further";
          case HELD, REVOKED ->
              "was revoked, and its value may have gone to another taker; drop the value";
        };
    return new LockstepException(
        ErrorType.DELIVERY_REVOKED,
        "the delivery of value " + lease.getId().valueId() + " of " + channel + " " + cause);
  }

  private record SettlementHandler(
      RemoteChannel<?> channel, DeliveryLease lease, PendingResult<@Nullable Void> pending)
      implements ResultHandler {
    @Override
    public void handleResult(Result result) {
      Result answer = convertNotFound(result);
      unpinLease(answer);
      pending.complete(
          () -> Delivery.ignoreResult(channel.channels.runtime.requireSuccess(answer)));
    }

    /** The resolution of an unknown outcome completes only after the pin is removed. */
    @Override
    public void handleFailure(RequestFailure failure) {
      if (failure.resolution() == null) {
        unpinLease(null);
      }
      RequestFailure reported =
          failure.mapResolution(
              resolution ->
                  resolution
                      .thenApply(this::convertNotFound)
                      .whenComplete((result, error) -> unpinLease(result)));
      String subject = "settling a delivery of " + channel;
      pending.complete(
          () -> {
            throw channel.channels.runtime.createException(
                reported, subject, Delivery::ignoreResult);
          });
    }

    /** Deleting a channel revokes its deliveries. */
    private Result convertNotFound(Result result) {
      return result instanceof Result.Failed failed && failed.kind() == FailureKind.NOT_FOUND
          ? new Result.Failed(
              FailureKind.DELIVERY_REVOKED,
              "the delivery was deleted with " + channel + "; drop the value")
          : result;
    }

    /** {@code result} is null if the shard will never answer. */
    private void unpinLease(@Nullable Result result) {
      if (result instanceof Result.Done) {
        lease.markSettled();
      } else if (result instanceof Result.Failed failed
          && failed.kind() == FailureKind.DELIVERY_REVOKED) {
        lease.markRevoked();
      }
      lease.unpin();
    }
  }
}
