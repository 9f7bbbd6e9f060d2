package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ConsumerWindow;
import lockstep.client.core.PutReservation;
import lockstep.client.core.TakeHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.core.WindowHandler;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ValueState;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.WorkloadProfile.Channel;

/** One client's puts and takes. It acknowledges or gives back every value that it takes. */
final class ChannelActions {
  private static final int MAX_WAITING_TAKES = 12;

  private final ClientContext context;
  private final TakerExpiryCounter expiries;
  private final Scheduler scheduler;
  private final Map<Long, Cancellable> waitingTakes = new TreeMap<>();

  /** The deliveries of transactions with an unknown outcome, which may refuse a second ack. */
  private final Set<DeliveryId> possiblyAcknowledged = new HashSet<>();

  private final AltsActions alts;
  private long holdEndTime;
  private boolean isDraining = true;

  ChannelActions(ClientContext context, TakerExpiryCounter expiries) {
    this.expiries = expiries;
    this.context = context;
    this.scheduler = context.scheduler;
    this.alts = new AltsActions(context, this);
  }

  void createChannel(Channel channel) {
    submitWithoutEffects(
        channel,
        new Operation.CreateChannel(channel.name(), channel.buffer()),
        List.of(new Result.ChannelOpened(channel.buffer())),
        ClientCore.NO_TIMEOUT);
  }

  /** Asks for several notices at once, and then uses them or passes them on. */
  void awaitValue(Channel channel) {
    int takeCount = 1 + scheduler.getRandom().nextInt(3);
    for (int count = 0; count < takeCount; count++) {
      awaitNotice(channel);
    }
  }

  private void awaitNotice(Channel channel) {
    long id = context.history.takeId();
    int shard = channel.name().getShard(context.core.getShardCount());
    int expiryCount = expiries.getExpiryCount(shard);
    context.submitOperation(
        id,
        List.of(),
        new Operation.AwaitNotice(channel.name()),
        null,
        scheduler.drawLogUniform(MILLISECOND, SECOND),
        result -> {
          if (result instanceof Result.Notified) {
            endNotice(channel);
          } else if (!(result instanceof Result.Closed
                  || result instanceof Result.NotApplied
                  || (result instanceof Result.WouldBlock
                      && expiries.getExpiryCount(shard) > expiryCount))
              && !(result instanceof Result.Done && channel.isTemporary())
              && !isAbsent(channel, result)) {
            throw ClientContext.createUnexpectedResult(id, result);
          }
        });
  }

  private void endNotice(Channel channel) {
    if (context.isClosing || context.isFinishing || scheduler.getRandom().nextBoolean()) {
      releaseNotice(channel);
    } else {
      // A poll that the shard has not applied leaves its notice.
      startPoll(channel, () -> releaseNotice(channel));
    }
  }

  private void releaseNotice(Channel channel) {
    if (!context.isClosing) {
      submitWithoutEffects(
          channel,
          new Operation.ReduceNotices(channel.name(), 1),
          List.of(new Result.Done()),
          ClientCore.NO_TIMEOUT);
    }
  }

  private void submitWithoutEffects(
      Channel channel, Operation operation, List<Result> expectedResults, long timeout) {
    long id = context.history.takeId();
    context.submitOperation(
        id,
        List.of(),
        operation,
        null,
        timeout,
        result -> {
          if (!expectedResults.contains(result) && !isAbsent(channel, result)) {
            throw ClientContext.createUnexpectedResult(id, result);
          }
        });
  }

  void putValue(Channel channel, boolean isOffer) {
    long id = context.history.takeId();
    Effect.Put put =
        context.profile.drawPut(channel, HistoryRecorder.convertToValue(channel, id), !isOffer);
    byte[] value = ProgramRun.encodePut(put);
    context.submitOperation(
        id,
        List.of(put),
        isOffer
            ? new Operation.Offer(channel.name(), value)
            : new Operation.Put(channel.name(), value),
        null,
        context.drawTimeout(),
        result -> recordPutResult(id, channel, !isOffer, result));
  }

  void recordPutResult(long id, Channel channel, boolean canPark, Result result) {
    if (result instanceof Result.Closed) {
      context.recordCommit(id, List.of(), List.of(id));
    } else if ((!canPark && result instanceof Result.WouldBlock) || isAbsent(channel, result)) {
      context.recordNotApplied(id);
    } else {
      recordPlainResult(id, result);
    }
  }

  /** Puts as {@code alts!} does: reserves room, and then uses it or gives it back. */
  void reserveAndPut(Channel channel) {
    long id = context.history.takeId();
    boolean canPark = scheduler.drawBoolean(0.7);
    context.recordInvocation(
        id,
        List.of(new Effect.Put(channel.id(), HistoryRecorder.convertToValue(channel, id), false)),
        "a reservation on " + channel.name());

    ResultHandler handler =
        context.createHandler(
            id,
            ClientCore.NO_TIMEOUT,
            result ->
                recordPutResult(
                    id,
                    channel,
                    canPark,
                    isRefusedAsUnbuffered(channel, result) ? new Result.NotApplied() : result));
    context.core.reserve(
        channel.name(),
        canPark,
        ClientCore.NO_TIMEOUT,
        new PutReservation.Handler() {
          @Override
          public void handleGranted(PutReservation reservation) {

            context.loop.schedule(
                scheduler.drawLogUniform(MICROSECOND, 100 * MILLISECOND),
                () -> {
                  if (context.isClosing || scheduler.drawBoolean(0.3)) {
                    reservation.cancel();
                    handler.handleResult(new Result.NotApplied());
                  } else {
                    reservation.put(
                        ProgramRun.LONG_CODEC.encode(HistoryRecorder.convertToValue(channel, id)),
                        handler);
                  }
                });
          }

          @Override
          public void handleRefused(Result result) {
            handler.handleResult(result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            handler.handleFailure(failure);
          }
        });
  }

  void closeChannel(Channel channel) {
    long id = context.history.takeId();
    context.submitOperation(
        id,
        List.of(new Effect.Close(channel.id())),
        new Operation.CloseChannel(channel.name()),
        null,
        context.drawTimeout(),
        result ->
            recordPlainResult(id, isAbsent(channel, result) ? new Result.NotApplied() : result));
  }

  static boolean isRefusedAsUnbuffered(Channel channel, Result result) {
    return channel.canBeUnbuffered() && hasFailure(result, FailureKind.FUNCTION_REJECTED);
  }

  static boolean isAbsent(Channel channel, Result result) {
    return channel.isTemporary() && hasFailure(result, FailureKind.NOT_FOUND);
  }

  /** Deletes {@code channel} or creates it, if it is temporary. */
  void recreateChannel(Channel channel) {
    if (channel.isTemporary()) {
      submitUnchecked(
          scheduler.drawBoolean(0.3)
              ? new Operation.DeleteChannel(channel.name())
              : new Operation.CreateChannel(channel.name(), context.profile.drawBuffer(true)),
          context.drawTimeout());
    }
  }

  private void submitUnchecked(Operation operation, long timeout) {
    context.submitOperation(
        context.history.takeId(), List.of(), operation, null, timeout, result -> {});
  }

  private void recordPlainResult(long id, Result result) {
    if (result instanceof Result.Done) {
      context.recordCommit(id, List.of(), List.of());
    } else if (result instanceof Result.NotApplied) {
      context.recordNotApplied(id);
    } else {
      throw ClientContext.createUnexpectedResult(id, result);
    }
  }

  void takeValue(Channel channel) {
    if (waitingTakes.size() >= MAX_WAITING_TAKES) {
      return;
    } else if (scheduler.drawBoolean(0.1)) {
      new Window(channel).resize(1 + scheduler.getRandom().nextInt(4));
    } else {
      startTake(channel, delay -> {});
    }
  }

  /**
   * Takes from {@code channel}, or deletes a temporary one, again and again until {@link
   * #stopDraining}.
   */
  void drainChannel(Channel channel) {
    if (!isDraining) {
      return;
    }
    LongConsumer repeat = delay -> context.loop.schedule(delay, () -> drainChannel(channel));
    if (channel.isTemporary()) {
      submitUnchecked(new Operation.DeleteChannel(channel.name()), ClientCore.NO_TIMEOUT);
      repeat.accept(SECOND);
    } else if (channel.name().getShard(2) == 0) {
      // All clients choose alike, so that a lost notice leaves the channel undrained.
      alts.awaitTake(channel, repeat);
    } else {
      startTake(channel, repeat);
    }
  }

  void holdDeliveriesUntil(long time) {
    holdEndTime = time;
  }

  void stopDraining() {
    isDraining = false;
    alts.endWaitingCalls();
  }

  private void startTake(Channel channel, LongConsumer onEnd) {
    long id = context.history.takeId();
    Take take =
        new Take(
            channel,
            /* isPoll= */ false,
            ClientCore.NO_TIMEOUT,
            delay -> {
              if (waitingTakes.remove(id) == null) {
                throw new ViolationException("client", "take " + id + " completed twice");
              }
              onEnd.accept(delay);
            });
    Cancellable request = context.core.take(channel.name(), take);
    waitingTakes.put(
        id,
        () -> {
          take.isCancelled = true;
          request.cancel();
        });
  }

  void pollValue(Channel channel) {
    startPoll(channel, () -> {});
  }

  private void startPoll(Channel channel, Runnable onFailure) {
    long id = context.history.takeId();
    long timeout = context.drawTimeout();
    context.pendingOperations.put(id, "a poll of " + channel.name());
    Take poll =
        new Take(channel, /* isPoll= */ true, timeout, delay -> context.finishOperation(id));
    poll.onFailure = onFailure;
    context.core.poll(channel.name(), timeout, poll);
  }

  /** {@code onEnd} gets the delay after which it is worth taking again. */
  TakeHandler createPollHandler(Channel channel, long timeout, LongConsumer onEnd) {
    return new Take(channel, /* isPoll= */ true, timeout, onEnd);
  }

  void startAlts() {
    alts.startCall();
  }

  void cancelRandomTake() {
    if (!waitingTakes.isEmpty()) {
      scheduler.drawElement(List.copyOf(waitingTakes.values())).cancel();
    }
  }

  private void settleDelivery(DeliveryId delivery, long value) {
    int choice = scheduler.getRandom().nextInt(context.isFinishing ? 3 : 10);
    if (choice >= 5) {
      TransactionBuilder transaction = new TransactionBuilder(context);
      transaction.addRandomSteps();
      transaction.addAck(delivery, value);
      // The session on the coordinator can expire while the one that holds the delivery lives on.
      transaction.setUnknownOutcomeHandler(
          () -> {
            possiblyAcknowledged.add(delivery);
            holdDelivery(delivery, value);
          });
      transaction.submitTransaction(result -> handleSettlement(delivery, value, result));
      return;
    }
    long id = context.history.takeId();
    boolean isAck = choice < 4;
    long delayMillis = isAck || scheduler.drawBoolean(0.4) ? 0 : scheduler.drawLogUniform(1, 4000);
    Operation nack =
        delayMillis == 0
            ? new Operation.Nack(delivery, true)
            : new Operation.DelayedNack(delivery, delayMillis);
    context.submitOperation(
        id,
        List.of(
            isAck
                ? new Effect.Ack(value, delivery.attempt())
                : new Effect.Nack(value, delivery.attempt(), delayMillis * MILLISECOND)),
        isAck ? new Operation.Ack(delivery) : nack,
        null,
        context.drawTimeout(),
        result -> {
          recordPlainResult(id, isRevoked(value, result) ? new Result.NotApplied() : result);
          handleSettlement(delivery, value, result);
        });
  }

  /** Asks whether {@code delivery} is held, which by now it may not be. */
  private void checkDelivery(DeliveryId delivery, long value) {
    if (context.isFinishing || context.isClosing) {
      return;
    }
    long id = context.history.takeId();
    context.submitOperation(
        id,
        List.of(new Effect.CheckHeld(value, delivery.attempt())),
        new Operation.CheckDelivery(delivery),
        null,
        context.drawTimeout(),
        result ->
            recordPlainResult(id, isRevoked(value, result) ? new Result.NotApplied() : result));
  }

  private static boolean hasFailure(Result result, FailureKind kind) {
    return result instanceof Result.Failed failed && failed.kind() == kind;
  }

  /**
   * A negative {@code value} belongs to a temporary channel, whose deletion ends its deliveries.
   */
  private static boolean isRevoked(long value, Result result) {
    return hasFailure(result, FailureKind.DELIVERY_REVOKED)
        || (value < 0 && hasFailure(result, FailureKind.NOT_FOUND));
  }

  private void handleSettlement(DeliveryId delivery, long value, Result result) {
    if (value >= 0
        && result instanceof Result.Returned
        && !context.isFinishing
        && scheduler.drawBoolean(0.1)) {
      // It races with the decision of the transaction.
      context.profile.channels.stream()
          .filter(channel -> channel.name().equals(delivery.channel()))
          .forEach(channel -> new InspectionActions(context).peekValues(channel, ValueState.HELD));
    }
    if (value >= 0 && isRevoked(value, result) && !possiblyAcknowledged.contains(delivery)) {
      context.recordRevocation();
    } else if (!isRevoked(value, result)
        && (result instanceof Result.Failed || result instanceof Result.NotApplied)) {
      holdDelivery(delivery, value);
    }
  }

  /** Waits as if working on the value, at times for longer than any timeout, and settles it. */
  private void holdDelivery(DeliveryId delivery, long value) {
    long holdId = context.history.takeId();
    context.pendingOperations.put(holdId, delivery);
    long maxDuration =
        !context.isFinishing && scheduler.drawBoolean(0.05) ? 7 * SECOND : MILLISECOND;
    context.loop.schedule(
        Math.max(0, holdEndTime - scheduler.getTime())
            + scheduler.drawLogUniform(20 * MICROSECOND, maxDuration),
        () -> {
          context.finishOperation(holdId);
          if (!context.isClosing) {
            settleDelivery(delivery, value);
          }
        });
  }

  /** A consumer that changes its size a few times, and then closes. */
  private final class Window implements WindowHandler {
    private final long id = context.history.takeId();
    private final Take take;
    private final ConsumerWindow window;
    private boolean isClosed;

    Window(Channel channel) {
      take = new Take(channel, /* isPoll= */ false, ClientCore.NO_TIMEOUT, delay -> {});
      window = context.core.openWindow(channel.name(), this);
      waitingTakes.put(id, window::close);
    }

    void resize(int size) {
      window.setSize(size);
      context.loop.schedule(
          scheduler.drawLogUniform(MILLISECOND, 2 * SECOND),
          () -> {
            if (context.isFinishing || scheduler.drawBoolean(0.4)) {
              window.close();
            } else {
              resize(scheduler.getRandom().nextInt(5));
            }
          });
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      if (isClosed) {
        throw new ViolationException("client", "window " + id + " got a value after its close");
      }
      take.handleDelivery(delivery, epoch);
    }

    @Override
    public void handleDrained() {
      take.handleDrained();
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      take.handleFailure(failure);
    }

    @Override
    public void handleClosed() {
      isClosed = true;
      if (waitingTakes.remove(id) == null) {
        throw new ViolationException("client", "window " + id + " closed twice");
      } else if (context.isClosing) {
        take.recordFailure();
      }
    }
  }

  private final class Take implements TakeHandler {
    private final long requestTime = scheduler.takeTimestamp();
    private final Channel channel;
    private final boolean isPoll;
    private final long timeout;
    private final LongConsumer onEnd;
    private Runnable onFailure = () -> {};
    private boolean isCancelled;

    Take(Channel channel, boolean isPoll, long timeout, LongConsumer onEnd) {
      this.channel = channel;
      this.isPoll = isPoll;
      this.timeout = timeout;
      this.onEnd = onEnd;
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      onEnd.accept(0);
      long value = ProgramRun.LONG_CODEC.decode(Envelope.unwrapValue(delivery.value()));
      context.history.addEvent(
          new HistoryEvent.Delivered(
              context.clientId,
              requestTime,
              scheduler.takeTimestamp(),
              channel.id(),
              value,
              delivery.id().valueId(),
              delivery.id().attempt(),
              isPoll));
      holdDelivery(delivery.id(), value);
      if (!context.isFinishing && scheduler.drawBoolean(0.05)) {
        context.loop.schedule(
            scheduler.drawLogUniform(20 * MICROSECOND, 7 * SECOND),
            () -> checkDelivery(delivery.id(), value));
      }
    }

    @Override
    public void handleDrained() {
      onEnd.accept(200 * MILLISECOND);
      if (context.isClosing) {
        recordFailure();
      } else {
        context.history.addEvent(
            new HistoryEvent.EndOfChannel(channel.id(), scheduler.takeTimestamp()));
      }
    }

    @Override
    public void handleEmpty() {
      onEnd.accept(0);
      if (isPoll) {
        context.history.addEvent(
            new HistoryEvent.FoundEmpty(channel.id(), requestTime, scheduler.takeTimestamp()));
      } else if (!isCancelled) {
        throw new ViolationException("client", "a take ended as if it had been cancelled");
      }
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      onEnd.accept(0);
      onFailure.run();
      context.checkFailure(failure, timeout);
      if (context.isClosing || failure.kind() == RequestFailure.Kind.OUTCOME_UNKNOWN) {
        recordFailure();
      }
    }

    private void recordFailure() {
      context.history.addEvent(new HistoryEvent.TakeFailed(channel.id(), requestTime));
    }
  }
}
