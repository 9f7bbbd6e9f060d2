package lockstep.shard.leader;

import java.util.ArrayDeque;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.channel.Channel;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Holds a poll or a request for statistics until other shards have released the channel's
 * deliveries that they had when it arrived. Their transactions may have acknowledged those and
 * returned. A poll does not wait for an unreachable shard; see {@link StuckChannels}.
 */
final class AcknowledgementWaiter implements RunningRequest {
  private final ReleaseWaiters releaseWaiters;
  private final ArrayDeque<DeliveryId> deliveries;
  private final boolean awaitsStuckDeliveries;
  private @Nullable RunningRequest waiter;

  private AcknowledgementWaiter(
      ReleaseWaiters releaseWaiters,
      ArrayDeque<DeliveryId> deliveries,
      boolean awaitsStuckDeliveries) {
    this.releaseWaiters = releaseWaiters;
    this.deliveries = deliveries;
    this.awaitsStuckDeliveries = awaitsStuckDeliveries;
  }

  static boolean canDefer(Operation operation) {
    return operation instanceof Operation.Poll || operation instanceof Operation.GetStatistics;
  }

  /** Returns null if {@code operation} may run now. Otherwise {@code task} runs when it may. */
  static @Nullable RunningRequest deferOperation(
      ShardState state,
      ReleaseWaiters releaseWaiters,
      Operation.ChannelOperation operation,
      Runnable task) {
    ObjectName name = operation.channel();
    Channel channel = state.channels.findChannel(name);
    if (channel == null
        || !channel.hasTaker()
        || !(operation instanceof Operation.GetStatistics
            || channel.canAcknowledgementChangePoll())) {
      return null;
    }
    ArrayDeque<DeliveryId> deliveries = new ArrayDeque<>();
    state.claims.findClaims(footprint -> !footprint.deliveries().isEmpty()).stream()
        .flatMap(claim -> claim.getFootprint().deliveries().stream())
        .filter(delivery -> delivery.channel().equals(name))
        .forEach(deliveries::add);
    AcknowledgementWaiter waiter =
        new AcknowledgementWaiter(
            releaseWaiters, deliveries, operation instanceof Operation.GetStatistics);
    return waiter.tryAwaitNextDelivery(task) ? waiter : null;
  }

  private boolean tryAwaitNextDelivery(Runnable task) {
    Runnable resume =
        () -> {
          if (!tryAwaitNextDelivery(task)) {
            task.run();
          }
        };
    while (!deliveries.isEmpty()) {
      DeliveryId delivery = deliveries.remove();
      if (releaseWaiters.isGranted(delivery)
          && (awaitsStuckDeliveries || !releaseWaiters.isStuck(delivery))) {
        waiter =
            releaseWaiters.addWaiter(
                delivery, resume, awaitsStuckDeliveries ? null : shard -> resume.run());
        return true;
      }
    }
    return false;
  }

  @Override
  public int getBytes() {
    return 0;
  }

  @Override
  public void stop() {
    if (waiter != null) {
      waiter.stop();
    }
  }
}
