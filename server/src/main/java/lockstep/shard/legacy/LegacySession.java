package lockstep.shard.legacy;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import lockstep.shard.legacy.LegacyChannel.HeldDelivery;

/** The requests and the channel state of one client. */
final class LegacySession {
  /** A request whose end changes the state. */
  interface PendingRequest {
    void cancel(boolean isSessionEnding);
  }

  /** What the session has outstanding on one channel. It exists only while that is something. */
  final class Subscription {
    final LegacySession session = LegacySession.this;
    final LegacyChannel channel;
    final Set<HeldDelivery> deliveries = new LinkedHashSet<>();
    final Set<Long> reservations = new LinkedHashSet<>();
    int demand;
    int noticeCount;
    int awaitCount;
    boolean isIdleHolder;

    Subscription(LegacyChannel channel) {
      this.channel = channel;
    }

    void addDemand(int delta) {
      demand += delta;
      channel.totalDemand += delta;
      outstandingCount += delta;
      if (demand == 0) {
        channel.demandQueue.remove(this);
      } else {
        channel.demandQueue.add(this);
      }
      updateRegistration();
    }

    void addNotices(int delta) {
      int change = Math.max(delta, -noticeCount);
      noticeCount += change;
      channel.totalNoticeCount += change;
      updateRegistration();
    }

    void addDelivery(HeldDelivery held) {
      held.holder = this;
      deliveries.add(held);
      outstandingCount++;
      updateRegistration();
    }

    void removeDelivery(HeldDelivery held) {
      held.holder = null;
      deliveries.remove(held);
      outstandingCount--;
      updateRegistration();
    }

    void addReservation(long sequence) {
      reservations.add(sequence);
      channel.countReservation(sequence, 1);
    }

    boolean removeReservation(long sequence) {
      if (!reservations.remove(sequence)) {
        return false;
      }
      channel.countReservation(sequence, -1);
      updateRegistration();
      return true;
    }

    void updateRegistration() {
      boolean isWaiting = demand > 0 || awaitCount > 0;
      channel.idleHolderCount -= isIdleHolder ? 1 : 0;
      isIdleHolder = !isWaiting && !deliveries.isEmpty();
      channel.idleHolderCount += isIdleHolder ? 1 : 0;
      if (!isWaiting && noticeCount == 0 && deliveries.isEmpty() && reservations.isEmpty()) {
        subscriptions.remove(channel);
        channel.subscriptions.remove(this);
      }
    }
  }

  final long id;
  final Map<Long, PendingRequest> pendingRequests = new TreeMap<>();
  final Map<LegacyChannel, Subscription> subscriptions = new LinkedHashMap<>();
  long takerEpoch = 1;

  /** Demand plus held deliveries. */
  int outstandingCount;

  int parkedCount;
  long parkedBytes;

  LegacySession(long id) {
    this.id = id;
  }

  /** The caller must add something to a new subscription. */
  Subscription subscribe(LegacyChannel channel) {
    Subscription subscription = subscriptions.computeIfAbsent(channel, Subscription::new);
    channel.subscriptions.add(subscription);
    return subscription;
  }

  boolean hasReservation(LegacyChannel channel, long sequence) {
    Subscription subscription = subscriptions.get(channel);
    return subscription != null && subscription.reservations.contains(sequence);
  }

  /** Returns whether the session had the reservation. */
  boolean endReservation(LegacyChannel channel, long sequence) {
    Subscription subscription = subscriptions.get(channel);
    return subscription != null && subscription.removeReservation(sequence);
  }

  void cancelRequest(long sequence, boolean isSessionEnding) {
    PendingRequest request = pendingRequests.get(sequence);
    if (request != null) {
      request.cancel(isSessionEnding);
    }
  }

  /** Ends the demand, notices, reservations and deliveries. */
  void expireTaker(int version) {
    takerEpoch++;
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      LegacyChannel channel = subscription.channel;
      if (version > 2) {
        Stream.concat(channel.parkedAwaits.stream(), channel.parkedWrites.stream())
            .filter(request -> request.session.equals(this) && !request.hasValue())
            .toList()
            .forEach(LegacyParkedRequest::leaveQueue);
      }
      subscription.addDemand(-subscription.demand);
      subscription.addNotices(-subscription.noticeCount);
      List.copyOf(subscription.reservations).forEach(subscription::removeReservation);
      for (HeldDelivery held : List.copyOf(subscription.deliveries)) {
        if (held.isLocked) {
          subscription.removeDelivery(held);
          channel.orphanCount++;
        } else {
          channel.revokeDelivery(held);
        }
      }
      channel.settle();
    }
  }
}
