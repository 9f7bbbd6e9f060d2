package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;

/**
 * The takes of one session. Each waiting take is one unit of demand, so the client holds no value
 * that the application has not asked for. A value that arrives for a cancelled take is given back.
 *
 * <p>The size of a value is unknown until it arrives. So one that finds the budget full is given
 * back too, and demand is limited to as many values as fit if each has the size of the last one.
 */
final class Takers {
  /** Stands for the first epoch in demand that is submitted before the session is open. */
  private static final long UNKNOWN_EPOCH = -1;

  /** Bounds the deliveries that one log command makes. */
  private static final int MAX_DEMAND_PER_REQUEST = 4096;

  private static final long BUDGET_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Takes fail after this long with a full budget, which their own callers may be holding. */
  private static final long BUDGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClientSession session;
  private final ClientMemoryBudget.Share memory;
  private final ClientScheduler scheduler;
  private final Map<ObjectName, Taker> takers = new LinkedHashMap<>();

  /** Takers whose demand may differ from their count of takes. */
  private final ArrayDeque<Taker> changedTakers = new ArrayDeque<>();

  /** The polls whose results are not settled, oldest first. */
  final Set<Poll> submittedPolls = new LinkedHashSet<>();

  final UnseenValues unseenValues;
  private final List<Runnable> dueActions = new ArrayList<>(0);
  private final Runnable sendDemandTask = this::sendDemand;
  private TakerEpoch epoch = new TakerEpoch(UNKNOWN_EPOCH);
  private long lastDeliveryNumber;
  private long reattachCount;
  private boolean isSendingDemand;

  Takers(ClientSession session, ClientScheduler scheduler, ClientMemoryBudget.Share memory) {
    this.memory = memory;
    this.session = session;
    this.scheduler = scheduler;
    unseenValues = new UnseenValues(session);
  }

  long getLastDeliveryNumber() {
    return lastDeliveryNumber;
  }

  void add(Take take) {
    Taker taker = takers.computeIfAbsent(take.channel, Taker::new);
    take.firstSequence = session.getNextSequence();
    taker.takes.add(take);
    markChanged(taker);
  }

  void cancel(Take take) {
    Taker taker = takers.get(take.channel);
    if (taker != null && taker.takes.remove(take)) {
      markChanged(taker);
      take.complete(TakeHandler::handleEmpty);
    }
  }

  void withdraw(Take take) {
    // No other take may reuse this unit of demand, whose value can be under way.
    sendDemand();
    Taker taker = takers.get(take.channel);
    if (taker != null && taker.takes.remove(take)) {
      if (taker.tryRemoveUnsentDemand(take)) {
        take.complete(TakeHandler::handleEmpty);
      } else {
        taker.withdrawnTakes.addTake(take);
      }
      markChanged(taker);
      sendDemand();
    }
  }

  /** Runs {@code start} now or, if {@code mustWait} holds, after the channel's withdrawals. */
  void followWithdrawals(
      ClientCommand command,
      ObjectName channel,
      Predicate<WithdrawnTakes> mustWait,
      Runnable start) {
    Taker taker = takers.get(channel);
    if (taker == null || !mustWait.test(taker.withdrawnTakes)) {
      start.run();
    } else {
      taker.withdrawnTakes.deferAction(
          command, command.createResumption(session, scheduler, start));
    }
  }

  /** Lets the next request see the takes on {@code channel}, or a buffer could drop its value. */
  void flushTakes(ObjectName channel) {
    Taker taker = takers.isEmpty() ? null : takers.get(channel);
    if (taker != null) {
      taker.withdrawnTakes.startDeferredTakes();
      sendDemand();
    }
  }

  /** Changes the count of unanswered polls whose values later takes must not overtake. */
  void countExpiredPolls(ObjectName channel, int change) {
    Taker taker = takers.computeIfAbsent(channel, Taker::new);
    taker.withdrawnTakes.expiredPollCount += change;
    markChanged(taker);
  }

  private void renewDemand(ObjectName channel) {
    Taker taker = takers.get(channel);
    if (taker != null) {
      taker.hasStaleDemand = true;
      markChanged(taker);
    }
  }

  private void markChanged(Taker taker) {
    if (!taker.isChanged) {
      if (changedTakers.isEmpty()) {
        scheduler.loop.execute(sendDemandTask);
      }
      taker.isChanged = true;
      changedTakers.add(taker);
    }
  }

  /** Keeps the values that are under way from overtaking one that is about to be given back. */
  void prepareGiveBack(ObjectName channel) {
    Taker taker = takers.get(channel);
    if (taker != null && taker.demand + taker.withdrawnCount > 0) {
      taker.startGivingBack();
    }
    listPollsAfterExpiredPoll(channel).forEach(poll -> poll.markStale(this));
  }

  /** Returns the polls that could overtake the value of an expired poll on {@code channel}. */
  List<Poll> listPollsAfterExpiredPoll(ObjectName channel) {
    Taker taker = takers.get(channel);
    if (taker == null || taker.withdrawnTakes.expiredPollCount == 0) {
      return List.of();
    }
    return submittedPolls.stream()
        .filter(poll -> poll.channel.equals(channel))
        .dropWhile(poll -> !poll.hasExpired)
        .skip(1)
        .toList();
  }

  /** Keeps takes in order with later operations whose result depends on them. */
  void sendDemandBefore(Operation operation) {
    if (!changedTakers.isEmpty()
        && operation instanceof Operation.ChannelOperation
        && !(operation instanceof Operation.Ack)) {
      sendDemand();
    }
  }

  private void sendDemand() {
    if (isSendingDemand) {
      return;
    }
    isSendingDemand = true;
    Taker taker;
    while ((taker = changedTakers.poll()) != null) {
      taker.isChanged = false;
      taker.adjustDemand();
    }
    isSendingDemand = false;
    // Each of these must be able to send the demand that precedes it.
    if (!dueActions.isEmpty()) {
      List<Runnable> actions = List.copyOf(dueActions);
      dueActions.clear();
      actions.forEach(Runnable::run);
    }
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
    }
    Taker taker = takers.get(delivery.id().channel());
    if (taker != null) {
      taker.demand = Math.max(-taker.withdrawnCount, taker.demand - 1);
      taker.lastValueBytes = delivery.value().length;
      if (!delivery.id().isPromised() && (taker.isGivingBack || memory.isFull())) {
        taker.startGivingBack();
        giveBack(delivery);
        return;
      } else if (taker.withdrawnTakes.tryMatch(delivery, deliveryEpoch, taker.takes.peek())) {
        taker.hasMatchedWithdrawal = true;
        markChanged(taker);
        return;
      }
    }
    handOver(delivery, deliveryEpoch);
  }

  /** Gives {@code delivery} to the oldest take on its channel, or back to the shard. */
  private void handOver(DeliveredValue delivery, TakerEpoch deliveryEpoch) {
    Taker taker = takers.get(delivery.id().channel());
    if (taker == null || taker.takes.isEmpty()) {
      if (!delivery.id().isPromised()) {
        prepareGiveBack(delivery.id().channel());
        giveBack(delivery);
      }
      return;
    }
    // One copy of a promised value serves every take.
    do {
      taker.withdrawnTakes.deliverInOrder(taker.takes.remove(), delivery, deliveryEpoch);
    } while (delivery.id().isPromised() && !taker.takes.isEmpty());
    if (taker.takes.isEmpty() || taker.takes.size() != taker.demand) {
      markChanged(taker);
    }
  }

  /** Returns the epoch of {@code delivery}, or null if the delivery is already revoked. */
  @Nullable TakerEpoch findEpoch(DeliveredValue delivery) {
    advanceEpoch(delivery.takerEpoch());
    return delivery.takerEpoch() == epoch.number ? epoch : null;
  }

  /** Returns a value that the application has not seen to its position in the channel. */
  void giveBack(DeliveredValue delivery) {
    if (!delivery.id().isPromised()) {
      session.submitInternal(
          new Operation.Nack(delivery.id(), /* isFailure= */ false),
          ClientScheduler.NEVER,
          ClientSession.IGNORING_HANDLER);
    }
  }

  void handleDrained(ServerMessage.ChannelDrained notice) {
    // Also without takes, since the shard remembers a deletion until the demand is cancelled.
    Taker taker = takers.computeIfAbsent(notice.channel(), Taker::new);
    // While demand is being cancelled the notice is for earlier takes; new demand gets its own.
    if (!taker.isCancelling) {
      taker.endRequestedTakes(notice.nextSequence() - 1, TakeHandler::handleDrained);
    }
  }

  /** Revokes the deliveries and the demand from before epoch {@code number}, if that is new. */
  void advanceEpoch(long number) {
    if (number > epoch.number) {
      replaceEpoch(number);
    }
  }

  private void replaceEpoch(long number) {
    epoch.end();
    epoch = new TakerEpoch(number);
    for (Taker taker : takers.values()) {
      taker.resetDemand();
      taker.withdrawnTakes.endAllTakes();
      markChanged(taker);
    }
  }

  void handleSessionOpened(long epochNumber, List<Request> unsentRequests) {
    epoch = new TakerEpoch(epochNumber);
    for (Request request : unsentRequests) {
      if (request.operation instanceof Operation.AddDemand demand) {
        request.operation = new Operation.AddDemand(demand.channel(), epochNumber, demand.count());
      }
    }
  }

  /** The shard does not resend a promised value, so demand that one may have used is renewed. */
  void handleReattached(long epochNumber) {
    advanceEpoch(epochNumber);
    reattachCount++;
    takers.values().forEach(Taker::renewPromiseDemand);
  }

  void handleSessionEnded() {
    lastDeliveryNumber = 0;
    takers.values().forEach(taker -> taker.takes.forEach(take -> take.firstSequence = 0));
    replaceEpoch(UNKNOWN_EPOCH);
  }

  void failAll(RequestFailure failure) {
    for (Taker taker : takers.values()) {
      taker.takes.forEach(take -> take.fail(failure));
      taker.takes.forEach(taker.withdrawnTakes::addTake);
      taker.takes.clear();
      markChanged(taker);
    }
    sendDemand();
  }

  /** The takes on one channel. */
  private final class Taker {
    final ObjectName channel;
    final ArrayDeque<Take> takes = new ArrayDeque<>();
    final WithdrawnTakes withdrawnTakes = new WithdrawnTakes();

    /**
     * Units of demand that were submitted in this epoch, less those withdrawn and the deliveries
     * received. Negative if deliveries have used units of {@link #withdrawnCount}.
     */
    int demand;

    /** The units of each unanswered {@link Operation.ReduceDemand}. */
    int withdrawnCount;

    /** Whether a withdrawn take got a value since {@link #withdrawnCount} was last 0. */
    boolean hasMatchedWithdrawal;

    long resetCount;

    /**
     * Whether the last withdrawal found no demand. A delivery under way can explain that once; a
     * second time, the demand is cancelled, since further withdrawals would never end.
     */
    boolean wasDemandMissing;

    /** Whether the shard may have demand for takes that have ended. */
    boolean hasStaleDemand;

    /** Whether the last {@link Operation.AddDemand} found a promise channel. */
    boolean isPromise;

    int lastValueBytes;

    /** Whether values are given back until the demand is cancelled, which keeps their order. */
    boolean isGivingBack;

    /** When the takes fail if the budget stays full; NEVER unless they wait for it. */
    long budgetDeadline = ClientScheduler.NEVER;

    boolean isRetryScheduled;
    boolean isCancelling;
    boolean isChanged;

    Taker(ObjectName channel) {
      this.channel = channel;
    }

    /** Returns false if the shard may have matched {@code take}, which has left {@link #takes}. */
    boolean tryRemoveUnsentDemand(Take take) {
      if (session.getId() != 0 && take.firstSequence < session.getNextSequence()) {
        return false;
      }
      if (takes.size() < demand && unseenValues.tryReduceUnsentDemand(channel)) {
        demand--;
      }
      return takes.size() >= demand;
    }

    void adjustDemand() {
      hasMatchedWithdrawal &= withdrawnCount > 0;
      int activeDemand = Math.min(takes.size(), Math.max(demand, 0));
      withdrawnTakes.resolveTakes(demand + withdrawnCount - activeDemand, unseenValues, dueActions);
      if (isCancelling) {
        return;
      }
      if (hasStaleDemand || (isPromise && takes.size() < demand)) {
        cancelDemand();
      } else if (takes.size() < demand) {
        reduceDemand(demand - takes.size());
      } else if (demand < 0) {
        // The result of the withdrawal follows the deliveries that it missed.
        return;
      } else if (takes.size() > demand) {
        // These units remain for the active takes if their withdrawal misses.
        int spareCount =
            hasMatchedWithdrawal ? Math.max(withdrawnCount - withdrawnTakes.getSize(), 0) : 0;
        int expectedDemand =
            (int) Math.min(takes.size() - spareCount, memory.countFreeItems(lastValueBytes));
        while (expectedDemand > demand) {
          addDemand(Math.min(expectedDemand - demand, MAX_DEMAND_PER_REQUEST));
        }
        if (demand == 0 && spareCount == 0) {
          awaitBudget();
        }
      } else if (takes.isEmpty()
          && withdrawnCount == 0
          && withdrawnTakes.expiredPollCount == 0
          && !withdrawnTakes.tryAwaitUndo(() -> markChanged(this))) {
        takers.remove(channel, this);
      }
    }

    /** Other channels keep their demand: an offer during the renewal would find no taker. */
    void renewPromiseDemand() {
      if (isPromise && demand > 0) {
        hasStaleDemand = true;
        markChanged(this);
      }
    }

    void startGivingBack() {
      isGivingBack = true;
      if (!isCancelling) {
        cancelDemand();
      }
    }

    private void awaitBudget() {
      long now = scheduler.getTime();
      budgetDeadline = Math.min(budgetDeadline, now + BUDGET_TIMEOUT_NANOS);
      RequestFailure refusal = now < budgetDeadline ? null : memory.findRefusal();
      if (refusal != null) {
        budgetDeadline = ClientScheduler.NEVER;
        for (int count = takes.size(); count > 0; count--) {
          takes.remove().fail(refusal);
        }
        markChanged(this);
      } else if (!isRetryScheduled) {
        isRetryScheduled = true;
        scheduler.loop.schedule(
            BUDGET_RETRY_NANOS,
            () -> {
              isRetryScheduled = false;
              markChanged(this);
            });
      }
    }

    /**
     * Ends the takes that have demand and started before request {@code lastSequence} was sent. The
     * channel may have been created again before the others started, so they are asked for again.
     */
    void endRequestedTakes(long lastSequence, Consumer<TakeHandler> handlerCall) {
      for (int count = Math.min(demand, takes.size());
          count > 0 && takes.element().firstSequence <= lastSequence;
          count--) {
        takes.remove().complete(handlerCall);
      }
      hasStaleDemand = true;
      markChanged(this);
    }

    private void addDemand(int count) {
      demand += count;
      budgetDeadline = ClientScheduler.NEVER;
      long initialReattachCount = reattachCount;
      long earliestSequence = session.getNextSequence();
      session.submitInternal(
          new Operation.AddDemand(channel, epoch.number, count),
          ClientScheduler.NEVER,
          new ResultHandler() {
            @Override
            public void handleResult(Result result) {
              withdrawnTakes.confirmSequence(earliestSequence);
              isPromise = result instanceof Result.ChannelOpened;
              if (result instanceof Result.Failed failed && !isCancelling) {
                endRequestedTakes(earliestSequence, handler -> Take.reportFailed(handler, failed));
              } else if (reattachCount != initialReattachCount) {
                renewPromiseDemand();
              }
            }

            /** The session ended, which resets all demand. */
            @Override
            public void handleFailure(RequestFailure failure) {}
          });
    }

    /** Unlike a cancellation, this leaves the other takes visible to an offer. */
    private void reduceDemand(int count) {
      demand -= count;
      withdrawnCount += count;
      long initialResetCount = resetCount;
      session.submitInternal(
          new Operation.ReduceDemand(channel, count),
          ClientScheduler.NEVER,
          new ResultHandler() {
            @Override
            public void handleResult(Result result) {
              boolean isCurrent = resetCount == initialResetCount;
              if (isCurrent && result instanceof Result.DemandReduced reduced) {
                withdrawnCount -= count;
                withdrawnTakes.countMissedWithdrawals(count - reduced.count());
                demand = Math.max(-withdrawnCount, demand + count - reduced.count());
                boolean isMissing = reduced.count() == 0 && takes.size() < demand;
                hasStaleDemand |= isMissing && wasDemandMissing;
                wasDemandMissing = isMissing;
                markChanged(Taker.this);
              } else {
                // The channel is absent, or the request may have withdrawn a later session's
                // demand.
                renewDemand(channel);
              }
            }

            /** The session ended, which resets all demand. */
            @Override
            public void handleFailure(RequestFailure failure) {}
          });
    }

    void resetDemand() {
      demand = 0;
      withdrawnCount = 0;
      resetCount++;
    }

    private void cancelDemand() {
      isCancelling = true;
      session.submitInternal(
          new Operation.CancelDemand(channel),
          ClientScheduler.NEVER,
          ResultHandler.onCompletion(this::finishCancelling));
    }

    private void finishCancelling() {
      isCancelling = false;
      isGivingBack = false;
      hasStaleDemand = false;
      resetDemand();
      markChanged(this);
    }
  }
}
