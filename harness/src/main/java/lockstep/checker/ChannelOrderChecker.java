package lockstep.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.checker.HistoryEvent.Delivered;

/**
 * Checks FIFO order on one channel. The position that a delivery reports serves as the witness: the
 * order of the puts and the order of the first deliveries must both agree with it. A delayed value
 * may get a later position, and one with an ordering key may be delivered later.
 */
final class ChannelOrderChecker {
  private static final String GUARANTEE = "FIFO";

  private ChannelOrderChecker() {}

  /** Returns the delivered ones among {@code values} of one channel, in the channel's order. */
  static List<ValueHistory> sortDelivered(List<ValueHistory> values) {
    List<ValueHistory> delivered = new ArrayList<>(values);
    delivered.removeIf(value -> value.deliveries.isEmpty());
    delivered.sort(Comparator.comparingLong(value -> value.deliveries.get(0).position()));
    return delivered;
  }

  /** Checks the delivered ones among {@code values}, which all belong to one channel. */
  static void checkChannel(List<ValueHistory> values) {
    List<ValueHistory> delivered = sortDelivered(values);

    RealTimeOrder putOrder = new RealTimeOrder();
    RealTimeOrder takeOrder = new RealTimeOrder();
    Map<Integer, RecordedOperation> lastPipelinedPuts = new HashMap<>();
    Map<Integer, Delivered> lastStreamedDeliveries = new HashMap<>();
    Map<Integer, ValueHistory> lastValuesByKey = new HashMap<>();
    Delivered previous = null;
    for (ValueHistory value : delivered) {
      Delivered first = value.deliveries.get(0);
      if (previous != null && previous.position() == first.position()) {
        throw new ViolationException(GUARANTEE, previous + " has the position of " + first);
      }
      previous = first;

      boolean isDelayed = value.put.delayNanos() > 0;
      boolean hasKey = value.put.orderingKey() != 0;
      ValueHistory predecessor =
          hasKey ? lastValuesByKey.put(value.put.orderingKey(), value) : null;
      if (predecessor != null) {
        checkKeyOrder(predecessor, value);
      }

      RecordedOperation putter = value.putter;
      putOrder.addInterval(
          first.position(),
          putter.getStartTime(),
          isDelayed ? RecordedOperation.NEVER : putter.endTime,
          putter);
      if (value.put.isPipelined() && !isDelayed) {
        RecordedOperation earlier = lastPipelinedPuts.put(putter.invocation.clientId(), putter);
        if (earlier != null && earlier.getStartTime() > putter.getStartTime()) {
          throw new ViolationException(GUARANTEE, earlier + " overtook " + putter);
        }
      }

      if (first.attempt() == 1) {
        long earliestMatchTime =
            hasKey ? Long.MIN_VALUE : Math.max(first.requestTime(), putter.getStartTime());
        takeOrder.addInterval(first.position(), earliestMatchTime, first.time(), first);
        Delivered earlier =
            first.isPolled() || hasKey ? null : lastStreamedDeliveries.put(first.clientId(), first);
        if (earlier != null && earlier.time() > first.time()) {
          throw new ViolationException(GUARANTEE, first + " overtook " + earlier);
        }
      }
    }
    putOrder.checkOrder(GUARANTEE, "the channel");
    takeOrder.checkOrder(GUARANTEE, "the channel");
  }

  private static void checkKeyOrder(ValueHistory predecessor, ValueHistory value) {
    for (Delivered delivery : value.deliveries) {
      if (predecessor.getFinalAcks().stream()
          .noneMatch(ack -> ack.operation().getStartTime() <= delivery.time())) {
        throw new ViolationException(
            "key order", delivery + " precedes the ack of " + predecessor.deliveries);
      }
    }
  }
}
