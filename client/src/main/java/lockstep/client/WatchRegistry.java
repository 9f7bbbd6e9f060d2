package lockstep.client;

import clojure.lang.IFn;
import clojure.lang.IMapEntry;
import clojure.lang.IPersistentMap;
import clojure.lang.PersistentHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.client.runtime.ClientRuntime;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.ReferenceHandle;
import org.jspecify.annotations.Nullable;

/** The watches of one client, by handle and key. Thread-safe. */
final class WatchRegistry {
  private final ClientRuntime runtime;

  /** Each value maps keys, with Clojure's equality, to {@link WatchNotifier}s. */
  private final ConcurrentHashMap<ReferenceHandle<?>, IPersistentMap> watchesByHandle =
      new ConcurrentHashMap<>();

  WatchRegistry(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /** Adds or replaces a watch. It gets every commit that starts after this returns. */
  void addWatch(ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    startWatch(target, key, callback).awaitStart();
  }

  /** As {@link #addWatch}, but waits only if it replaces a watch. */
  CompletableFuture<@Nullable Void> addWatchAsync(
      ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    return startWatch(target, key, callback).observeStart();
  }

  private WatchNotifier startWatch(ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    while (true) {
      WatchNotifier existing = findWatch(target, key);
      WatchNotifier started = existing == null ? tryStartWatch(target, key, callback) : null;
      if (started != null) {
        return started;
      } else if (existing != null && tryReplaceCallback(existing, callback)) {
        return existing;
      }
    }
  }

  /** Returns false if {@code existing} has ended. */
  private boolean tryReplaceCallback(WatchNotifier existing, IFn callback) {
    try {
      existing.awaitStart();
    } catch (LockstepException e) {
      if (e.getType() != ErrorType.NOT_FOUND) {
        throw e;
      }
      // The object may have been created between that call and this one.
      return false;
    }
    existing.awaitEarlierEvents();
    if (existing.replaceCallback(callback)) {
      return true;
    }
    unregisterWatch(existing);
    return false;
  }

  /** Returns null if another thread has added a watch with {@code key} first. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable WatchNotifier tryStartWatch(
      ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    ClientRuntime.throwIfRefused(
        runtime.getCore().getBudget().watches.forHolder(target.getObjectName()).findRefusal(),
        () -> "adding a watch to " + target);
    WatchNotifier watch = new WatchNotifier(runtime, target, key, callback, this::unregisterWatch);
    IPersistentMap watches =
        watchesByHandle.merge(
            target,
            PersistentHashMap.EMPTY.assoc(key, watch),
            (current, unused) -> current.containsKey(key) ? current : current.assoc(key, watch));
    if (watches.valAt(key) != watch) {
      return null;
    }
    watch.start();
    return watch;
  }

  /** Ends a watch. It still gets the commits that precede this call, unless it removes itself. */
  void removeWatch(ReferenceHandle<?> target, @Nullable Object key) {
    WatchNotifier watch = findWatch(target, key);
    if (watch != null) {
      watch.awaitEarlierEvents();
      watch.stop();
      unregisterWatch(watch);
    }
  }

  IPersistentMap getCallbacks(ReferenceHandle<?> target) {
    IPersistentMap callbacks = PersistentHashMap.EMPTY;
    for (Object element : watchesByHandle.getOrDefault(target, PersistentHashMap.EMPTY)) {
      IMapEntry entry = (IMapEntry) element;
      callbacks = callbacks.assoc(entry.key(), ((WatchNotifier) entry.val()).getCallback());
    }
    return callbacks;
  }

  private @Nullable WatchNotifier findWatch(ReferenceHandle<?> target, @Nullable Object key) {
    return (WatchNotifier) watchesByHandle.getOrDefault(target, PersistentHashMap.EMPTY).valAt(key);
  }

  @SuppressWarnings("ReferenceEquality")
  private void unregisterWatch(WatchNotifier watch) {
    watchesByHandle.computeIfPresent(
        watch.target,
        (name, watches) -> {
          IPersistentMap remaining =
              watches.valAt(watch.key) == watch ? watches.without(watch.key) : watches;
          return remaining.count() == 0 ? null : remaining;
        });
  }
}
