package lockstep.client.core;

import java.util.concurrent.TimeUnit;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/**
 * Finds out why the channel of a feed has ended: a seek has replaced it, the subscription has been
 * deleted, or it has missed values.
 */
final class SubscriptionCheck {
  /** How long the other partitions get to report what they have missed too. */
  private static final long COUNT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private SubscriptionCheck() {}

  /** {@code handler} gets {@link TakeHandler#handleEmpty} if takes from {@code feed} can go on. */
  static void checkFeed(
      ClientCore core,
      ObjectName subscription,
      ObjectName feed,
      long timeoutNanos,
      TakeHandler handler) {
    core.submit(
        new Operation.GetStatistics(feed),
        null,
        timeoutNanos,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            if (result instanceof Result.Lagged lagged) {
              reportLag(core, subscription, lagged, handler);
            } else if (result instanceof Result.Failed failed) {
              Take.reportFailed(handler, failed);
            } else {
              handler.handleEmpty();
            }
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            if (failure.resolution() != null) {
              handler.handleEmpty();
            } else {
              handler.handleFailure(failure);
            }
          }
        });
  }

  private static void reportLag(
      ClientCore core, ObjectName subscription, Result.Lagged ofFeed, TakeHandler handler) {
    core.submit(
        new Operation.GetStatistics(subscription),
        null,
        COUNT_TIMEOUT_NANOS,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            if (result instanceof Result.Lagged total) {
              handler.handleFailure(RequestFailure.createLagged(total.missedCount()));
            } else {
              // A seek or a deletion has happened since.
              handler.handleEmpty();
            }
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            handler.handleFailure(RequestFailure.createLagged(ofFeed.missedCount()));
          }
        });
  }
}
