package lockstep.shard.channel;

import static java.util.Objects.requireNonNullElse;

import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.session.Session;
import org.jspecify.annotations.Nullable;

/** Applies the channel operations of sessions. */
public final class ChannelRequests {
  private static final Result DONE = ChannelMatcher.DONE;
  private static final Result CLOSED = ChannelMatcher.CLOSED;
  private static final Result WOULD_BLOCK = ChannelMatcher.WOULD_BLOCK;

  private final ChannelTable table;

  public ChannelRequests(ChannelTable table) {
    this.table = table;
  }

  /** Completes or parks request {@code sequence}. An acknowledged delivery must not be locked. */
  public void applyRequest(Session session, long sequence, Operation.ChannelOperation operation) {
    Channel channel = table.channels.get(operation.channel());
    if (channel == null) {
      table.sessions.completeRequest(session, sequence, applyToAbsentChannel(session, operation));
    } else if (operation instanceof Operation.DeleteChannel) {
      deleteChannel(channel);
      table.sessions.completeRequest(session, sequence, DONE);
    } else {
      Result result = applyToChannel(channel, session, sequence, operation);
      if (result != null) {
        table.sessions.completeRequest(session, sequence, result);
      }
      table.matcher.settleChannel(channel);
    }
  }

  private Result applyToAbsentChannel(Session session, Operation.ChannelOperation operation) {
    if (operation instanceof Operation.CreateChannel creation) {
      ChannelBuffer buffer = requireNonNullElse(creation.buffer(), ChannelBuffer.UNBUFFERED);
      table.addChannel(new ValueQueue(creation.channel(), ++table.lastId, buffer));
      table.expiries.setTtl(creation.channel(), creation.ttl());
      return new Result.ChannelOpened(buffer);
    } else if (operation instanceof Operation.CancelDemand) {
      return cancelDemand(session, operation.channel());
    }
    return createNotFound(operation.channel());
  }

  /** Returns the result, or null if the request has parked. */
  private @Nullable Result applyToChannel(
      Channel channel, Session session, long sequence, Operation.ChannelOperation operation) {
    Operation.Settlement settlement = operation.asSettlement();
    if (operation instanceof Operation.Put put) {
      return putValue(channel, session, sequence, put);
    } else if (operation instanceof Operation.PutAll put) {
      return putValues(channel, session, sequence, put);
    } else if (settlement != null) {
      return endDelivery(channel, session, settlement);
    } else if (operation instanceof Operation.AddDemand demand) {
      return addDemand(channel, session, demand);
    } else if (operation instanceof Operation.SetWindow window) {
      return setWindow(channel, session, window);
    } else if (operation instanceof Operation.CancelDemand) {
      return cancelDemand(session, channel.name);
    } else if (operation instanceof Operation.ReduceDemand reduction) {
      return reduceDemand(channel, session, reduction);

    } else if (operation instanceof Operation.Poll poll) {
      endNotices(channel, session, 1);
      return !poll.takesValue() && channel.hasValue() ? DONE : pollValue(channel, session);

    } else if (operation instanceof Operation.ReduceNotices reduction) {
      endNotices(channel, session, Math.max(reduction.count(), 0));
      return DONE;

    } else if (operation instanceof Operation.SetQueuedClauses clauses) {
      table
          .getTaker(session.getId())
          .subscribe(channel)
          .setQueuedClauseCount(Math.min(clauses.count(), Limits.MAX_HELD_DELIVERIES));
      return DONE;
    } else if (operation instanceof Operation.AwaitNotice) {
      return parkRequest(channel, session, sequence, operation);
    } else if (operation instanceof Operation.Offer offer) {
      return applyOffer(channel, session, sequence, offer);
    } else if (operation instanceof Operation.Reserve reserve) {
      return reserveRoom(channel, session, sequence, reserve);
    } else if (operation instanceof Operation.PutReserved put) {
      return putReservedValue(channel, session, sequence, put);
    } else if (operation instanceof Operation.CancelReservation cancel) {
      channel.endReservation(session.getId(), cancel.reservationSequence());
      return channel.isClosed ? CLOSED : DONE;
    } else if (operation instanceof Operation.StartClose) {
      if (!channel.isClosed) {
        table
            .getTaker(session.getId())
            .subscribe(channel)
            .addReservation(Subscription.CLOSING_RESERVATION);
      }
      return closeChannel(channel, session, sequence);
    } else if (operation instanceof Operation.FinishClose) {
      channel.endReservation(session.getId(), Subscription.CLOSING_RESERVATION);
      return DONE;

    } else if (operation instanceof Operation.CloseChannel) {
      // A StartClose may have overtaken this close, which follows all earlier puts.
      channel.endReservation(session.getId(), Subscription.CLOSING_RESERVATION);
      return closeChannel(channel, session, sequence);
    } else if (operation instanceof Operation.SetChannelTtl setTtl) {
      table.expiries.setTtl(channel.name, setTtl.ttl());
      return DONE;
    } else if (operation instanceof Operation.SetBuffer setting) {
      return setBuffer(channel, setting.size());
    } else if (operation instanceof Operation.CreateChannel creation) {
      return openChannel(channel, creation.buffer());

    } else if (operation instanceof Operation.GetStatistics) {
      return new Result.Statistics(table.createStatistics(channel));
    }
    throw new IllegalStateException("unknown operation " + operation.getClass().getSimpleName());
  }

  private static Result openChannel(Channel channel, @Nullable ChannelBuffer buffer) {
    if (buffer == null || !buffer.conflictsWith(channel.queue.buffer)) {
      return new Result.ChannelOpened(channel.queue.buffer);
    }
    return new Result.Failed(
        FailureKind.FUNCTION_REJECTED,
        ("channel %s already exists with %s, so it cannot be opened with %s; omit the buffer to use the"
                + " channel as it is, or drain and delete it, and create it again. lsa/set-buffer! changes a size")
            .formatted(channel.name, channel.queue.buffer.describe(), buffer.describe()));
  }

  private static Result setBuffer(Channel channel, int size) {
    ValueQueue queue = channel.queue;
    if (queue.isPromise()) {
      return new Result.Failed(
          FailureKind.FUNCTION_REJECTED,
          "channel " + channel.name + " is a promise channel, whose buffer cannot change");
    } else if (!queue.isBlocking() && size < queue.buffer.size() && size < queue.values.size()) {
      return new Result.Failed(
          FailureKind.FUNCTION_REJECTED,
          "channel %s has %s with %d values, so the size %d would drop some; take them first"
              .formatted(channel.name, queue.buffer.describe(), queue.values.size(), size));
    }
    queue.buffer =
        new ChannelBuffer(
            queue.isBlocking() ? ChannelBuffer.Kind.FIXED : queue.buffer.kind(), size);
    return DONE;
  }

  private @Nullable Result closeChannel(Channel channel, Session session, long sequence) {
    channel.isClosed = true;
    ParkedRequest.parkRequest(
        table, channel, session, sequence, new Operation.CloseChannel(channel.name));
    return null;
  }

  private @Nullable Result putValue(
      Channel channel, Session session, long sequence, Operation.Put put) {
    if (channel.refusesPut(session.getId())) {
      return CLOSED;
    } else if (!canAdmitWrite(channel)) {
      return parkRequest(channel, session, sequence, put);
    }
    table.appendValue(channel, put.value());
    return DONE;
  }

  private @Nullable Result putValues(
      Channel channel, Session session, long sequence, Operation.PutAll put) {
    if (!channel.endReservation(session.getId(), put.reservationSequence())) {
      if (channel.refusesPut(session.getId())) {
        return CLOSED;
      } else if (put.isPut() && !canAdmitWrite(channel)) {
        return parkRequest(channel, session, sequence, put);
      }
    }
    put.values().forEach(value -> table.appendValue(channel, value));
    return DONE;
  }

  private static boolean canAdmitWrite(Channel channel) {
    return channel.reservationOrder.isEmpty() && canReserveRoom(channel);
  }

  private static boolean canReserveRoom(Channel channel) {
    return channel.parkedWrites.isEmpty() && channel.hasRoom(/* isReservation= */ false);
  }

  /**
   * A take of {@code alts!} can still lose, so an offer that only it could receive awaits its poll.
   */
  private @Nullable Result applyOffer(
      Channel channel, Session session, long sequence, Operation.Offer offer) {
    if (channel.isClosed) {
      return CLOSED;
    } else if (canAdmitWrite(channel)) {
      table.appendValue(channel, offer.value());
      return DONE;
    }
    return (channel.queue.isUnbuffered() && channel.countFreeAwaits() > 0)
            || channel.hasRoomBehindReservations()
        ? parkRequest(channel, session, sequence, offer)
        : WOULD_BLOCK;
  }

  private @Nullable Result reserveRoom(
      Channel channel, Session session, long sequence, Operation.Reserve reserve) {
    if (channel.queue.isUnbuffered()) {
      return new Result.Failed(
          FailureKind.FUNCTION_REJECTED,
          ChannelBuffer.describeUnbufferedRefusal(channel.name, "a put in alts!"));
    } else if (channel.isClosed) {
      return CLOSED;
    } else if (!canReserveRoom(channel)) {
      return reserve.canPark() || channel.hasRoomBehindReservations()
          ? parkRequest(channel, session, sequence, reserve)
          : WOULD_BLOCK;
    }
    table.getTaker(session.getId()).subscribe(channel).addReservation(sequence);
    if (!channel.reservationOrder.isEmpty()) {
      channel.reservationOrder.addReservation(
          session.getId(), sequence, ++channel.lastParkedNumber);
    }
    return DONE;
  }

  private @Nullable Result putReservedValue(
      Channel channel, Session session, long sequence, Operation.PutReserved put) {

    if (!channel.endReservation(session.getId(), put.reservationSequence())) {
      return putValue(channel, session, sequence, new Operation.Put(put.channel(), put.value()));
    }
    table.appendValue(channel, put.value());
    return DONE;
  }

  private @Nullable Result parkRequest(
      Channel channel, Session session, long sequence, Operation.ChannelOperation operation) {
    if (session.getParkedCount() >= Limits.MAX_PARKED_REQUESTS
        || session.getParkedBytes() > 2L * Limits.MAX_UNANSWERED_REQUEST_BYTES) {
      return new Result.Failed(
          FailureKind.LIMIT_EXCEEDED,
          "cannot wait on channel "
              + channel.name
              + ": the session already has "
              + session.getParkedCount()
              + " parked requests of "
              + session.getParkedBytes()
              + " bytes; wait for their results");
    }
    ParkedRequest.parkRequest(table, channel, session, sequence, operation);
    return null;
  }

  private Result addDemand(Channel channel, Session session, Operation.AddDemand demand) {
    Taker taker = table.getTaker(session.getId());
    if (demand.takerEpoch() != taker.epoch || demand.count() == 0) {
      return DONE;
    }
    if (demand.count() < 0
        || demand.count() > Limits.MAX_HELD_DELIVERIES - taker.outstandingCount) {
      return createHeldLimitFailure(channel);
    }

    taker.subscribe(channel).takes.addCount(demand.count());
    if (channel.wasDrained) {
      table.reportDrained(session.getId(), channel);
    }
    return channel.queue.isPromise() ? new Result.ChannelOpened(channel.queue.buffer) : DONE;
  }

  private Result setWindow(Channel channel, Session session, Operation.SetWindow setting) {
    Taker taker = table.getTaker(session.getId());
    if (setting.takerEpoch() != taker.epoch) {
      return DONE;
    }
    Demand window = taker.subscribe(channel).getWindow(setting.windowId());
    boolean isAllowed =
        window.computeGrowth(setting.size()) <= Limits.MAX_HELD_DELIVERIES - taker.outstandingCount;
    window.setWindowSize(isAllowed ? setting.size() : window.getWindowSize());
    // The client ignores a notice that precedes this request.
    channel.wasDrained &= window.getCount() == 0;
    if (!isAllowed) {
      return createHeldLimitFailure(channel);
    }
    return channel.queue.isPromise() ? new Result.ChannelOpened(channel.queue.buffer) : DONE;
  }

  private static Result reduceDemand(
      Channel channel, Session session, Operation.ReduceDemand reduction) {
    Subscription subscription = channel.subscriptions.get(session.getId());
    if (subscription == null) {
      return new Result.DemandReduced(0);
    }
    int maxCount = subscription.takes.getCount() - Math.max(reduction.retainedCount(), 0);
    int count = Math.max(Math.min(reduction.count(), maxCount), 0);
    subscription.takes.addCount(-count);
    return new Result.DemandReduced(count);
  }

  private Result cancelDemand(Session session, ObjectName name) {
    Taker taker = table.takers.get(session.getId());
    if (taker != null) {
      taker.deletedChannels.remove(name);
      Subscription subscription = taker.subscriptions.get(name);
      if (subscription != null) {
        subscription.takes.addCount(-subscription.takes.getCount());
      }
    }
    return DONE;
  }

  private static void endNotices(Channel channel, Session session, int maxCount) {
    Subscription subscription = channel.subscriptions.get(session.getId());
    if (subscription != null) {
      subscription.addNotices(-maxCount);
    }
  }

  private Result pollValue(Channel channel, Session session) {
    if (channel.hasValue()) {
      Taker taker = table.getTaker(session.getId());
      if (taker.outstandingCount >= Limits.MAX_HELD_DELIVERIES) {
        return createHeldLimitFailure(channel);
      }
      DeliveredValue delivery = table.matcher.pollValue(channel, taker);
      if (delivery != null) {
        return new Result.Taken(delivery);
      }
    }

    Subscription subscription = channel.subscriptions.get(session.getId());
    int ownIdleCount = subscription != null && subscription.isIdleHolder() ? 1 : 0;
    return channel.isExhausted() && channel.idleHolderCount == ownIdleCount ? CLOSED : WOULD_BLOCK;
  }

  private Result endDelivery(Channel channel, Session session, Operation.Settlement settlement) {
    DeliveryId id = settlement.delivery();
    if (channel.queue.isPromise()) {
      return DONE;
    }
    HeldDelivery held = channel.findDelivery(id);
    if (held == null || !held.isHeldBy(session.getId())) {
      return new Result.Failed(
          FailureKind.DELIVERY_REVOKED,
          "value "
              + id.valueId()
              + " of channel "
              + channel.name
              + " was already acknowledged, or went back to the channel; do not process it further");
    } else if (held.isLocked) {
      throw new IllegalStateException("delivery " + id + " is locked by a transaction");
    }
    if (settlement instanceof Operation.Nack nack) {
      channel.returnDelivery(held, nack.isFailure());
    } else if (settlement instanceof Operation.ReturnUnseen) {
      channel.removeDelivery(held);
      channel.queue.returnUnseenValue(held.delivery);
    } else if (settlement instanceof Operation.StartAttempt) {
      held.isAttemptStarted = true;
      return new Result.AttemptStarted(channel.getAttemptNumber(held));
    } else if (settlement instanceof Operation.DelayedNack nack) {
      channel.removeDelivery(held);
      channel.queue.delayValue(
          held.delivery, table.delays, nack.delayMillis(), /* isFailure= */ true, nack.failure());
    } else if (settlement instanceof Operation.Postpone postpone
        && postpone.delayMillis() == Operation.Postpone.UNTIL_RECOVERY) {
      channel.removeDelivery(held);
      channel.queue.suspendValue(held.delivery, table.delays);
    } else if (settlement instanceof Operation.Postpone postpone) {
      channel.removeDelivery(held);
      channel.queue.delayValue(
          held.delivery, table.delays, postpone.delayMillis(), /* isFailure= */ false, null);
    } else if (settlement instanceof Operation.Ack) {
      channel.acknowledgeDelivery(held);
    }
    return DONE;
  }

  /** Removes {@code channel}, and ends the requests and the demand that wait on it. */
  public void deleteChannel(Channel channel) {
    channel.isClosed = true;
    ChannelMatcher.completeAll(channel.parkedWrites, createNotFound(channel.name));
    ChannelMatcher.completeAll(channel.parkedAwaits, DONE);
    ChannelMatcher.completeAll(channel.parkedCloses, DONE);
    for (Subscription subscription : channel.subscriptions.values()) {
      Taker taker = subscription.taker;
      taker.subscriptions.remove(channel.name);
      taker.outstandingCount -= subscription.getDemand() + subscription.getDeliveryCount();
      if (subscription.getDemand() > 0
          || subscription.listDeliveries().stream().anyMatch(held -> held.number > 0)) {
        taker.deletedChannels.put(channel.name, table.getNextSequence(taker.sessionId));
        table.reportDrained(taker.sessionId, channel);
      }
    }
    table.delays.removeQueue(channel.queue);
    table.expiries.removeTtl(channel.name);
    table.channels.remove(channel.name);
    table.listener.onSettled(channel);
  }

  private static Result createNotFound(ObjectName channel) {
    return new Result.Failed(
        FailureKind.NOT_FOUND, "channel " + channel + " does not exist; create it first");
  }

  private static Result createHeldLimitFailure(Channel channel) {
    return new Result.Failed(
        FailureKind.LIMIT_EXCEEDED,
        "cannot take from channel "
            + channel.name
            + ": a session may hold or demand at most "
            + Limits.MAX_HELD_DELIVERIES
            + " values; acknowledge the values that it has taken");
  }
}
