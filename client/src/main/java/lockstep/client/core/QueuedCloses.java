package lockstep.client.core;

import java.util.HashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/**
 * Closes a full channel while the {@link ParkingQueue} holds earlier puts on it. As in core.async,
 * those puts stay pending, and later writes fail at once.
 */
final class QueuedCloses {
  private final ClientSession session;

  /** The {@link Operation.FinishClose} of each channel, until it has a result. */
  private final Map<ObjectName, Request> finishRequests = new HashMap<>();

  QueuedCloses(ClientSession session) {
    this.session = session;
  }

  /** Keeps {@code write}, which was just submitted, from waiting for room that it does not need. */
  void handleWrite(Request write) {
    boolean hasTimeout = write.deadline != ClientScheduler.NEVER;
    if (write.operation instanceof Operation.CloseChannel close) {
      if (hasTimeout && session.getWindow().isLastQueuedWrite(write)) {
        session.putBarriers.runIfBlocked(write, () -> unblockClose(write, close));
      }
    } else if (hasTimeout && write.operation instanceof Operation.PutAll put && !put.isPut()) {
      if (session.getWindow().isLastQueuedWrite(write)) {
        resubmitAhead(write, PutBarriers.createBarrier(put.channel()));
      }
    } else if (!finishRequests.isEmpty() && finishRequests.containsKey(write.getChannel())) {
      refuseIfClosed(write);
    }
  }

  private void unblockClose(Request request, Operation.CloseChannel close) {
    ObjectName channel = close.channel();
    Request earlierFinish = finishRequests.get(channel);
    if (earlierFinish != null && earlierFinish.isUnsent()) {
      // If that close has failed, the puts since then precede this one.
      session.getWindow().removeUnsent(earlierFinish);
      earlierFinish.complete(new Result.Done());
    }
    resubmitAhead(request, new Operation.StartClose(channel));
    ResultHandler handler =
        ResultHandler.onCompletion(
            () -> finishRequests.values().removeIf(finish -> !finish.isHandlerPending()));
    finishRequests.put(
        channel,
        session.submitInternal(new Operation.FinishClose(channel), ClientScheduler.NEVER, handler));
  }

  private void resubmitAhead(Request request, Operation replacement) {
    session.getWindow().removeUnsent(request);
    request.operation = replacement;
    session.submit(request);
  }

  /** Asks the shard, since the close may have failed, or the channel been created again. */
  private void refuseIfClosed(Request write) {
    session.submitInternal(
        PutBarriers.createBarrier(write.getChannel()),
        ClientScheduler.NEVER,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            if (result instanceof Result.Closed && write.isUnsent()) {
              session.getWindow().removeUnsent(write);
              write.complete(result);
            }
          }

          @Override
          public void handleFailure(RequestFailure failure) {}
        });
  }
}
