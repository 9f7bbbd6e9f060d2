package lockstep.shard.legacy;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.evaluation.TransactionInput.PutAccess;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.DelaySchedule;
import lockstep.shard.channel.Reservation;
import lockstep.shard.channel.ValueQueue;
import lockstep.shard.legacy.LegacyChannel.HeldDelivery;
import lockstep.shard.legacy.LegacyCommand.UseChannel;
import lockstep.shard.legacy.LegacyOperation.CreateChannel;
import lockstep.shard.legacy.LegacyOperation.CreateExpiringChannel;
import lockstep.shard.legacy.LegacyOperation.DeleteChannel;
import lockstep.shard.legacy.LegacySession.Subscription;
import org.jspecify.annotations.Nullable;

/** The channels and sessions of a shard, and the part that channels play in transactions. */
final class LegacyChannels {
  enum Access {
    OPEN,
    CLOSED,
    NOT_FOUND,
    NOT_RESERVED,
    OPEN_FOR_REQUEUE
  }

  /** A transaction's right to put. Only an open one has a {@code channelId}, and uses room. */
  record LegacyReservation(ObjectName channel, long channelId, Access access) {
    boolean isOpen() {
      return access == Access.OPEN || access == Access.OPEN_FOR_REQUEUE;
    }

    Reservation convert() {
      return new Reservation(
          channel, channelId, isOpen() ? PutAccess.OPEN : PutAccess.NOT_RESERVED);
    }
  }

  /** Has the clock, the arrival times and the TTLs, and gets the channels at the conversion. */
  final ChannelTable shared;

  final DelaySchedule delays;
  final Map<ObjectName, LegacyChannel> channels = new LinkedHashMap<>();
  final Map<Long, LegacySession> sessions = new TreeMap<>();
  final LegacyStagedPuts stagedPuts = new LegacyStagedPuts(this);

  /** The format of the commands that are being applied. */
  int version = 1;

  /** The last id of a channel or a value. */
  long lastId;

  LegacyChannels(ChannelTable shared) {
    this.shared = shared;
    delays = shared.delays;
  }

  LegacySession getSession(long id) {
    return sessions.computeIfAbsent(id, LegacySession::new);
  }

  LegacyChannel getChannel(ObjectName name) {
    return requireNonNull(channels.get(name), "channel");
  }

  LegacyChannel addChannel(ObjectName name, long id, ChannelBuffer buffer) {
    LegacyChannel channel = new LegacyChannel(this, new ValueQueue(name, id, buffer));
    channels.put(name, channel);
    return channel;
  }

  void useChannel(UseChannel command) {
    LegacyOperation operation = command.operation();
    LegacyChannel channel = channels.get(operation.channel());
    if (channel != null && operation instanceof DeleteChannel) {
      deleteChannel(operation.channel());
    } else if (channel != null) {
      new LegacyRequest(channel, getSession(command.sessionId()), command.sequence())
          .applyOperation(operation);
      channel.settle();
    } else if (operation instanceof CreateChannel creation) {
      addChannel(creation.channel(), ++lastId, creation.buffer());
    } else if (operation instanceof CreateExpiringChannel creation) {
      addChannel(creation.channel(), ++lastId, creation.buffer());
      shared.expiries.setTtl(creation.channel(), creation.ttl());
    }
  }

  void deleteChannel(ObjectName name) {
    LegacyChannel channel = requireNonNull(channels.remove(name), "channel");
    List.of(channel.parkedWrites, channel.parkedAwaits, channel.parkedCloses)
        .forEach(LegacyChannel::clearQueue);
    for (Subscription subscription : channel.subscriptions) {
      subscription.session.subscriptions.remove(channel);
      subscription.session.outstandingCount -= subscription.demand + subscription.deliveries.size();
    }
    delays.removeQueue(channel.queue);
    stagedPuts.removeChannel(name);
    shared.expiries.removeTtl(name);
  }

  void closeSession(LegacySession session) {
    for (long sequence : List.copyOf(session.pendingRequests.keySet())) {
      session.cancelRequest(sequence, /* isSessionEnding= */ true);
    }
    stagedPuts.removeSession(session.id);
    session.expireTaker(version);
    sessions.remove(session.id);
  }

  void advanceClock(long clockMillis, int maxPutCount) {
    delays.setClockMillis(clockMillis);
    List<ValueQueue> dueQueues = delays.startDelays();
    if (version > 2) {
      dueQueues.forEach(due -> getChannel(due.name).settle());
    }
    int remainingCount = maxPutCount;
    ValueQueue queue;
    while (remainingCount > 0 && (queue = delays.pollDueQueue()) != null) {
      LegacyChannel channel = getChannel(queue.name);
      byte[] value;
      for (; remainingCount > 0 && (value = delays.pollDuePut(queue)) != null; remainingCount--) {
        channel.enqueueValue(value);
        if (version > 2 && !queue.isBlocking()) {
          channel.settle();
        }
      }
      delays.updateQueue(queue);
      channel.settle();
    }
  }

  @Nullable HeldDelivery findDelivery(DeliveryId id) {
    LegacyChannel channel = channels.get(id.channel());
    return channel == null ? null : channel.findDelivery(id.valueId(), id.attempt());
  }

  boolean isDeliveryValid(DeliveryId id) {
    HeldDelivery held = findDelivery(id);
    return id.isPromised() || (held != null && held.holder != null);
  }

  void setDeliveryLocked(DeliveryId id, boolean isLocked) {
    HeldDelivery held = findDelivery(id);
    if (held != null) {
      held.isLocked = isLocked;
      if (!isLocked && held.holder == null) {
        getChannel(id.channel()).revokeDelivery(held);
        getChannel(id.channel()).settle();
      }
    }
  }

  void acknowledgeDelivery(DeliveryId id) {
    HeldDelivery held = findDelivery(id);
    if (held != null) {
      getChannel(id.channel()).acknowledgeDelivery(held);
      getChannel(id.channel()).settle();
    }
  }

  /**
   * From format 2, a transaction that holds a value of the channel gets room even if it is full.
   */
  LegacyReservation reserveRoom(
      ObjectName name, boolean canOverflow, boolean hasTurn, List<DeliveryId> deliveries) {
    LegacyChannel channel = channels.get(name);
    boolean isRequeue =
        version > 1
            && deliveries.stream().anyMatch(id -> id.channel().equals(name) && isDeliveryValid(id));
    return channel != null
            && !channel.isClosed
            && (isRequeue || channel.hasTransactionRoom(canOverflow, hasTurn))
        ? forceReservation(name)
        : new LegacyReservation(name, 0, Access.NOT_RESERVED);
  }

  LegacyReservation forceReservation(ObjectName name) {
    LegacyChannel channel = getChannel(name);
    channel.transactionReservationCount++;
    return new LegacyReservation(name, channel.queue.id, Access.OPEN);
  }

  void endReservation(LegacyReservation reservation) {
    LegacyChannel channel = channels.get(reservation.channel());
    if (channel != null && channel.queue.id == reservation.channelId()) {
      channel.transactionReservationCount--;
      channel.settle();
    }
  }

  void putValue(ObjectName name, byte[] value, @Nullable LegacyReservation reservation) {
    LegacyChannel channel = channels.get(name);
    if (channel != null && (reservation == null || reservation.channelId() == channel.queue.id)) {
      channel.appendValue(value);
      channel.settle();
    }
  }

  /** Ends all sessions. No client can repeat a parked put, so it enters even a full buffer. */
  void closeSessions() {
    for (LegacyChannel channel : channels.values()) {
      // Otherwise a returned value would go to the next session, and count as delivered once more.
      List.copyOf(channel.demandQueue).forEach(taker -> taker.addDemand(-taker.demand));
      channel
          .listParkedWrites(put -> put.operation.isPut())
          .forEach(LegacyParkedRequest::admitWrite);
    }
    stagedPuts.flushAccumulatedParts();
    List.copyOf(sessions.values()).forEach(this::closeSession);
  }

  /** Requires {@link #closeSessions}, which leaves only the locked deliveries. */
  void convertChannels() {
    shared.advanceIds(lastId);
    for (LegacyChannel channel : channels.values()) {
      shared.importChannel(channel.queue, channel.isClosed, channel.transactionReservationCount);
      for (HeldDelivery held : channel.deliveries.values()) {
        shared.importLockedDelivery(held.delivery, held.isAttemptStarted);
      }
    }
  }
}
