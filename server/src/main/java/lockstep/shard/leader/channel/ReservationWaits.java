package lockstep.shard.leader.channel;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import lockstep.protocol.Operation;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.ReservationOrder;
import lockstep.shard.leader.session.RequestSizes;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import org.jspecify.annotations.Nullable;

/**
 * Defers the requests that must follow the value of a reservation in a {@link ReservationOrder}:
 * the puts in later reservations, and the ordered polls that would find no value.
 */
final class ReservationWaits {
  private final class Waiter extends RunningRequest {
    final Channel channel;
    final boolean isPoll;

    /** It waits for the writes up to this number. */
    final long number;

    final long id = ++lastWaiterId;
    final Runnable task;

    Waiter(Channel channel, Operation operation, long number, Runnable task) {
      super(RequestSizes.estimateBytes(operation));
      this.channel = channel;
      this.isPoll = operation instanceof Operation.OrderedPoll;
      this.number = number;
      this.task = task;
    }

    boolean mustWait() {
      ReservationOrder order = channel.reservationOrder;
      if (order.isEmpty() || !channel.equals(channelTable.findChannel(channel.getName()))) {
        return false;
      }
      return isPoll
          ? !channel.hasQueuedValue() && channel.hasParkedWriteUpTo(number)
          : order.hasNumberUpTo(number);
    }

    @Override
    protected void stop() {
      Queues queues = queuesByChannel.get(channel);
      if (queues != null && queues.getQueue(this).remove(this) && queues.isEmpty()) {
        queuesByChannel.remove(channel);
      }
    }
  }

  /** In each queue, no waiter can continue before the first. */
  private static final class Queues {
    final NavigableSet<Waiter> puts = new TreeSet<>(WAITER_ORDER);
    final NavigableSet<Waiter> polls = new TreeSet<>(WAITER_ORDER);
    boolean isResumptionScheduled;

    NavigableSet<Waiter> getQueue(Waiter waiter) {
      return waiter.isPoll ? polls : puts;
    }

    boolean isEmpty() {
      return puts.isEmpty() && polls.isEmpty();
    }
  }

  private static final Comparator<Waiter> WAITER_ORDER =
      Comparator.<Waiter>comparingLong(waiter -> waiter.number)
          .thenComparingLong(waiter -> waiter.id);

  private final Term term;
  private final ChannelTable channelTable;
  private final Map<Channel, Queues> queuesByChannel = new HashMap<>();
  private long lastWaiterId;

  ReservationWaits(Term term, ChannelTable channelTable) {
    this.term = term;
    this.channelTable = channelTable;
  }

  static boolean isReservedPut(Operation operation) {
    return getReservationSequence(operation) != 0;
  }

  private static long getReservationSequence(Operation operation) {
    if (operation instanceof Operation.PutReserved put) {
      return put.reservationSequence();
    }
    return operation instanceof Operation.PutAll put ? put.reservationSequence() : 0;
  }

  /**
   * Returns null if {@code operation} may be applied now. Otherwise {@code task} runs once it may,
   * unless the result is stopped.
   */
  @Nullable RunningRequest deferOperation(
      long sessionId, Operation.ChannelOperation operation, Runnable task) {
    Channel channel = channelTable.findChannel(operation.channel());
    if (channel == null || channel.reservationOrder.isEmpty()) {
      return null;
    }
    Long number = findAwaitedNumber(channel, sessionId, operation);
    Waiter waiter = number == null ? null : new Waiter(channel, operation, number, task);
    if (waiter == null || !waiter.mustWait()) {
      return null;
    }
    queuesByChannel.computeIfAbsent(channel, unused -> new Queues()).getQueue(waiter).add(waiter);
    return waiter;
  }

  private static @Nullable Long findAwaitedNumber(
      Channel channel, long sessionId, Operation operation) {
    if (operation instanceof Operation.OrderedPoll) {
      return channel.getLastParkedNumber();
    }
    Long number = channel.reservationOrder.findNumber(sessionId, getReservationSequence(operation));
    return number == null ? null : number - 1;
  }

  /** Follows each change of {@code channel}. A listener may call it. */
  void handleSettled(Channel channel) {
    Queues queues = queuesByChannel.isEmpty() ? null : queuesByChannel.get(channel);
    if (queues != null && !queues.isResumptionScheduled) {
      queues.isResumptionScheduled = true;
      term.scheduleUrgently(
          () -> {
            queues.isResumptionScheduled = false;
            resumeWaiters(queues.puts);
            resumeWaiters(queues.polls);
          });
    }
  }

  private static void resumeWaiters(NavigableSet<Waiter> queue) {
    while (!queue.isEmpty() && !queue.first().mustWait()) {
      Waiter waiter = queue.first();
      waiter.stop();
      waiter.task.run();
    }
  }
}
