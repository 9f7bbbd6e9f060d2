package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The takes of one session on one channel. Each is one unit of demand on the shard, and values go
 * to them in order, so the client holds no value that the application has not asked for.
 *
 * <p>The size of a value is unknown until it arrives. So one that finds the budget full is given
 * back, and demand is limited to as many values as fit if each has the size of the last one.
 */
final class TakeQueue {
  /** Bounds the deliveries that one log command makes. */
  private static final int MAX_DEMAND_PER_REQUEST = 4096;

  static final long BUDGET_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Takes fail after this long with a full budget, which their own callers may be holding. */
  static final long BUDGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private enum State {
    /** The shard's demand and the values under way add up to {@link #requestedTakes}. */
    ACTIVE,
    /** They may not, so a {@link Operation.CancelDemand} is unanswered. No demand is added. */
    RESETTING,
    /** Like {@link #RESETTING}, and values are given back, or they would pass one that was. */
    GIVING_BACK
  }

  final ObjectName channel;
  private final Takers takers;
  private final ClientMemoryBudget.Share memory;
  private final ClientSession session;

  /** The takes whose demand was submitted, oldest first. */
  private final ArrayDeque<Take> requestedTakes = new ArrayDeque<>();

  /** The takes behind those, which have no demand yet. */
  private final ArrayDeque<Take> unrequestedTakes = new ArrayDeque<>();

  private State state = State.ACTIVE;

  /** The counts of {@link #requestedTakes} that are cancelled and withdrawing. */
  private int cancelledCount;

  private int withdrawingCount;

  /** Whether the last {@link Operation.AddDemand} found a promise channel. */
  private boolean isPromise;

  private int lastValueBytes;

  /** When the takes fail if the budget stays full; NEVER unless they wait for it. */
  private long budgetDeadline = ClientScheduler.NEVER;

  private boolean isRetryScheduled;

  /** Whether {@link Takers} is going to call {@link #adjustDemand}. */
  boolean isChanged;

  TakeQueue(Takers takers, ObjectName channel) {
    this.takers = takers;
    this.session = takers.session;
    this.channel = channel;
    this.memory = takers.memory.forHolder(channel);
  }

  boolean isUnused() {
    return state == State.ACTIVE && requestedTakes.isEmpty() && unrequestedTakes.isEmpty();
  }

  /** Returns whether takes wait for the end of a reset to submit their demand. */
  boolean delaysDemand() {
    return state != State.ACTIVE && !(requestedTakes.isEmpty() && unrequestedTakes.isEmpty());
  }

  /** Ignores the takes that wait for the budget. The shard admits demand in order. */
  boolean isDemandAdmitted() {
    Request request = requestedTakes.isEmpty() ? null : requestedTakes.getLast().demandRequest;
    return !delaysDemand()
        && (!isChanged || unrequestedTakes.isEmpty())
        && (request == null || !request.isHandlerPending());
  }

  void add(Take take) {
    take.firstSequence = session.getNextSequence();
    unrequestedTakes.add(take);
    takers.markChanged(this);
  }

  /** Ends {@code take} at once if the shard has not heard of it, and otherwise withdraws it. */
  void cancel(Take take) {
    Request request = take.demandRequest;
    takers.markChanged(this);
    if (request == null) {
      unrequestedTakes.remove(take);
      take.complete(TakeHandler::handleEmpty);
    } else if (request.isUnsent()) {
      requestedTakes.remove(take);
      take.complete(TakeHandler::handleEmpty);
      Operation.AddDemand demand = (Operation.AddDemand) request.getOperation();
      if (demand.count() == 1) {
        request.cancelOnLoop();
      } else {
        request.setOperation(
            new Operation.AddDemand(channel, demand.takerEpoch(), demand.count() - 1));
      }
    } else {
      take.state = Take.State.CANCELLED;
      cancelledCount++;
    }
  }

  void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
    Consumer<TakeHandler> handlerCall = handler -> handler.handleDelivery(delivery, epoch);
    lastValueBytes = delivery.value().length;
    if (delivery.id().isPromised()) {
      // One copy of a promised value serves every take.
      endAllTakes(handlerCall, /* usedDemand= */ 1);
    } else if (state == State.GIVING_BACK || requestedTakes.isEmpty() || memory.isFull()) {
      startReset();
      state = State.GIVING_BACK;
      takers.giveBack(delivery);
    } else {
      endRequestedTake(requestedTakes.remove(), handlerCall);
      if (requestedTakes.isEmpty() || !unrequestedTakes.isEmpty()) {
        takers.markChanged(this);
      }
    }
  }

  /**
   * Ends the takes that started before the shard got to request {@code nextSequence}. The channel
   * may have been created again before the others started, so they are asked for again.
   */
  void handleDrained(long nextSequence) {
    // During a reset the notice is for earlier takes; new demand gets its own.
    if (state == State.ACTIVE) {
      endRequestedTakes(take -> take.firstSequence < nextSequence, TakeHandler::handleDrained);
      startReset();
    }
  }

  void failAll(RequestFailure failure) {
    endAllTakes(handler -> handler.handleFailure(failure), /* usedDemand= */ 0);
  }

  private void endAllTakes(Consumer<TakeHandler> handlerCall, int usedDemand) {
    boolean hasUnusedDemand = requestedTakes.size() > usedDemand;
    endRequestedTakes(take -> true, handlerCall);
    endUnrequestedTakes(handlerCall);
    if (hasUnusedDemand) {
      startReset();
    }
  }

  private void endUnrequestedTakes(Consumer<TakeHandler> handlerCall) {
    while (!unrequestedTakes.isEmpty()) {
      unrequestedTakes.remove().complete(handlerCall);
    }
    takers.markChanged(this);
  }

  private void endRequestedTakes(Predicate<Take> filter, Consumer<TakeHandler> handlerCall) {
    List<Take> takes = requestedTakes.stream().filter(filter).toList();
    requestedTakes.removeIf(filter);
    takes.forEach(take -> endRequestedTake(take, handlerCall));
    takers.markChanged(this);
  }

  /** Completes {@code take}, which has left {@link #requestedTakes}. */
  private void endRequestedTake(Take take, Consumer<TakeHandler> handlerCall) {
    cancelledCount -= take.state == Take.State.CANCELLED ? 1 : 0;
    withdrawingCount -= take.state == Take.State.WITHDRAWING ? 1 : 0;
    take.complete(handlerCall);
  }

  /** Submits the withdrawals of the cancelled takes, and the demand of the new ones. */
  void adjustDemand() {
    if (state != State.ACTIVE) {
      return;
    }
    withdrawCancelledTakes();
    long freeCount = memory.countFreeItems(lastValueBytes) - requestedTakes.size();
    int count = (int) Math.min(unrequestedTakes.size(), Math.max(freeCount, 0));
    for (; count > 0; count -= MAX_DEMAND_PER_REQUEST) {
      addDemand(Math.min(count, MAX_DEMAND_PER_REQUEST));
    }
    if (requestedTakes.isEmpty() && !unrequestedTakes.isEmpty()) {
      awaitBudget();
    }
  }

  private void addDemand(int count) {
    budgetDeadline = ClientScheduler.NEVER;
    DemandHandler handler = new DemandHandler();
    handler.request =
        session.submitBound(
            new Operation.AddDemand(channel, takers.getEpochNumber(), count), handler);
    for (int index = 0; index < count; index++) {
      Take take = unrequestedTakes.remove();
      take.demandRequest = handler.request;
      requestedTakes.add(take);
    }
  }

  private final class DemandHandler implements ResultHandler {
    private final long initialReattachCount = takers.getReattachCount();
    @Nullable Request request;

    @Override
    public void handleResult(Result result) {
      isPromise = result instanceof Result.ChannelOpened;
      if (result instanceof Result.Failed failed) {
        endRequestedTakes(
            take -> Objects.equals(take.demandRequest, request),
            handler -> Take.reportFailed(handler, failed));
      } else if (takers.getReattachCount() != initialReattachCount) {
        renewPromiseDemand();
      }
      takers.channels.advanceQueue(channel);
    }

    /** The request was cancelled, or the session ended, which resets all demand. */
    @Override
    public void handleFailure(RequestFailure failure) {}
  }

  /** Submits one withdrawal for each run of adjacent cancelled takes. */
  private void withdrawCancelledTakes() {
    int laterWaitingCount = requestedTakes.size() - cancelledCount - withdrawingCount;
    List<Take> run = new ArrayList<>(0);
    for (Iterator<Take> iterator = requestedTakes.iterator(); cancelledCount > 0; ) {
      Take take = iterator.next();
      if (take.state == Take.State.CANCELLED) {
        take.state = Take.State.WITHDRAWING;
        cancelledCount--;
        withdrawingCount++;
        run.add(take);
      } else if (take.state == Take.State.WAITING) {
        withdrawTakes(run, laterWaitingCount--);
      }
    }
    withdrawTakes(run, laterWaitingCount);
  }

  /** Empties {@code run}. The shard keeps the demand of the takes behind it, visible to puts. */
  private void withdrawTakes(List<Take> run, int laterWaitingCount) {
    if (run.isEmpty()) {
      return;
    }
    List<Take> takes = new ArrayList<>(run);
    run.clear();
    session.submitBound(
        new Operation.ReduceDemand(channel, takes.size(), laterWaitingCount),
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            takers.getQueue(channel).finishWithdrawal(takes, result);
          }

          /** The session ended, which resets all demand. */
          @Override
          public void handleFailure(RequestFailure failure) {}
        });
  }

  /** {@code result} follows the values of those {@code takes} that the shard had matched. */
  private void finishWithdrawal(List<Take> takes, Result result) {
    takes.removeIf(take -> take.state == Take.State.ENDED);
    if (result instanceof Result.DemandReduced reduced && reduced.count() == takes.size()) {
      for (Take take : takes) {
        requestedTakes.remove(take);
        endRequestedTake(take, TakeHandler::handleEmpty);
      }
      takers.markChanged(this);
    } else {
      // The channel was deleted or is a promise.
      startReset();
    }
  }

  /**
   * The shard does not resend a promised value after a reattach, so demand that one may have used
   * is renewed. Other channels keep theirs: an offer during the renewal would find no taker.
   */
  void renewPromiseDemand() {
    if (isPromise && !requestedTakes.isEmpty()) {
      startReset();
    }
  }

  private void startReset() {
    if (state == State.ACTIVE) {
      state = State.RESETTING;
      session.submitBound(
          new Operation.CancelDemand(channel),
          ResultHandler.onCompletion(
              () -> {
                state = State.ACTIVE;
                resetDemand();
                takers.channels.advanceQueue(channel);
              }));
    }
  }

  /** All takes precede the requests of the next session. */
  void handleSessionEnded() {
    requestedTakes.forEach(take -> take.firstSequence = 0);
    unrequestedTakes.forEach(take -> take.firstSequence = 0);
  }

  /** Follows the removal of all demand, once no value is under way. */
  void resetDemand() {
    endRequestedTakes(take -> take.state != Take.State.WAITING, TakeHandler::handleEmpty);
    while (!requestedTakes.isEmpty()) {
      Take take = requestedTakes.removeLast();
      take.demandRequest = null;
      unrequestedTakes.addFirst(take);
    }
  }

  private void awaitBudget() {
    long now = takers.scheduler.getTime();
    budgetDeadline = Math.min(budgetDeadline, now + BUDGET_TIMEOUT_NANOS);
    RequestFailure refusal = now < budgetDeadline ? null : memory.findRefusal();
    if (refusal != null) {
      budgetDeadline = ClientScheduler.NEVER;
      endUnrequestedTakes(handler -> handler.handleFailure(refusal));
    } else if (!isRetryScheduled) {
      isRetryScheduled = true;
      takers.scheduler.loop.schedule(
          BUDGET_RETRY_NANOS,
          () -> {
            isRetryScheduled = false;
            takers.markChanged(this);
          });
    }
  }
}
