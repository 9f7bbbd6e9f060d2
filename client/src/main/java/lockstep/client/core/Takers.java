package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import lockstep.client.channel.queue.ChannelQueues;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;

/**
 * The takes of one session: its taker epoch, and the {@link TakeQueue} and the {@link ParkedTakes}
 * of each channel. Changes of demand are sent once per cycle of the loop, or before a later request
 * that could observe them.
 */
final class Takers {
  /** Stands for the first epoch in demand that is submitted before the session is open. */
  private static final long UNKNOWN_EPOCH = -1;

  final ClientSession session;
  final ChannelQueues channels;
  final ClientMemoryBudget.Share memory;
  final ClientScheduler scheduler;
  final IntSupplier clusterVersion;
  private final Map<ObjectName, TakeQueue> queues = new LinkedHashMap<>();
  private final Map<ObjectName, ParkedTakes> parkedTakes = new LinkedHashMap<>();

  private final Map<Integer, DeliveryWindow> windows = new LinkedHashMap<>();

  /** By channel, the count of windows whose first demand is unanswered. */
  private final Map<ObjectName, Integer> startingWindowCounts = new HashMap<>();

  /** The queues whose demand may differ from their takes. */
  private final ArrayDeque<TakeQueue> changedQueues = new ArrayDeque<>();

  private final Runnable sendDemandTask = this::sendDemand;
  private TakerEpoch epoch = new TakerEpoch(UNKNOWN_EPOCH);
  private FeedEpochs feedEpochs = new FeedEpochs(epoch);
  private long lastDeliveryNumber;
  private int lastWindowId;
  private long reattachCount;
  private long parkedClauseCount;
  private boolean isSendingDemand;

  Takers(
      ClientSession session,
      ChannelQueues channels,
      ClientScheduler scheduler,
      ClientMemoryBudget.Share memory,
      IntSupplier clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.memory = memory;
    this.session = session;
    this.channels = channels;
    this.scheduler = scheduler;
  }

  long getLastDeliveryNumber() {
    return lastDeliveryNumber;
  }

  long getEpochNumber() {
    return epoch.number;
  }

  long getReattachCount() {
    return reattachCount;
  }

  TakeQueue getQueue(ObjectName channel) {
    return queues.computeIfAbsent(channel, name -> new TakeQueue(this, name));
  }

  void add(Take take) {
    getQueue(take.channel).add(take);
  }

  void cancel(Take take) {
    getQueue(take.channel).cancel(take);
  }

  /** Returns the id of {@code window}. */
  int addWindow(DeliveryWindow window) {
    do {
      lastWindowId = lastWindowId % Integer.MAX_VALUE + 1;
    } while (windows.putIfAbsent(lastWindowId, window) != null);
    return lastWindowId;
  }

  void removeWindow(int windowId) {
    windows.remove(windowId);
  }

  void addStartingWindow(ObjectName channel) {
    startingWindowCounts.merge(channel, 1, Integer::sum);
  }

  void removeStartingWindow(ObjectName channel) {
    startingWindowCounts.computeIfPresent(channel, (name, count) -> count == 1 ? null : count - 1);
    channels.scheduleAdvance(channel);
  }

  boolean hasStartingWindow(ObjectName channel) {
    return !startingWindowCounts.isEmpty() && startingWindowCounts.containsKey(channel);
  }

  private void forEachWindow(Consumer<DeliveryWindow> action) {
    List.copyOf(windows.values()).forEach(action);
  }

  void park(TakeClause clause) {
    if (clause.number == 0) {
      clause.number = ++parkedClauseCount;
      clause.selection.addEndAction(() -> clause.commands.addAction(() -> unpark(clause)));
    }
    parkedTakes.computeIfAbsent(clause.channel, name -> new ParkedTakes(this, name)).add(clause);
  }

  private void unpark(TakeClause clause) {
    ParkedTakes parked = parkedTakes.get(clause.channel);
    if (parked != null) {
      parked.remove(clause);
    }
  }

  void removeParkedTakes(ParkedTakes parked) {
    parkedTakes.remove(parked.channel, parked);
  }

  /** Returns whether a clause has just found {@code channel} empty, or still waits on it. */
  boolean wasEmpty(ObjectName channel) {
    ParkedTakes parked = parkedTakes.get(channel);
    return parked != null && parked.wasEmpty;
  }

  @Nullable TakeQueue findQueue(ObjectName channel) {
    return queues.isEmpty() ? null : queues.get(channel);
  }

  void markChanged(TakeQueue queue) {
    if (!queue.isChanged) {
      if (changedQueues.isEmpty()) {
        scheduler.loop.execute(sendDemandTask);
      }
      queue.isChanged = true;
      changedQueues.add(queue);
    }
  }

  /** Keeps takes in order with later operations whose result depends on them. */
  void sendDemandBefore(Operation operation) {
    if (!(operation instanceof Operation.Ack)) {
      sendDemand();
    }
    if (!parkedTakes.isEmpty()
        && operation instanceof Operation.ChannelOperation other
        && !(other instanceof Operation.Settlement
            || other instanceof Operation.Poll
            || other instanceof Operation.OrderedPoll
            || other instanceof Operation.AwaitNotice
            || other instanceof Operation.SetQueuedClauses
            || other instanceof Operation.ReduceNotices)) {
      // It must not see a clause that has lost as a taker.
      ParkedTakes parked = parkedTakes.get(other.channel());
      if (parked != null) {
        parked.closeIfUnused();
      }
    }
  }

  /** Submits the changes of demand. */
  void sendDemand() {
    if (isSendingDemand) {
      return;
    }
    isSendingDemand = true;
    TakeQueue queue;
    while ((queue = changedQueues.poll()) != null) {
      queue.isChanged = false;
      queue.adjustDemand();
      if (queue.isDemandAdmitted()) {
        channels.scheduleAdvance(queue.channel);
      }
      if (queue.isUnused()) {
        queues.remove(queue.channel, queue);
      }
    }
    isSendingDemand = false;
  }

  void handleDelivered(ServerMessage.Delivered message) {
    if (message.deliveryNumber() <= lastDeliveryNumber) {
      return;
    }
    lastDeliveryNumber = message.deliveryNumber();
    DeliveredValue delivery = message.delivery();
    TakerEpoch deliveryEpoch = findEpoch(delivery);
    if (deliveryEpoch == null) {
      return;
    } else if (message.windowId() == Operation.SetWindow.NO_WINDOW) {
      getQueue(delivery.id().channel()).handleDelivery(delivery, deliveryEpoch);
      return;
    }
    DeliveryWindow window = windows.get(message.windowId());
    if (window == null || !window.acceptDelivery(delivery, deliveryEpoch)) {
      giveBack(delivery);
    }
  }

  /** Returns the epoch of {@code delivery}, or null if the delivery is already revoked. */
  @Nullable TakerEpoch findEpoch(DeliveredValue delivery) {
    advanceEpoch(delivery.takerEpoch());
    if (delivery.takerEpoch() != epoch.number) {
      return null;
    }
    ObjectName channel = delivery.id().channel();
    return channel.isTopicName() ? feedEpochs.getEpoch(channel) : epoch;
  }

  /** Has a value that the application has not seen redelivered, without using an attempt. */
  void giveBack(DeliveredValue delivery) {
    if (!delivery.id().isPromised()) {
      session.submitInternal(
          delivery.createReturn(), ClientScheduler.NEVER, ClientSession.IGNORING_HANDLER);
    }
  }

  void handleDrained(ServerMessage.ChannelDrained notice) {
    if (notice.channel().isTopicName()) {
      feedEpochs.handleEndNotice(notice.channel(), notice.nextSequence());
    }
    // Also without takes, since the shard remembers a deletion until the demand is cancelled.
    getQueue(notice.channel()).handleDrained(notice.nextSequence());
    forEachWindow(
        window -> {
          if (window.channel.equals(notice.channel())) {
            window.handleDrained(notice.nextSequence());
          }
        });
  }

  /** Revokes the deliveries and the demand from before epoch {@code number}, if that is new. */
  void advanceEpoch(long number) {
    if (number > epoch.number) {
      replaceEpoch(number);
    }
  }

  private void replaceEpoch(long number) {
    epoch.end();
    startEpoch(number);
    List.copyOf(queues.values()).forEach(TakeQueue::resetDemand);
    forEachWindow(DeliveryWindow::resetDemand);
  }

  private void startEpoch(long number) {
    epoch = new TakerEpoch(number);
    feedEpochs = new FeedEpochs(epoch);
  }

  void handleSessionOpened(long epochNumber, List<Request> unsentRequests) {
    startEpoch(epochNumber);
    for (Request request : unsentRequests) {
      if (request.getOperation() instanceof Operation.AddDemand demand) {
        request.setOperation(
            new Operation.AddDemand(demand.channel(), epochNumber, demand.count()));
      } else if (request.getOperation() instanceof Operation.SetWindow window) {
        request.setOperation(
            new Operation.SetWindow(
                window.channel(), epochNumber, window.windowId(), window.size()));
      }
    }
  }

  void handleReattached(long epochNumber) {
    advanceEpoch(epochNumber);
    reattachCount++;
    List.copyOf(queues.values()).forEach(TakeQueue::renewPromiseDemand);
    forEachWindow(DeliveryWindow::resubmitSize);
  }

  void handleSessionEnded() {
    lastDeliveryNumber = 0;
    queues.values().forEach(TakeQueue::handleSessionEnded);
    forEachWindow(DeliveryWindow::handleSessionEnded);
    replaceEpoch(UNKNOWN_EPOCH);
  }

  void failAll(RequestFailure failure) {
    List.copyOf(queues.values()).forEach(queue -> queue.failAll(failure));
    List.copyOf(parkedTakes.values()).forEach(parked -> parked.failAll(failure));
    forEachWindow(window -> window.fail(failure));
    sendDemand();
  }
}
