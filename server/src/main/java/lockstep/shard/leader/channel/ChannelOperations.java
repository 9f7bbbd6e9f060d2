package lockstep.shard.leader.channel;

import java.util.Iterator;
import java.util.List;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.StoredFailure;
import lockstep.protocol.ValueListing;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelListener;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.RequestSizes;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.topic.TopicLeader;
import lockstep.shard.ordering.PutKey;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.ClaimTable;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operations of clients on channels, each once no transaction of another shard can change
 * its result, and sends the clients what their channels emit.
 */
public final class ChannelOperations implements ChannelListener {
  /** The client then cancels its reservation, and sends an ordinary put. */
  private static final Result RESERVED_PUT_REFUSAL =
      Result.Failed.createShortage(
          "the leader has no memory for a put that waits for an earlier reservation");

  private final Term term;
  private final ChannelTable channelTable;
  private final ClaimTable claimTable;
  private final SessionGateway gateway;
  private final GrantedKeys grantedKeys;
  private final DelayTimer delayTimer;
  private final ChannelChanges channelChanges;
  private final ProbeResponder probeResponder;
  private final TopicLeader topics;
  private final TopicBarrier topicBarrier;
  private final ValuePeeker peeker;
  private final ReservationWaits reservationWaits;

  public ChannelOperations(
      Term term,
      ChannelTable channelTable,
      ClaimTable claimTable,
      SessionGateway gateway,
      GrantedKeys grantedKeys,
      DelayTimer delayTimer,
      ChannelChanges channelChanges,
      ProbeResponder probeResponder,
      TopicLeader topics,
      TopicBarrier topicBarrier,
      ValuePeeker peeker) {
    this.peeker = peeker;
    reservationWaits = new ReservationWaits(term, channelTable);
    this.topics = topics;
    this.topicBarrier = topicBarrier;
    this.term = term;
    this.channelTable = channelTable;
    this.claimTable = claimTable;
    this.gateway = gateway;
    this.grantedKeys = grantedKeys;
    this.delayTimer = delayTimer;
    this.channelChanges = channelChanges;
    this.probeResponder = probeResponder;
  }

  /** Returns the size of the values of {@code operation} if it would wait for claims, or 0. */
  public int estimateDeferredBytes(LeaderSession session, Operation.ChannelOperation operation) {
    boolean wouldWait =
        operation.getPayloadBytes() > 0
            && (operation.channel().isTopicName()
                ? !topicBarrier.listAwaitedKeys(operation).isEmpty()
                : channelChanges.wouldDeferWrite(session.getId(), operation));
    return wouldWait ? operation.getPayloadBytes() : 0;
  }

  public void startOperation(
      LeaderSession session, long sequence, Operation.ChannelOperation operation) {
    if (operation instanceof Operation.OrderedPoll poll) {
      startOrderedPoll(session, sequence, poll);
      return;
    }
    List<PutKey> putKeys =
        operation.channel().isTopicName() ? topicBarrier.listAwaitedKeys(operation) : List.of();
    if (putKeys.isEmpty()) {
      startAfterPuts(session, sequence, operation);
    } else {
      topicBarrier.awaitKeys(
          session,
          sequence,
          operation,
          putKeys.iterator(),
          () -> startAfterPuts(session, sequence, operation));
    }
  }

  private void startOrderedPoll(
      LeaderSession session, long sequence, Operation.OrderedPoll orderedPoll) {
    Operation.Poll poll = new Operation.Poll(orderedPoll.channel(), orderedPoll.takesValue());
    Runnable resume =
        () -> {
          session.stopRequest(sequence);
          startOperation(session, sequence, poll);
        };
    RunningRequest waiter = reservationWaits.deferOperation(session.getId(), orderedPoll, resume);
    if (waiter == null) {
      startOperation(session, sequence, poll);
    } else {
      deferRequest(session, sequence, poll, waiter);
    }
  }

  private void deferRequest(
      LeaderSession session, long sequence, Operation operation, RunningRequest waiter) {
    gateway.deferRequest(session, sequence, waiter);
    session.countRunningRequest(
        sequence, RequestSizes.estimateBytes(operation), term.context.nanoTime());
  }

  private void startAfterPuts(
      LeaderSession session, long sequence, Operation.ChannelOperation operation) {
    if (dependsOnAcknowledgements(operation)) {
      awaitDeliveries(session, sequence, operation, listClaimedDeliveries(operation.channel()));
    } else {
      runOperation(session, sequence, operation);
    }
  }

  private boolean dependsOnAcknowledgements(Operation.ChannelOperation operation) {
    boolean isPoll = operation instanceof Operation.Poll;
    Channel channel =
        isPoll || operation.isChannelRead() ? channelTable.findChannel(operation.channel()) : null;
    return channel != null
        && channel.hasTaker()
        && (!isPoll || channel.canAcknowledgementChangePoll());
  }

  private Iterator<DeliveryId> listClaimedDeliveries(ObjectName channel) {
    return claimTable.findClaims(footprint -> !footprint.deliveries().isEmpty()).stream()
        .flatMap(claim -> claim.getFootprint().deliveries().stream())
        .filter(delivery -> delivery.channel().equals(channel))
        .toList()
        .iterator();
  }

  /**
   * Holds a poll or a read until the grants of {@code deliveries} end, because their transactions
   * may have acknowledged them and returned. A poll skips the stuck ones.
   */
  private void awaitDeliveries(
      LeaderSession session,
      long sequence,
      Operation.ChannelOperation operation,
      Iterator<DeliveryId> deliveries) {
    boolean isPoll = operation instanceof Operation.Poll;
    while (deliveries.hasNext()) {
      DeliveryId delivery = deliveries.next();
      if (grantedKeys.isGranted(delivery) && !(isPoll && grantedKeys.isStuck(delivery))) {
        Runnable resume =
            () -> {
              session.stopRequest(sequence);
              awaitDeliveries(session, sequence, operation, deliveries);
            };
        gateway.deferRequest(
            session,
            sequence,
            grantedKeys.addWaiter(delivery, resume, isPoll ? shard -> resume.run() : null));
        return;
      }
    }
    runOperation(session, sequence, operation);
  }

  /** Applies {@code operation}, unless it must wait for the grant of its delivery or for claims. */
  private void runOperation(
      LeaderSession session, long sequence, Operation.ChannelOperation operation) {
    Operation.Settlement settlement = operation.asSettlement();
    if (settlement != null && grantedKeys.isGranted(settlement.delivery())) {
      Runnable retry = createRetry(session, sequence, operation);
      gateway.deferRequest(session, sequence, grantedKeys.addWaiter(settlement.delivery(), retry));
      return;
    }
    RunningRequest waiter = null;
    if (TopicLeader.isTopicOperation(operation)) {
      waiter = deferTopicOperation(session, sequence, operation);
    } else if (channelChanges.canDefer(operation)) {
      waiter =
          channelChanges.deferOperation(
              session.getId(), operation, createRetry(session, sequence, operation));
    }
    if (waiter == null && ReservationWaits.isReservedPut(operation)) {
      waiter =
          reservationWaits.deferOperation(
              session.getId(),
              operation,
              () -> {
                session.stopRequest(sequence);
                applyOperation(session, sequence, operation);
              });
      if (waiter != null && !hasRoomToDefer(session, operation)) {
        // Waiting for memory could block the put that this one waits for. The result stops waiter.
        gateway.deferRequest(session, sequence, waiter);
        term.rejectRequest(session.getId(), sequence, RESERVED_PUT_REFUSAL);
        return;
      }
    }
    if (waiter == null) {
      applyOperation(session, sequence, operation);
    } else {
      deferRequest(session, sequence, operation, waiter);
    }
  }

  private boolean hasRoomToDefer(LeaderSession session, Operation operation) {
    return !term.memory.exceedsRequestQuota(session.getRunningHeapBytes())
        && term.memory.hasRoomForRequest(operation.getPayloadBytes());
  }

  /** A change waits for claims or for its coordinator, and a poll for values that are in a file. */
  private @Nullable RunningRequest deferTopicOperation(
      LeaderSession session, long sequence, Operation.ChannelOperation operation) {
    if (operation instanceof Operation.Poll) {
      return topics.deferPoll(operation.channel(), createRetry(session, sequence, operation));
    } else if (operation instanceof Operation.GetStatistics) {
      return topics.deferStatistics(operation.channel(), createRetry(session, sequence, operation));
    } else if (operation instanceof Operation.UseTopic use) {
      Runnable retry = createRetry(session, sequence, operation);
      return topics.requests.conflictsWithClaims(use)
          ? channelChanges.deferOperation(
              session.getId(), new Operation.DeleteChannel(use.channel()), retry)
          : topics.requests.deferRequest(session.getId(), sequence, use, retry);
    }
    return null;
  }

  private Runnable createRetry(
      LeaderSession session, long sequence, Operation.ChannelOperation operation) {
    return () -> {
      session.stopRequest(sequence);
      runOperation(session, sequence, operation);
    };
  }

  private void applyOperation(
      LeaderSession session, long sequence, Operation.ChannelOperation operation) {
    // One task can resume any number of deferred operations.
    term.closeFullEntry();
    long sessionId = session.getId();
    if (gateway.tryDenyDeferredRequest(session, sequence, operation.channel(), operation)) {
      return;
    } else if (operation instanceof Operation.PeekValues peek) {
      peekValues(session, sequence, peek);
      return;
    } else if (operation instanceof Operation.SetQueuedClauses && !channelTable.tracksClauses()) {
      term.rejectRequest(sessionId, sequence, new Result.NotApplied());
      return;
    } else if (operation instanceof Operation.GetAttemptNumber query) {
      term.rejectRequest(sessionId, sequence, readAttemptNumber(sessionId, query.delivery()));
      return;
    } else if (operation instanceof Operation.SetBuffer setting
        && tryRefuseBuffer(sessionId, sequence, setting)) {
      return;
    }
    Claim stuckClaim = channelChanges.findStuckClaim(operation);
    if (stuckClaim != null) {
      term.rejectRequest(
          sessionId, sequence, new Result.ShardUnreachable(stuckClaim.getCoordinator()));
      return;
    } else if (operation instanceof Operation.DelayedNack
        || operation instanceof Operation.Postpone) {
      delayTimer.advanceClock();
    } else if (operation instanceof Operation.GetStatistics) {
      delayTimer.advanceClock();
      delayTimer.recordArrivals();
    } else if (operation instanceof Operation.Poll) {
      probeResponder.recordPoll(operation.channel());
    }
    if (TopicLeader.isTopicOperation(operation)
        && topics.tryRunOperation(sessionId, sequence, operation)) {
      return;
    }
    term.appendCommand(
        new Command.UseChannel(
            sessionId,
            sequence,
            operation instanceof Operation.Postpone postpone
                ? delayTimer.outageDelays.extendDelay(postpone)
                : removeGrowth(operation)));
  }

  private Result readAttemptNumber(long sessionId, DeliveryId delivery) {
    Channel channel = channelTable.findChannel(delivery.channel());
    int attemptNumber = channel == null ? 0 : channel.findAttemptNumber(sessionId, delivery);
    return attemptNumber > 0
        ? new Result.AttemptStarted(attemptNumber)
        : new Result.Failed(
            FailureKind.DELIVERY_REVOKED,
            "the session does not hold value %d of channel %s"
                .formatted(delivery.valueId(), delivery.channel()));
  }

  /** The leader decides this, because the rule for applying a logged request cannot change. */
  private boolean tryRefuseBuffer(long sessionId, long sequence, Operation.SetBuffer setting) {
    Channel channel = channelTable.findChannel(setting.channel());
    if (channel == null || !channel.wouldDropDelayedPuts(setting.size())) {
      return false;
    }
    String message =
        "channel %s has more than %d values and delayed puts, so that size could drop some when they are due; take them first"
            .formatted(setting.channel(), setting.size());
    term.rejectRequest(
        sessionId, sequence, new Result.Failed(FailureKind.FUNCTION_REJECTED, message));
    return true;
  }

  /** Only the leader knows the present time and the hosts, so it logs the result. */
  private void peekValues(LeaderSession session, long sequence, Operation.PeekValues peek) {
    RunningRequest read =
        peeker.peekValues(
            peek,
            result -> {
              // A listing that has waited for a file can include later values.
              if (!gateway.tryDenyDeferredRequest(session, sequence, peek.channel(), peek)) {
                term.rejectRequest(session.getId(), sequence, result);
              }
            });
    if (read != null) {
      gateway.deferRequest(session, sequence, read);
      session.countRunningRequest(sequence, ValueListing.MAX_BYTES, term.context.nanoTime());
    }
  }

  /**
   * Returns {@code operation} without the exception that it would add to a value under resource
   * pressure or near a quota. Refusing it would leave the value held.
   */
  private Operation.ChannelOperation removeGrowth(Operation.ChannelOperation operation) {
    if (operation instanceof Operation.DelayedNack nack
        && nack.failure() != null
        && (term.findPressure() != null || term.quotas.isNearlyFull(nack.channel()))) {
      return new Operation.DelayedNack(
          nack.delivery(), nack.delayMillis(), StoredFailure.abbreviateFailure(nack.failure()));
    }
    return operation;
  }

  @Override
  public void onDelivered(
      long sessionId, long deliveryNumber, int windowId, DeliveredValue delivery) {
    gateway.sendMessage(
        sessionId,
        new ServerMessage.Delivered(term.shard, sessionId, deliveryNumber, windowId, delivery));
  }

  @Override
  public void onDrained(long sessionId, ObjectName channel, long nextSequence) {
    gateway.sendMessage(
        sessionId, new ServerMessage.ChannelDrained(term.shard, sessionId, channel, nextSequence));
  }

  @Override
  public void onTakerExpired(long sessionId, long takerEpoch) {
    gateway.sendMessage(
        sessionId, new ServerMessage.TakerExpired(term.shard, sessionId, takerEpoch));
  }

  @Override
  public void onClockNeeded() {
    delayTimer.scheduleReading();
  }

  @Override
  public void onSettled(Channel channel) {
    probeResponder.answerWaitingProbes(channel);
    reservationWaits.handleSettled(channel);
    topics.handleSettled(channel);
  }
}
