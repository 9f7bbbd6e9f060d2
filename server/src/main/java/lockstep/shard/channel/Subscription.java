package lockstep.shard.channel;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Operation;

/** What one session has outstanding on one channel. It exists only while that is something. */
final class Subscription {

  /**
   * The reservation of a session between its {@link Operation.StartClose} and the end of its puts.
   * It only delays the end of the channel, and uses no room.
   */
  static final long CLOSING_RESERVATION = Long.MAX_VALUE;

  final Taker taker;
  final Channel channel;

  /** In no order. */
  final List<HeldDelivery> deliveries = new ArrayList<>();

  /** The sequence numbers of the requests that reserved room. */
  final LongLinkedOpenHashSet reservations = new LongLinkedOpenHashSet(0);

  final Demand takes = new Demand(this, Operation.SetWindow.NO_WINDOW);

  /** By id, the windows that have a size or a delivery. */
  final Int2ObjectMap<Demand> windows = new Int2ObjectLinkedOpenHashMap<>(0);

  /** The units of {@link #takes} and of all {@link #windows}. */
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

  /** Returns window {@code windowId}; the caller must set the size of a new one. */
  Demand getWindow(int windowId) {
    return windows.computeIfAbsent(windowId, (int id) -> new Demand(this, id));
  }

  /** Removes the demand of the takes and of all windows. */
  void cancelAllDemand() {
    List.copyOf(windows.values()).forEach(window -> window.setWindowSize(0));
    takes.addCount(-takes.getCount());
  }

  /** Follows each change of a {@link Demand}. */
  void countDemand(int delta) {
    demand += delta;
    channel.totalDemand += delta;
    taker.outstandingCount += delta;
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

  /** Holds {@code delivery}, which has just left the buffer, under the taker's {@code number}. */
  HeldDelivery holdValue(DeliveredValue delivery, long number) {
    HeldDelivery held = new HeldDelivery(delivery, number);
    channel.deliveries.addEntry(held);
    channel.matchCount++;
    addDelivery(held);
    return held;
  }

  void addDelivery(HeldDelivery held) {
    held.holder = this;
    held.holderIndex = deliveries.size();
    deliveries.add(held);
    taker.outstandingCount++;
    updateRegistration();
  }

  void removeDelivery(HeldDelivery held) {
    if (held.window != null) {
      held.window.addHeldCount(-1);
      held.window = null;
    }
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
    channel.closingReservationCount += sequence == CLOSING_RESERVATION ? 1 : 0;
  }

  boolean removeReservation(long sequence) {
    if (!reservations.remove(sequence)) {
      return false;
    }
    channel.sessionReservationCount--;
    channel.closingReservationCount -= sequence == CLOSING_RESERVATION ? 1 : 0;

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
