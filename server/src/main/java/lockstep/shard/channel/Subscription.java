package lockstep.shard.channel;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.Operation;

/** What one session has outstanding on one channel. It exists only while that is something. */
final class Subscription {
  /** Marks a reservation that later writes wait for. */
  static final long EXCLUSIVE_FLAG = 1L << 61;

  /**
   * Marks a reservation that only delays the end of the channel, and uses no room. It is set in
   * {@link ChannelRequests#CLOSING_RESERVATION} and {@link
   * Operation.AwaitClose#RESERVATION_SEQUENCE}.
   */
  static final long CLOSING_FLAG = 1L << 62;

  final Taker taker;
  final Channel channel;

  /** In no order. */
  final List<HeldDelivery> deliveries = new ArrayList<>();

  /** The sequence numbers of the requests that reserved room, with their flags. */
  final LongLinkedOpenHashSet reservations = new LongLinkedOpenHashSet(0);

  private int demand;
  private int awaitCount;

  /** The polls that the session was asked to make, and has not made. */
  private int noticeCount;

  private boolean isIdleHolder;

  Subscription(Taker taker, Channel channel) {
    this.taker = taker;
    this.channel = channel;
  }

  int getDemand() {
    return demand;
  }

  /** Returns whether the session holds a value without waiting on a take. */
  boolean isIdleHolder() {
    return isIdleHolder;
  }

  /** Returns whether the session waits on a take or holds a value. */
  boolean isTaking() {
    return demand > 0 || awaitCount > 0 || noticeCount > 0 || !deliveries.isEmpty();
  }

  boolean hasExpirableState() {
    return demand > 0 || noticeCount > 0 || !deliveries.isEmpty() || !reservations.isEmpty();
  }

  void addDemand(int delta) {
    if (demand == 0 && delta > 0) {
      channel.demandQueue.put(taker.sessionId, this);
    }
    demand += delta;
    channel.totalDemand += delta;
    taker.outstandingCount += delta;
    if (demand == 0) {
      channel.demandQueue.remove(taker.sessionId);
    }
    updateRegistration();
  }

  void addAwaitCount(int delta) {
    awaitCount += delta;
    updateRegistration();
  }

  int getNoticeCount() {
    return noticeCount;
  }

  /** Adds {@code delta}, but does not go below 0. */
  void addNotices(int delta) {
    int change = Math.max(delta, -noticeCount);
    noticeCount += change;
    channel.totalNoticeCount += change;
    updateRegistration();
  }

  void addDelivery(HeldDelivery held) {
    held.holder = this;
    held.holderIndex = deliveries.size();
    deliveries.add(held);
    taker.outstandingCount++;
    updateRegistration();
  }

  void removeDelivery(HeldDelivery held) {
    held.holder = null;
    HeldDelivery last = deliveries.remove(deliveries.size() - 1);
    if (held.holderIndex < deliveries.size()) {
      last.holderIndex = held.holderIndex;
      deliveries.set(held.holderIndex, last);
    }
    taker.outstandingCount--;
    updateRegistration();
  }

  void addReservation(long sequence) {
    reservations.add(sequence);
    channel.sessionReservationCount++;
    channel.closingReservationCount += isClosingReservation(sequence) ? 1 : 0;
    channel.exclusiveReservationCount += isExclusiveReservation(sequence) ? 1 : 0;
  }

  private static boolean isExclusiveReservation(long sequence) {
    return (sequence & EXCLUSIVE_FLAG) != 0 && !isClosingReservation(sequence);
  }

  static boolean isClosingReservation(long sequence) {
    return (sequence & CLOSING_FLAG) != 0;
  }

  /** Returns whether the close of the channel waits for the session's final outputs. */
  boolean delaysClose() {
    return reservations.contains(Operation.AwaitClose.RESERVATION_SEQUENCE);
  }

  boolean removeReservation(long sequence) {
    if (!reservations.remove(sequence)) {
      return false;
    }
    channel.sessionReservationCount--;
    channel.closingReservationCount -= isClosingReservation(sequence) ? 1 : 0;
    channel.exclusiveReservationCount -= isExclusiveReservation(sequence) ? 1 : 0;
    updateRegistration();
    return true;
  }

  private void updateRegistration() {
    boolean wasIdleHolder = isIdleHolder;
    isIdleHolder = demand == 0 && awaitCount == 0 && !deliveries.isEmpty();
    if (isIdleHolder != wasIdleHolder) {
      channel.idleHolderCount += isIdleHolder ? 1 : -1;
    }
    if (awaitCount == 0 && !hasExpirableState()) {
      taker.subscriptions.remove(channel.name);
      channel.subscriptions.remove(taker.sessionId);
    }
  }
}
