package lockstep.client.core;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ClientMessage.WatchPosition;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.jspecify.annotations.Nullable;

/** The watches of one session. All watches of one object share its subscription on the shard. */
final class Watches {
  private final Session session;
  private final Map<ObjectName, Subscription> subscriptions = new LinkedHashMap<>();

  /** The watches of one object, and the last state that this session received. */
  private static final class Subscription {
    final List<Watch> watches = new ArrayList<>();
    long version;

    /** Null until the shard has confirmed the subscription to this session. */
    byte @Nullable [] value;
  }

  Watches(Session session) {
    this.session = session;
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

  void add(Watch watch) {
    subscriptions.computeIfAbsent(watch.name, name -> new Subscription()).watches.add(watch);
    subscribe(watch);
  }

  /** Returns whether {@code watch} was present. */
  boolean remove(Watch watch) {
    Subscription subscription = subscriptions.get(watch.name);
    if (subscription == null || !subscription.watches.remove(watch)) {
      return false;
    }
    if (subscription.watches.isEmpty()) {
      subscriptions.remove(watch.name);
      session.submitInternal(
          new Operation.Unwatch(watch.name), Scheduler.NEVER, Session.IGNORING_HANDLER);
    }
    return true;
  }

  private void subscribe(Watch watch) {

    long deadline = watch.hasStarted() ? Scheduler.NEVER : watch.deadline;
    session.submitInternal(
        new Operation.Watch(watch.name), deadline, new WatchRequestHandler(watch));
  }

  private void handleWatching(Watch watch, Result.Watching watching) {
    Subscription subscription = subscriptions.get(watch.name);
    if (subscription == null || !subscription.watches.contains(watch)) {
      return;
    }
    if (subscription.value == null) {
      subscription.version = watching.version();
      subscription.value = watching.value();
    }
    if (subscription.version > watching.version()) {
      watch.advance(subscription.version, subscription.value);
    } else {
      watch.advance(watching.version(), watching.value());
    }
  }

  void handleEvent(ServerMessage.WatchEvent event) {
    Subscription subscription = subscriptions.get(event.name());
    if (subscription == null || subscription.value == null) {
      return;
    }
    byte[] value = event.value();
    if (value != null && event.version() <= subscription.version) {
      return;
    }
    subscription.version = event.version();
    subscription.value = value;
    for (Watch watch : subscription.watches) {
      if (watch.hasStarted()) {
        if (value == null) {
          watch.reportAbsent();
        } else {
          watch.advance(event.version(), value);
        }
      }
    }
    if (value == null) {
      subscription.watches.removeIf(Watch::hasStarted);
      if (subscription.watches.isEmpty()) {
        subscriptions.remove(event.name());
      }
    }
  }

  /** Subscribes again on the next session. Each watch gets one event for what it missed. */
  void handleSessionExpired() {
    subscriptions.values().forEach(subscription -> subscription.value = null);
    for (Subscription subscription : subscriptions.values()) {
      subscription.watches.stream().filter(Watch::hasStarted).forEach(this::subscribe);
    }
  }

  void failAll(RequestFailure failure) {
    for (Subscription subscription : subscriptions.values()) {
      subscription.watches.forEach(watch -> watch.fail(failure));
    }
    subscriptions.clear();
  }

  private final class WatchRequestHandler implements ResultHandler {
    private final Watch watch;

    WatchRequestHandler(Watch watch) {
      this.watch = watch;
    }

    @Override
    public void handleResult(Result result) {
      if (result instanceof Result.Watching watching) {
        handleWatching(watch, watching);
      } else if (result instanceof Result.Failed failed && remove(watch)) {
        if (failed.kind() == FailureKind.NOT_FOUND) {
          watch.reportAbsent();
        } else {
          watch.fail(RequestFailure.createLimitExceeded(failed.message()));
        }
      }
    }

    /** A started watch has no deadline: its request fails only when the session ends. */
    @Override
    public void handleFailure(RequestFailure failure) {
      if (!watch.hasStarted() && remove(watch)) {
        watch.fail(RequestFailure.createUnavailable(failure.message()));
      }
    }
  }
}
