package lockstep.shard.legacy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import lockstep.protocol.DeliveryId;
import lockstep.shard.channel.DelaySchedule;
import lockstep.shard.channel.ValueQueue;
import lockstep.shard.legacy.LegacyChannel.HeldDelivery;
import lockstep.shard.legacy.LegacyOperation.Ack;
import lockstep.shard.legacy.LegacyOperation.AddDemand;
import lockstep.shard.legacy.LegacyOperation.AwaitClose;
import lockstep.shard.legacy.LegacyOperation.AwaitNotice;
import lockstep.shard.legacy.LegacyOperation.AwaitValue;
import lockstep.shard.legacy.LegacyOperation.BatchPut;
import lockstep.shard.legacy.LegacyOperation.CancelDemand;
import lockstep.shard.legacy.LegacyOperation.CancelReservation;
import lockstep.shard.legacy.LegacyOperation.CloseChannel;
import lockstep.shard.legacy.LegacyOperation.DelayedNack;
import lockstep.shard.legacy.LegacyOperation.FinishClose;
import lockstep.shard.legacy.LegacyOperation.FlushPuts;
import lockstep.shard.legacy.LegacyOperation.Nack;
import lockstep.shard.legacy.LegacyOperation.Offer;
import lockstep.shard.legacy.LegacyOperation.Poll;
import lockstep.shard.legacy.LegacyOperation.Postpone;
import lockstep.shard.legacy.LegacyOperation.Put;
import lockstep.shard.legacy.LegacyOperation.PutAccumulated;
import lockstep.shard.legacy.LegacyOperation.PutPart;
import lockstep.shard.legacy.LegacyOperation.PutReserved;
import lockstep.shard.legacy.LegacyOperation.ReduceDemand;
import lockstep.shard.legacy.LegacyOperation.ReduceNotices;
import lockstep.shard.legacy.LegacyOperation.ReleaseNotices;
import lockstep.shard.legacy.LegacyOperation.Reserve;
import lockstep.shard.legacy.LegacyOperation.SetChannelTtl;
import lockstep.shard.legacy.LegacyOperation.Settlement;
import lockstep.shard.legacy.LegacyOperation.StartAttempt;
import lockstep.shard.legacy.LegacyOperation.StartClose;
import lockstep.shard.legacy.LegacyOperation.UndoDeliveries;
import lockstep.shard.legacy.LegacyOperation.UndoEntry;
import lockstep.shard.legacy.LegacySession.Subscription;

/** Applies one operation of {@code session} to {@code channel}, which the caller then settles. */
record LegacyRequest(LegacyChannel channel, LegacySession session, long sequence) {
  private static final int MAX_PARKED_COUNT = 8192;
  private static final int MAX_PARKED_BYTES = 32 << 20;
  private static final int MAX_OUTSTANDING_COUNT = 1 << 20;

  void applyOperation(LegacyOperation operation) {
    if (operation instanceof Put put) {
      putValue(put);
    } else if (operation instanceof BatchPut put) {
      putValues(put);
    } else if (operation instanceof Offer offer) {
      offerValue(offer);
    } else if (operation instanceof Reserve reserve && !channel.isClosed) {
      reserveRoom(reserve);
    } else if (operation instanceof PutReserved put) {
      putReservedValue(put);
    } else if (operation instanceof CancelReservation cancel) {
      session.endReservation(channel, cancel.reservationSequence());
    } else if (operation instanceof Settlement settlement && !channel.queue.isPromise()) {
      endDelivery(settlement);
    } else if (operation instanceof UndoDeliveries undo) {
      tryUndoDeliveries(undo.entries());
    } else if (operation instanceof Poll) {
      pollValue();
    } else if (operation instanceof SetChannelTtl setTtl) {
      channel.table.shared.expiries.setTtl(setTtl.channel(), setTtl.ttl());
    } else if (operation instanceof AwaitNotice
        || operation instanceof AwaitValue
        || (operation instanceof AwaitClose && !channel.isClosed)) {
      parkOperation(operation);
    } else {
      applyDemandOrClose(operation);
    }
  }

  private void applyDemandOrClose(LegacyOperation operation) {
    if (operation instanceof AddDemand demand
        && demand.takerEpoch() == session.takerEpoch
        && demand.count() > 0
        && demand.count() <= MAX_OUTSTANDING_COUNT - session.outstandingCount) {
      session.subscribe(channel).addDemand(demand.count());
    } else if (operation instanceof CancelDemand) {
      withdrawTakes(Integer.MAX_VALUE, 0);
    } else if (operation instanceof ReduceDemand reduction) {
      withdrawTakes(reduction.count(), 0);
    } else if (operation instanceof ReleaseNotices) {
      withdrawTakes(0, Integer.MAX_VALUE);
    } else if (operation instanceof ReduceNotices reduction) {
      withdrawTakes(0, reduction.count());
    } else if (operation instanceof StartClose) {
      if (!channel.isClosed) {
        session.subscribe(channel).addReservation(LegacyChannel.START_CLOSE_RESERVATION);
      }
      closeChannel(new CloseChannel(operation.channel(), false));
    } else if (operation instanceof FinishClose) {
      session.endReservation(channel, LegacyChannel.START_CLOSE_RESERVATION);
    } else if (operation instanceof CloseChannel close) {
      session.endReservation(channel, LegacyChannel.START_CLOSE_RESERVATION);
      closeChannel(close);
    } else if (operation instanceof FlushPuts) {
      flushParkedPuts();
    }
  }

  private void withdrawTakes(int demand, int noticeCount) {
    Subscription subscription = session.subscriptions.get(channel);
    if (subscription != null) {
      subscription.addDemand(-Math.min(Math.max(demand, 0), subscription.demand));
      subscription.addNotices(-Math.max(noticeCount, 0));
    }
  }

  private void closeChannel(CloseChannel close) {
    if (!channel.isClosed) {
      for (LegacyParkedRequest request : List.copyOf(channel.parkedCloses)) {
        if (!request.session.equals(session)
            && !request.session.hasReservation(channel, LegacyChannel.AWAIT_CLOSE_RESERVATION)) {
          request.session.subscribe(channel).addReservation(LegacyChannel.AWAIT_CLOSE_RESERVATION);
        }
        request.leaveQueue();
      }
    }
    channel.isClosed = true;
    if (close.flushesPuts()) {
      flushParkedPuts();
    }
    new LegacyParkedRequest(channel, session, sequence, close).joinQueue();
  }

  /** Admits the parked puts up to the last one of the session, whether or not they fit. */
  private void flushParkedPuts() {
    List<LegacyParkedRequest> puts = channel.listParkedWrites(put -> put.operation.isPut());
    int count = puts.stream().map(put -> put.session).toList().lastIndexOf(session) + 1;
    puts.subList(0, count).forEach(LegacyParkedRequest::admitWrite);
  }

  private boolean canAdmitWrite(boolean countsAwaits) {
    return channel.parkedWrites.isEmpty() && channel.hasRoom(countsAwaits);
  }

  private boolean hasParkedWrite(Predicate<LegacyOperation> filter) {
    return channel.parkedWrites.stream()
        .anyMatch(parked -> parked.session.equals(session) && filter.test(parked.operation));
  }

  private void parkOperation(LegacyOperation operation) {
    if (session.parkedCount < MAX_PARKED_COUNT && session.parkedBytes <= MAX_PARKED_BYTES) {
      new LegacyParkedRequest(channel, session, sequence, operation).joinQueue();
    }
  }

  private void applyOrPark(LegacyOperation put, boolean mustWait) {
    if (mustWait) {
      parkOperation(put);
    } else {
      channel.applyPut(session, sequence, put, /* wasParked= */ false);
    }
  }

  private void putValue(Put put) {
    if (!channel.refusesPut(session, put)) {
      applyOrPark(put, !canAdmitWrite(false));
    }
  }

  private void putValues(BatchPut put) {
    boolean hasReservation = session.endReservation(channel, put.reservationSequence());
    boolean isRefused = channel.refusesPut(session, put);
    if (put instanceof PutAccumulated accumulated && accumulated.flushesOutputs()) {
      channel
          .listParkedWrites(parked -> parked.isAccumulated() && parked.session.equals(session))
          .forEach(LegacyParkedRequest::admitWrite);
    }
    if (put.channelId() != 0 && put.channelId() != channel.queue.id) {
      return;
    } else if (put instanceof PutPart part && part.index() > 0) {
      applyOrPark(
          put,
          hasParkedWrite(other -> other instanceof PutPart first && first.putId() == part.putId()));
    } else if (hasReservation) {
      applyOrPark(put, /* mustWait= */ false);
    } else if (!isRefused) {
      boolean mustWait =
          put.isContinuation() ? hasParkedWrite(LegacyOperation::isPut) : !canAdmitWrite(false);
      applyOrPark(put, mustWait && put.isPut());
    }
  }

  private void offerValue(Offer offer) {
    boolean canPark = channel.table.version > 2;
    if (channel.isClosed) {
      return;
    } else if (canAdmitWrite(/* countsAwaits= */ !canPark)) {
      channel.appendValue(offer.value());
    } else if (canPark
        && channel.queue.isUnbuffered()
        && channel.countUnservedAwaits()
            > channel.countReservedAndUsedRoom() + channel.parkedPutCount) {
      parkOperation(offer);
    }
  }

  private void reserveRoom(Reserve reserve) {
    if (canAdmitWrite(true)) {
      session.subscribe(channel).addReservation(sequence);
    } else if (reserve.canPark()) {
      parkOperation(reserve);
    }
  }

  private void putReservedValue(PutReserved put) {
    if (!session.endReservation(channel, put.reservationSequence())) {
      putValue(new Put(put.channel(), put.value()));
    } else if (channel.table.version < 3
        || !channel.queue.isUnbuffered()
        || channel.countFreeTakes(false) > 0) {
      channel.appendValue(put.value());
    } else if (channel.countFreeTakes(true) > 0) {
      parkOperation(new Offer(put.channel(), put.value()));
    }
  }

  private void pollValue() {
    withdrawTakes(0, 1);
    if (channel.hasValue()
        && (session.outstandingCount >= MAX_OUTSTANDING_COUNT || channel.tryPollValue(session))) {
      return;
    }
    Subscription subscription = session.subscriptions.get(channel);
    int ownIdleCount = subscription != null && subscription.isIdleHolder ? 1 : 0;
    if (channel.table.version > 2
        && channel.isExhausted()
        && channel.idleHolderCount == ownIdleCount) {
      channel.matchCount++;
    }
  }

  /** Returns false unless {@code entries} are the last deliveries, and have room. */
  private boolean tryUndoDeliveries(List<UndoEntry> entries) {
    long freeRoom =
        channel.queue.buffer.size() + channel.totalDemand - channel.countReservedAndUsedRoom();
    if (channel.queue.isBlocking() && entries.size() > freeRoom) {
      return false;
    }
    long matchNumber = channel.matchCount - entries.size();
    List<HeldDelivery> deliveries = new ArrayList<>();
    for (UndoEntry entry : entries) {
      HeldDelivery held = channel.findDelivery(entry.valueId(), entry.attempt());
      if (held == null
          || held.matchNumber != ++matchNumber
          || held.isLocked
          || !held.isHeldBy(session)) {
        return false;
      }
      deliveries.add(held);
    }
    deliveries.forEach(channel::undoDelivery);
    channel.matchCount -= entries.size();
    return true;
  }

  private void endDelivery(Settlement settlement) {
    DeliveryId id = settlement.delivery();
    HeldDelivery held = channel.findDelivery(id.valueId(), id.attempt());
    ValueQueue queue = channel.queue;
    DelaySchedule delays = channel.table.delays;
    if (held == null || !held.isHeldBy(session)) {
      return;
    } else if (settlement instanceof Ack) {
      channel.acknowledgeDelivery(held);
    } else if (settlement instanceof StartAttempt) {
      held.isAttemptStarted = true;
    } else if (settlement instanceof DelayedNack nack) {
      queue.delayValue(
          channel.removeDelivery(held), delays, nack.delayMillis(), true, nack.failure());
    } else if (settlement instanceof Postpone postpone) {
      queue.delayValue(channel.removeDelivery(held), delays, postpone.delayMillis(), false, null);
    } else if (settlement instanceof Nack nack) {
      if (!nack.isFailure() && channel.table.version < 3) {
        channel.undoDelivery(held);
      } else if (nack.isFailure()
          || !tryUndoDeliveries(List.of(new UndoEntry(id.valueId(), id.attempt())))) {
        queue.returnValue(channel.removeDelivery(held), nack.isFailure());
      }
    }
  }
}
