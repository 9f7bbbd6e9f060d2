package lockstep.shard.channel;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /** The numbers in {@link #deliveryIds} per delivery, from which it is compacted. */
  private static final int MAX_IDS_PER_DELIVERY = 16;

  final Taker taker;
  final Channel channel;

  /**
   * The value id and the attempt of each delivery, in turn. Those that have ended are removed in
   * bulk, so that an acknowledgement touches no memory here.
   */
  private final LongArrayList deliveryIds = new LongArrayList(0);

  private int deliveryCount;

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

  /** See {@link Operation.SetQueuedClauses}. */
  private int queuedClauseCount;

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
    return demand > 0 || awaitCount > 0 || noticeCount > 0 || deliveryCount > 0;
  }

  boolean hasExpirableState() {
    return demand > 0
        || noticeCount > 0
        || deliveryCount > 0
        || queuedClauseCount > 0
        || !reservations.isEmpty();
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

  int getQueuedClauseCount() {
    return queuedClauseCount;
  }

  void setQueuedClauseCount(int count) {
    channel.queuedClauseCount += (long) count - queuedClauseCount;
    queuedClauseCount = count;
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
    channel.deliveries.addValue(held.valueId, held);
    channel.matchCount++;
    if (channel.name.isTopicName()) {
      channel.highestDeliveredId = Math.max(channel.highestDeliveredId, held.valueId);
    }
    addDelivery(held);
    return held;
  }

  void addDelivery(HeldDelivery held) {
    if (deliveryIds.size() >= MAX_IDS_PER_DELIVERY * (deliveryCount + MAX_IDS_PER_DELIVERY)) {
      List<HeldDelivery> deliveries = listDeliveries();
      deliveryIds.clear();
      deliveryIds.trim(2 * MAX_IDS_PER_DELIVERY * (deliveryCount + MAX_IDS_PER_DELIVERY));
      deliveries.forEach(this::addDeliveryId);
    }
    addDeliveryId(held);
    held.holderId = taker.sessionId;
    deliveryCount++;
    taker.outstandingCount++;
    updateRegistration();
  }

  private void addDeliveryId(HeldDelivery held) {
    deliveryIds.add(held.valueId);
    deliveryIds.add(held.attempt);
  }

  void removeDelivery(HeldDelivery held) {
    if (held.windowId != Operation.SetWindow.NO_WINDOW) {
      windows.get(held.windowId).addHeldCount(-1);
      held.windowId = Operation.SetWindow.NO_WINDOW;
    }
    held.holderId = HeldDelivery.NO_HOLDER;
    deliveryCount--;
    taker.outstandingCount--;
    updateRegistration();
  }

  int getDeliveryCount() {
    return deliveryCount;
  }

  /** Returns a copy of the deliveries, in no order. */
  List<HeldDelivery> listDeliveries() {
    List<HeldDelivery> deliveries = new ArrayList<>(deliveryCount);
    for (int index = 0; index < deliveryIds.size(); index += 2) {
      HeldDelivery held = channel.deliveries.findValue(deliveryIds.getLong(index));
      if (held != null
          && held.attempt == deliveryIds.getLong(index + 1)
          && held.isHeldBy(taker.sessionId)) {
        deliveries.add(held);
      }
    }
    return deliveries;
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
    channel.reservationOrder.removeReservation(taker.sessionId, sequence);
    channel.sessionReservationCount--;
    channel.closingReservationCount -= sequence == CLOSING_RESERVATION ? 1 : 0;

    updateRegistration();
    return true;
  }

  private void updateRegistration() {
    boolean wasIdleHolder = isIdleHolder;
    isIdleHolder = demand == 0 && awaitCount == 0 && deliveryCount > 0;
    if (isIdleHolder != wasIdleHolder) {
      channel.idleHolderCount += isIdleHolder ? 1 : -1;
    }
    if (awaitCount == 0 && !hasExpirableState()) {
      taker.subscriptions.remove(channel.name);
      channel.subscriptions.remove(taker.sessionId);
    }
  }
}
