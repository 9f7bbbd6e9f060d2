package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.List;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;

/** Polls the partitions of a subscription in turn, until one has a value. */
final class SubscriptionPoll implements TakeHandler {
  private final ClientCore core;
  private final ObjectName subscription;
  private final ArrayDeque<ObjectName> feeds;
  private final long timeoutNanos;
  private final TakeHandler handler;
  private boolean isChecking;

  /** {@code feeds} are in the order of their turns. */
  SubscriptionPoll(
      ClientCore core,
      ObjectName subscription,
      List<ObjectName> feeds,
      long timeoutNanos,
      TakeHandler handler) {
    this.core = core;
    this.subscription = subscription;
    this.feeds = new ArrayDeque<>(feeds);
    this.timeoutNanos = timeoutNanos;
    this.handler = handler;
  }

  void pollNextFeed() {
    if (feeds.isEmpty()) {
      handler.handleEmpty();
    } else {
      core.poll(feeds.element(), timeoutNanos, this);
    }
  }

  @Override
  public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
    handler.handleDelivery(delivery, epoch);
  }

  @Override
  public void handleDrained() {
    if (isChecking) {
      handler.handleDrained();
    } else {
      isChecking = true;
      SubscriptionCheck.checkFeed(core, subscription, feeds.element(), timeoutNanos, this);
    }
  }

  @Override
  public void handleEmpty() {
    if (!isChecking) {
      feeds.remove();
    }
    isChecking = false;
    pollNextFeed();
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    handler.handleFailure(failure);
  }
}
