package lockstep.shard.legacy;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Envelope;
import lockstep.shard.channel.ValueQueue;
import lockstep.shard.legacy.LegacyOperation.AwaitNotice;
import lockstep.shard.legacy.LegacyOperation.BatchPut;
import lockstep.shard.legacy.LegacyOperation.Offer;
import lockstep.shard.legacy.LegacyOperation.PutPart;
import lockstep.shard.legacy.LegacyOperation.Reserve;
import lockstep.shard.legacy.LegacySession.Subscription;
import org.jspecify.annotations.Nullable;

/** One channel, which matches its values to demand, and its parked requests to room. */
final class LegacyChannel {
  /** Marks a reservation that later writes wait for. */
  static final long EXCLUSIVE_FLAG = 1L << 61;

  /** Marks a reservation that only delays the end of the channel, as the next two do. */
  static final long CLOSING_FLAG = 1L << 62;

  static final long START_CLOSE_RESERVATION = Long.MAX_VALUE;
  static final long AWAIT_CLOSE_RESERVATION = Long.MAX_VALUE - 1;

  private static final int TURN_VALUE_COUNT = 32;
  private static final int MAX_NOTICE_COUNT = 8192;

  /** A value that is not acknowledged yet. */
  static final class HeldDelivery {
    final DeliveredValue delivery;
    long matchNumber;
    boolean isLocked;
    boolean isAttemptStarted;

    /** Null if the taker expired while the delivery was locked. */
    @Nullable Subscription holder;

    HeldDelivery(DeliveredValue delivery) {
      this.delivery = delivery;
    }

    boolean isHeldBy(LegacySession session) {
      return holder != null && holder.session.equals(session);
    }
  }

  final LegacyChannels table;
  final ValueQueue queue;
  final Map<Long, HeldDelivery> deliveries = new TreeMap<>();
  final Set<Subscription> subscriptions = new LinkedHashSet<>();
  final Set<Subscription> demandQueue = new LinkedHashSet<>();
  final Set<LegacyParkedRequest> parkedWrites = new LinkedHashSet<>();
  final Set<LegacyParkedRequest> parkedAwaits = new LinkedHashSet<>();
  final Set<LegacyParkedRequest> parkedCloses = new LinkedHashSet<>();
  boolean isClosed;
  long totalDemand;
  long totalNoticeCount;
  long matchCount;
  int parkedPutCount;
  int parkedContinuationCount;
  int parkedOfferCount;
  int idleHolderCount;
  int orphanCount;
  int transactionReservationCount;

  // The transactions in their turn, and the polls that wait for them in the leader's memory.
  int turnCount;
  int pollCount;

  private int sessionReservationCount;
  private int closingReservationCount;
  private int exclusiveReservationCount;

  LegacyChannel(LegacyChannels table, ValueQueue queue) {
    this.table = table;
    this.queue = queue;
  }

  void countReservation(long sequence, int delta) {
    sessionReservationCount += delta;
    if ((sequence & CLOSING_FLAG) != 0) {
      closingReservationCount += delta;
    } else if ((sequence & EXCLUSIVE_FLAG) != 0) {
      exclusiveReservationCount += delta;
    }
  }

  private long countUsedRoom() {
    return queue.countUsedRoom() + sessionReservationCount - closingReservationCount;
  }

  long countReservedAndUsedRoom() {
    return countUsedRoom() + transactionReservationCount;
  }

  private long countAwaitingTakes() {
    return parkedAwaits.size() + totalNoticeCount;
  }

  long countUnservedAwaits() {
    return queue.hasDueValue() ? 0 : countAwaitingTakes();
  }

  boolean hasTransactionRoom(boolean canOverflow, boolean hasTurn) {
    long capacity;
    if (table.version < 3) {
      capacity = Math.max(queue.buffer.size(), 1) * (canOverflow ? 2L : 1L) + totalDemand;
    } else if (exclusiveReservationCount > 0 || (!hasTurn && !parkedWrites.isEmpty())) {
      capacity = 0;
    } else if (queue.isUnbuffered()) {
      capacity = Math.max(totalDemand + pollCount, canOverflow ? 1 : 0);
    } else {
      capacity = queue.buffer.size() + totalDemand - (hasTurn ? 0 : turnCount);
    }
    return !queue.isBlocking() || countReservedAndUsedRoom() < capacity;
  }

  /** {@code countsAwaits} makes a parked wait count as demand on an unbuffered channel. */
  boolean hasRoom(boolean countsAwaits) {
    if (exclusiveReservationCount > 0 || !queue.isBlocking()) {
      return exclusiveReservationCount == 0;
    }
    boolean hasStarvingTake =
        countsAwaits && !queue.isUnbuffered() && countUsedRoom() < countUnservedAwaits();
    int keptRoom = parkedWrites.isEmpty() || hasStarvingTake ? 0 : turnCount;
    if (!queue.isUnbuffered()) {
      return countReservedAndUsedRoom() + keptRoom < queue.buffer.size() + totalDemand;
    }
    return table.version > 2
        ? countFreeTakes(countsAwaits) > keptRoom
        : countUsedRoom() + keptRoom < totalDemand + (countsAwaits ? countAwaitingTakes() : 0);
  }

  long countFreeTakes(boolean countsAwaits) {
    long awaitCount = countsAwaits ? Math.max(countUnservedAwaits() - parkedOfferCount, 0) : 0;
    return totalDemand + awaitCount - countReservedAndUsedRoom();
  }

  boolean hasValue() {
    return queue.hasValue() || parkedPutCount > 0;
  }

  private long countUnannouncedValues() {
    if (queue.isPromise() && hasValue()) {
      return Long.MAX_VALUE;
    }
    boolean offersTurns =
        queue.isUnbuffered() && !queue.hasDueValue() && countReservedAndUsedRoom() == 0;
    return (long) queue.countValues()
        + parkedPutCount
        + (offersTurns ? Math.max(turnCount - pollCount, 0) : 0)
        + (queue.hasDueValue() ? 1 : 0)
        - totalNoticeCount;
  }

  private boolean isDueValueNext() {
    return queue.hasDueValue()
        && (matchCount % 2 == 1 || queue.countValues() + parkedPutCount == 0);
  }

  /** Returns whether only a taker that gives a value back can add one. */
  boolean isExhausted() {
    return isClosed
        && queue.countValues() + queue.countWithheldValues() + orphanCount == 0
        && parkedWrites.size() + sessionReservationCount + transactionReservationCount == 0;
  }

  boolean refusesPut(LegacySession session, LegacyOperation put) {
    boolean isAccumulated = put instanceof BatchPut batch && batch.isAccumulated();
    return isClosed
        && !session.hasReservation(this, START_CLOSE_RESERVATION)
        && !(isAccumulated && session.hasReservation(this, AWAIT_CLOSE_RESERVATION));
  }

  void applyPut(LegacySession session, long sequence, LegacyOperation put, boolean wasParked) {
    if (put instanceof PutPart part) {
      table.stagedPuts.addPart(
          this, session, wasParked ? sequence | EXCLUSIVE_FLAG : sequence, part);
    } else {
      put.values().forEach(this::appendValue);
    }
  }

  void appendValue(byte[] value) {
    if (Envelope.parse(value).delayMillis() == 0) {
      enqueueValue(value);
    } else if (queue.canWithholdValue()) {
      table.delays.addUnstartedPut(queue, ++table.lastId, value);
    }
  }

  void enqueueValue(byte[] value) {
    queue.appendValue(++table.lastId, value, Envelope.parse(value).orderingKey(), countExtraRoom());
  }

  private long countExtraRoom() {
    return table.version > 2 ? countAwaitingTakes() : 0;
  }

  /** Makes every match that is possible. The count of these calls affects {@link #matchCount}. */
  void settle() {
    admitParkedWrites();
    while (totalDemand > 0 && queue.hasValue()) {
      Subscription subscription = demandQueue.iterator().next();
      if (matchCount % TURN_VALUE_COUNT == TURN_VALUE_COUNT - 1) {
        demandQueue.remove(subscription);
        demandQueue.add(subscription);
      }
      handOverValue(subscription.session);
      subscription.addDemand(-1);
      admitParkedWrites();
    }
    queue.dropExcessValues(countExtraRoom());
    while (!parkedAwaits.isEmpty() && countUnannouncedValues() > 0) {
      LegacyParkedRequest request = parkedAwaits.iterator().next();
      if (request.operation instanceof AwaitNotice await && !queue.isPromise()) {
        int maxCount = Math.min(Math.max(await.takeCount(), 1), MAX_NOTICE_COUNT);
        request
            .session
            .subscribe(this)
            .addNotices((int) Math.min(maxCount, countUnannouncedValues()));
      }
      request.leaveQueue();
    }
    while (parkedOfferCount > countAwaitingTakes()) {
      findParkedWrite(request -> request.operation instanceof Offer).leaveQueue();
    }
    if (isClosed) {
      settleClose();
    }
  }

  private void settleClose() {
    if (!parkedCloses.isEmpty()
        && transactionReservationCount == 0
        && subscriptions.stream()
            .noneMatch(any -> any.reservations.contains(AWAIT_CLOSE_RESERVATION))) {
      clearQueue(parkedCloses);
    }
    if (isExhausted() && idleHolderCount == 0) {
      matchCount += table.version > 2 && (totalDemand > 0 || !parkedAwaits.isEmpty()) ? 1 : 0;
      clearQueue(parkedAwaits);
    }
  }

  static void clearQueue(Set<LegacyParkedRequest> requests) {
    List.copyOf(requests).forEach(LegacyParkedRequest::leaveQueue);
  }

  private void admitParkedWrites() {
    while (!parkedWrites.isEmpty()
        && !(table.version > 2
            && totalDemand > 0
            && queue.hasDueValue()
            && (queue.countValues() > 0 || isDueValueNext()))) {
      LegacyParkedRequest request = parkedWrites.iterator().next();
      if (!request.isContinuation() && !hasRoom(request.operation instanceof Reserve)) {
        return;
      }
      request.admitWrite();
    }
  }

  List<LegacyParkedRequest> listParkedWrites(Predicate<LegacyParkedRequest> filter) {
    return parkedWrites.stream().filter(filter).toList();
  }

  private LegacyParkedRequest findParkedWrite(Predicate<LegacyParkedRequest> filter) {
    return parkedWrites.stream().filter(filter).findFirst().orElseThrow();
  }

  /** Returns false if every value is withheld. */
  boolean tryPollValue(LegacySession session) {
    while (queue.countValues() == 0 && !isDueValueNext()) {
      if (parkedPutCount == 0 || exclusiveReservationCount > 0) {
        return false;
      }
      findParkedWrite(LegacyParkedRequest::hasValue).admitWrite();
    }
    handOverValue(session);
    return true;
  }

  private void handOverValue(LegacySession session) {
    if (!queue.isPromise()) {
      HeldDelivery held =
          new HeldDelivery(queue.deliverValue(table.delays, isDueValueNext(), session.takerEpoch));
      deliveries.put(held.delivery.id().valueId(), held);
      matchCount++;
      held.matchNumber = table.version > 2 ? matchCount : 0;
      session.subscribe(this).addDelivery(held);
    }
  }

  @Nullable HeldDelivery findDelivery(long valueId, int attempt) {
    HeldDelivery held = deliveries.get(valueId);
    return held != null && held.delivery.id().attempt() == attempt ? held : null;
  }

  /** Ends {@code held}, and returns what the caller must give to the queue. */
  DeliveredValue removeDelivery(HeldDelivery held) {
    deliveries.remove(held.delivery.id().valueId());
    if (held.holder == null) {
      orphanCount--;
    } else {
      held.holder.removeDelivery(held);
    }
    return held.delivery;
  }

  void acknowledgeDelivery(HeldDelivery held) {
    DeliveredValue delivery = removeDelivery(held);
    queue.acknowledgeValue(delivery, delivery.id().valueId(), delivery.value().length);
  }

  void revokeDelivery(HeldDelivery held) {
    queue.returnValue(removeDelivery(held), held.isAttemptStarted || table.version < 3);
  }

  /** Returns the value of {@code held}, and leaves its delivery count unchanged. */
  void undoDelivery(HeldDelivery held) {
    DeliveredValue delivery = removeDelivery(held);
    queue.returnValue(
        new DeliveredValue(delivery.id(), 0, delivery.deliveryCount() - 1, delivery.value()),
        /* usesAttempt= */ true);
  }
}
