package lockstep.handle;

import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lockstep.value.StoreMarker;
import org.jspecify.annotations.Nullable;

/**
 * What a handle delegates to: a client in the application, and the running transaction inside a
 * shipped function. Applications use only {@link #atom} and {@link #ref}.
 */
public interface Store extends StoreMarker {
  /** Returns a handle to the atom {@code name}, with no I/O. */
  default <T extends @Nullable Object> AtomHandle<T> atom(String name) {
    return new AtomHandle<>(this, Handles.parseName(name));
  }

  /** Returns a handle to the ref {@code name}, with no I/O. */
  default <T extends @Nullable Object> RefHandle<T> ref(String name) {
    return new RefHandle<>(this, Handles.parseName(name));
  }

  @Nullable Object readValue(ReferenceHandle<?> target);

  CompletableFuture<@Nullable Object> readValueAsync(ReferenceHandle<?> target);

  @Nullable IPersistentMap readMetadata(ReferenceHandle<?> target);

  boolean hasValidator(ReferenceHandle<?> target);

  /** Runs {@code procedure} on {@code target} and returns its result. */
  @Nullable Object execute(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object... arguments);

  CompletableFuture<@Nullable Object> executeAsync(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object... arguments);

  /**
   * Implements {@code lockstep.async/chan}. A client creates the channel unless it exists. A
   * shipped function only gets its handle.
   */
  ChannelHandle openChannel(
      String name,
      @Nullable Object buffer,
      @Nullable IFn transducer,
      @Nullable IFn exceptionHandler,
      @Nullable Duration ttl);

  void addWatch(ReferenceHandle<?> target, @Nullable Object key, IFn callback);

  CompletableFuture<@Nullable Void> addWatchAsync(
      ReferenceHandle<?> target, @Nullable Object key, IFn callback);

  void removeWatch(ReferenceHandle<?> target, @Nullable Object key);

  IPersistentMap getWatches(ReferenceHandle<?> target);
}
