package lockstep.client.core;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;

/**
 * The watches of one session. All watches of one object share its subscription on the shard.
 *
 * <p>A subscription has at most one request in flight, and never abandons it. After a failover the
 * shard repeats the events that follow a retained result, and with several requests for one object
 * the client could not tell which result they follow.
 *
 * <p>A subscription keeps the object's last value, which is the old value of the next event. While
 * those values fill their share of the memory, it drops larger ones, and so falls behind.
 */
final class WatchSubscriptions {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClientSession session;
  private final ClientMemoryBudget budget;
  private final ClientScheduler scheduler;
  private final Map<ObjectName, Subscription> subscriptions = new LinkedHashMap<>();

  /** The positions that the shard has not been told. */
  private final Map<ObjectName, WatchPosition> advancedPositions = new LinkedHashMap<>();

  private final List<WatchPosition> unconfirmedDeletions = new ArrayList<>();

  WatchSubscriptions(ClientSession session, ClientScheduler scheduler, ClientMemoryBudget budget) {
    this.budget = budget;
    this.session = session;
    this.scheduler = scheduler;
  }

  List<WatchPosition> listPositions() {
    List<WatchPosition> positions = new ArrayList<>();
    subscriptions.forEach(
        (name, subscription) -> {
          if (subscription.value != null) {
            positions.add(new WatchPosition(name, subscription.version));
          }
        });
    return positions;
  }

  boolean hasAdvanced() {
    return !advancedPositions.isEmpty() || !unconfirmedDeletions.isEmpty();
  }

  List<WatchPosition> takeAdvancedPositions() {
    List<WatchPosition> positions = new ArrayList<>(unconfirmedDeletions);
    positions.addAll(advancedPositions.values());
    unconfirmedDeletions.clear();
    advancedPositions.clear();
    return positions;
  }

  void add(WatchCursor watch) {
    Subscription subscription = subscriptions.computeIfAbsent(watch.name, Subscription::new);
    subscription.unconfirmedWatches.add(watch);
    if (watch.getDeadline() != ClientScheduler.NEVER) {
      scheduler.loop.schedule(
          Math.max(0, watch.getDeadline() - scheduler.getTime()),
          () -> {
            if (!watch.hasStarted() && remove(watch)) {
              watch.fail(session.createTimeoutFailure(watch));
            }
          });
    }
    subscription.sendNextRequest();
  }

  boolean isWatching(ObjectName name) {
    return subscriptions.containsKey(name);
  }

  void addBarrier(WatchBarrier barrier) {
    Subscription subscription = subscriptions.computeIfAbsent(barrier.name, Subscription::new);
    subscription.barriers.add(barrier);
    if (barrier.getDeadline() != ClientScheduler.NEVER) {
      scheduler.loop.schedule(
          Math.max(0, barrier.getDeadline() - scheduler.getTime()),
          () -> {
            if (subscription.barriers.remove(barrier)) {
              barrier.fail(session.createTimeoutFailure(barrier));
            }
          });
    }
    subscription.sendNextRequest();
  }

  /** Returns whether {@code watch} was present. */
  boolean remove(WatchCursor watch) {
    Subscription subscription = subscriptions.get(watch.name);
    if (subscription == null
        || !(subscription.confirmedWatches.remove(watch)
            || subscription.unconfirmedWatches.remove(watch))) {
      return false;
    }
    subscription.sendNextRequest();
    return true;
  }

  void handleEvent(ServerMessage.WatchEvent event) {
    Subscription subscription = subscriptions.get(event.name());
    if (event.value() == null && (subscription == null || !subscription.awaitsFirstValue())) {
      unconfirmedDeletions.add(new WatchPosition(event.name(), event.version()));
    }
    if (subscription != null && subscription.value != null) {
      subscription.handleEvent(event.version(), event.value(), event.isCatchUp());
      subscription.completeBarriers();
    }
  }

  /** The shard sends no further events, and keeps the subscription until it is removed. */
  void handleDenial(ServerMessage.WatchDenied denied) {
    Subscription subscription = subscriptions.get(denied.name());
    if (subscription != null) {
      subscription.confirmedWatches.forEach(
          watch -> watch.fail(RequestFailure.createRefused(denied.denial())));
      subscription.confirmedWatches.clear();
      subscription.resubscribe();
    }
  }

  /** Subscribes again on the next session. Each watch gets one event for what it missed. */
  void handleSessionExpired() {
    unconfirmedDeletions.clear();
    List.copyOf(subscriptions.values()).forEach(Subscription::restart);
  }

  void failAll(RequestFailure failure) {
    for (Subscription subscription : subscriptions.values()) {
      subscription.unconfirmedWatches.addAll(subscription.confirmedWatches);
      subscription.unconfirmedWatches.forEach(watch -> watch.fail(failure));
      subscription.unconfirmedWatches.clear();
      subscription.confirmedWatches.clear();
      subscription.setValue(null);
      subscription.completeBarriers();
    }
    subscriptions.clear();
  }

  /** The watches of one object, and the last state that this session received. */
  private final class Subscription implements ResultHandler {
    final ObjectName name;

    /** The watches that receive events. */
    final Set<WatchCursor> confirmedWatches = new LinkedHashSet<>();

    /** The watches that wait for the object's current state. */
    final Set<WatchCursor> unconfirmedWatches = new LinkedHashSet<>();

    /** The watches that preceded the request in flight; null if there is no such request. */
    private @Nullable List<WatchCursor> requestingWatches;

    final List<WatchBarrier> barriers = new ArrayList<>(0);

    /** The barriers for which the request in flight gets the object's version. */
    private List<WatchBarrier> requestingBarriers = List.of();

    long version;

    /** The version in the last result, which can overtake the events before it. */
    private long subscribedVersion;

    /** Null unless the shard sends this session the events after {@link #version}. */
    byte @Nullable [] value;

    /** The last version whose value did not fit in memory. */
    private long droppedVersion;

    private boolean isCatchUpScheduled;
    private boolean needsUnwatch;

    Subscription(ObjectName name) {
      this.name = name;
    }

    void setValue(byte @Nullable [] newValue) {
      long addedBytes =
          (newValue == null ? 0L : newValue.length) - (value == null ? 0 : value.length);
      if (addedBytes != 0) {
        budget.watches.forHolder(name).addUsage(addedBytes);
        budget.watchedValues.addUsage(addedBytes);
      }
      value = newValue;
      if (newValue == null) {
        advancedPositions.remove(name);
      }
    }

    boolean awaitsFirstValue() {
      return value == null && !unconfirmedWatches.isEmpty();
    }

    private boolean isBehind() {
      return droppedVersion > version;
    }

    /** Stores {@code newValue}, and returns false instead if there is no memory for its growth. */
    private boolean tryAdvance(long newVersion, byte[] newValue) {
      int freeBytes = Math.max(ClientMemoryBudget.OVERHEAD_BYTES, value == null ? 0 : value.length);
      RequestFailure refusal =
          newValue.length > freeBytes ? budget.watchedValues.findRefusal() : null;
      if (refusal == null) {
        version = newVersion;
        setValue(newValue);
        advancedPositions.put(name, new WatchPosition(name, newVersion));
        return true;
      }

      droppedVersion = Math.max(droppedVersion, newVersion);
      if (!isCatchUpScheduled) {
        isCatchUpScheduled = true;
        scheduler.loop.schedule(RETRY_DELAY_NANOS, this::catchUp);
        confirmedWatches.forEach(watch -> watch.reportSuspension(refusal));
        unconfirmedWatches.forEach(watch -> watch.reportSuspension(refusal));
      }
      return false;
    }

    /** Asks for the current value once there is memory, since no further event may bring it. */
    private void catchUp() {
      isCatchUpScheduled = isBehind() && equals(subscriptions.get(name));
      if (!isCatchUpScheduled) {
        return;
      }
      scheduler.loop.schedule(RETRY_DELAY_NANOS, this::catchUp);
      if (value != null && requestingWatches == null && !budget.watchedValues.isFull()) {
        requestingWatches = List.of();
        session.submitInternal(new Operation.Watch(name), ClientScheduler.NEVER, this);
      }
    }

    /** Completes the barriers for which no watch can get a further event. */
    void completeBarriers() {
      boolean hasWatch = !confirmedWatches.isEmpty() || !unconfirmedWatches.isEmpty();
      for (int index = barriers.size() - 1; index >= 0; index--) {
        long targetVersion = barriers.get(index).targetVersion;
        if (!hasWatch
            || (targetVersion != 0 && Math.max(version, droppedVersion) >= targetVersion)) {
          barriers.remove(index).complete();
        }
      }
    }

    void sendNextRequest() {
      completeBarriers();
      if (requestingWatches != null || !equals(subscriptions.get(name))) {
        return;
      }
      if (!unconfirmedWatches.isEmpty()) {
        ObjectKind kind = unconfirmedWatches.iterator().next().kind;
        requestingWatches =
            unconfirmedWatches.stream().filter(watch -> watch.kind == kind).toList();
        session.submitInternal(new Operation.Watch(name, kind), ClientScheduler.NEVER, this);
      } else if (barriers.stream().anyMatch(barrier -> barrier.targetVersion == 0)) {
        requestingWatches = List.of();
        requestingBarriers =
            barriers.stream().filter(barrier -> barrier.targetVersion == 0).toList();
        session.submitInternal(new Operation.Watch(name), ClientScheduler.NEVER, this);
      } else if (confirmedWatches.isEmpty() && needsUnwatch) {
        needsUnwatch = false;
        requestingWatches = List.of();
        setValue(null);
        session.submitInternal(new Operation.Unwatch(name), ClientScheduler.NEVER, this);
      } else if (confirmedWatches.isEmpty()) {
        subscriptions.remove(name);
      }
    }

    /** Accounts for the end of the shard's subscription. */
    void restart() {
      needsUnwatch = false;
      resubscribe();
    }

    private void resubscribe() {
      barriers.forEach(barrier -> barrier.targetVersion = 0);
      setValue(null);
      unconfirmedWatches.addAll(confirmedWatches);
      confirmedWatches.clear();
      sendNextRequest();
    }

    void handleEvent(long newVersion, byte @Nullable [] newValue, boolean isCatchUp) {
      boolean isSkip = isCatchUp || isBehind();
      if (newValue == null) {
        // While events lag, a watch can start on an object that was created after the deletion.
        List<WatchCursor> endedWatches =
            confirmedWatches.stream().filter(watch -> watch.getVersion() < newVersion).toList();
        endedWatches.forEach(confirmedWatches::remove);
        if (isSkip) {
          endedWatches.forEach(watch -> watch.reportSkip(newVersion));
        }
        endedWatches.forEach(WatchCursor::reportAbsent);
        needsUnwatch = subscribedVersion > newVersion;
        resubscribe();
      } else if (newVersion > version && tryAdvance(newVersion, newValue)) {
        if (isSkip) {
          confirmedWatches.forEach(watch -> watch.reportSkip(newVersion));
        }
        confirmedWatches.forEach(watch -> watch.advance(newVersion, newValue));
      }
    }

    @Override
    public void handleResult(Result result) {
      boolean needsRetry = result.isRefusal() && !requestingBarriers.isEmpty();
      if (result instanceof Result.Watching watching) {
        subscribedVersion = watching.version();
        requestingBarriers.forEach(barrier -> barrier.targetVersion = watching.version());
      } else if (!needsRetry) {
        // The object is absent, and the event of its deletion follows every version.
        requestingBarriers.forEach(barrier -> barrier.targetVersion = Long.MAX_VALUE);
      }
      requestingBarriers = List.of();
      boolean lacksMemory = false;
      if (result instanceof Result.Watching watching
          && value == null
          && equals(subscriptions.get(name))) {
        needsUnwatch = true;
        lacksMemory = !tryAdvance(watching.version(), watching.value());
      } else if (result instanceof Result.Watching watching && value != null && isBehind()) {
        handleEvent(watching.version(), watching.value(), /* isCatchUp= */ true);
      }
      for (WatchCursor watch :
          requestingWatches == null ? List.<WatchCursor>of() : requestingWatches) {
        if (lacksMemory || (result.isRefusal() && watch.hasStarted())) {
          // A watch whose caller has returned cannot fail, so it waits until it is accepted again.
          needsRetry = true;
        } else if (unconfirmedWatches.remove(watch)) {
          reportResult(watch, result);
        }
      }
      requestingWatches = null;
      if (needsRetry) {
        scheduler.loop.schedule(RETRY_DELAY_NANOS, this::sendNextRequest);
      } else {
        sendNextRequest();
      }
    }

    private void reportResult(WatchCursor watch, Result result) {
      if (result instanceof Result.Watching watching) {
        confirmedWatches.add(watch);
        if (value != null && version > watching.version()) {
          watch.resume(version, value);
        } else if (!watch.hasStarted() && version < watching.version() && !isBehind()) {
          // The result has overtaken events, and a deletion among them would end the subscription.
          watch.deferStart(watching.version());
        } else {
          watch.resume(watching.version(), watching.value());
        }
      } else if (result instanceof Result.Failed failed && failed.kind() != FailureKind.NOT_FOUND) {
        watch.fail(RequestFailure.createRefused(failed));
      } else {
        watch.reportSkip(Long.MAX_VALUE);
        watch.reportAbsent();
      }
    }

    /** The session has ended, so {@link #restart} or {@link #failAll} deals with the watches. */
    @Override
    public void handleFailure(RequestFailure failure) {
      requestingWatches = null;
      requestingBarriers = List.of();
    }
  }
}
