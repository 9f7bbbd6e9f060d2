package lockstep.client;

import clojure.lang.IFn;
import clojure.lang.IMapEntry;
import clojure.lang.IPersistentMap;
import clojure.lang.PersistentHashMap;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.client.runtime.ClientRuntime;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/** The watches of one client, by object name and key. Thread-safe. */
final class WatchRegistry {
  private final ClientRuntime runtime;

  /** Each value maps keys, with Clojure's equality, to {@link WatchNotifier}s. */
  private final ConcurrentHashMap<ObjectName, IPersistentMap> watchesByName =
      new ConcurrentHashMap<>();

  WatchRegistry(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /** Adds or replaces a watch. It gets every commit that starts after this returns. */
  void addWatch(ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    WatchNotifier existing = findWatch(target, key);
    if (existing != null) {
      awaitEarlierEvents(target, existing);
      if (existing.replaceCallback(callback)) {
        return;
      }
    }
    ClientRuntime.throwIfRefused(
        runtime.getCore().getBudget().watches.findRefusal(), () -> "adding a watch to " + target);
    WatchNotifier watch = new WatchNotifier(runtime, target, key, callback, this::unregisterWatch);
    watchesByName.compute(
        target.getName(),
        (name, watches) -> {
          IPersistentMap current = watches == null ? PersistentHashMap.EMPTY : watches;
          if (current.valAt(key) instanceof WatchNotifier concurrentlyAdded) {
            concurrentlyAdded.stop();
          }
          return current.assoc(key, watch);
        });
    watch.start();
  }

  /** Ends a watch. It still gets the commits that precede this call, unless it removes itself. */
  void removeWatch(ReferenceHandle<?> target, @Nullable Object key) {
    WatchNotifier watch = findWatch(target, key);
    if (watch != null) {
      awaitEarlierEvents(target, watch);
      watch.stop();
      unregisterWatch(watch);
    }
  }

  IPersistentMap getCallbacks(ReferenceHandle<?> target) {
    IPersistentMap callbacks = PersistentHashMap.EMPTY;
    for (Object element : watchesByName.getOrDefault(target.getName(), PersistentHashMap.EMPTY)) {
      IMapEntry entry = (IMapEntry) element;
      callbacks = callbacks.assoc(entry.key(), ((WatchNotifier) entry.val()).getCallback());
    }
    return callbacks;
  }

  private @Nullable WatchNotifier findWatch(ReferenceHandle<?> target, @Nullable Object key) {
    return (WatchNotifier)
        watchesByName.getOrDefault(target.getName(), PersistentHashMap.EMPTY).valAt(key);
  }

  @SuppressWarnings("ReferenceEquality")
  private void unregisterWatch(WatchNotifier watch) {
    watchesByName.computeIfPresent(
        watch.target.getName(),
        (name, watches) -> {
          IPersistentMap remaining =
              watches.valAt(watch.key) == watch ? watches.without(watch.key) : watches;
          return remaining.count() == 0 ? null : remaining;
        });
  }

  /** Relies on a shard's leader sending earlier watch events before the reply to a read. */
  private void awaitEarlierEvents(ReferenceHandle<?> target, WatchNotifier watch) {
    if (watch.isCallbackThread()) {
      return;
    }
    try {
      runtime.read(target, /* failsFast= */ false, object -> object).await();
    } catch (LockstepException unavailable) {
      // No more events can arrive now, and removing a watch must not depend on the cluster.
    }
  }
}
