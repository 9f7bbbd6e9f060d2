package lockstep.handle;

import clojure.lang.AFn;
import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.IRef;
import clojure.lang.IReference;
import clojure.lang.ISeq;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * What atoms and refs have in common. A handle is an immutable value, equal by cluster, kind and
 * name, and holds no state of its object. Operations on an absent object throw {@link
 * ErrorType#NOT_FOUND}.
 *
 * @param <T> the type of the object's value, which is not checked
 */
public interface ReferenceHandle<T extends @Nullable Object> extends Handle, IRef, IReference {
  @Override
  Store getStore();

  /** Returns the current value, by a linearizable read. */
  default T getValue() {
    return Handles.castValue(deref());
  }

  default CompletableFuture<T> getValueAsync() {
    return Handles.castResult(getStore().readValueAsync(this));
  }

  /** Creates the object unless it exists, and returns whether it was absent. */
  default boolean create(T initialValue) {
    return create(initialValue, null);
  }

  /**
   * As {@link #create(Object)}. An object that exists keeps its own validator. One that has none
   * gets {@code validator}.
   *
   * @throws IllegalStateException if {@code validator} refuses the value that it would be installed
   *     on
   */
  default boolean create(T initialValue, @Nullable Validator<T> validator) {
    return create(initialValue, validator, null);
  }

  /** Also sets a {@link #setTtl TTL}. An object that exists keeps its own. */
  default boolean create(T initialValue, @Nullable Validator<T> validator, @Nullable Duration ttl) {
    return Boolean.TRUE.equals(
        getStore()
            .execute(
                Procedure.CREATE, this, initialValue, validator, null, Handles.convertTtl(ttl)));
  }

  default CompletableFuture<Boolean> createAsync(
      T initialValue, @Nullable Validator<T> validator, @Nullable Duration ttl) {
    return Handles.castResult(
        getStore()
            .executeAsync(
                Procedure.CREATE, this, initialValue, validator, null, Handles.convertTtl(ttl)));
  }

  default CompletableFuture<Boolean> createAsync(T initialValue, @Nullable Validator<T> validator) {
    return createAsync(initialValue, validator, null);
  }

  /** Removes the object with its validator and metadata, and ends its watches. */
  default void delete() {
    getStore().execute(Procedure.DELETE, this);
  }

  default CompletableFuture<@Nullable Void> deleteAsync() {
    return Handles.castResult(getStore().executeAsync(Procedure.DELETE, this));
  }

  /**
   * Makes the shard delete the object once {@code ttl} has passed from now. Writes do not extend
   * that time. Null removes the limit.
   */
  default void setTtl(@Nullable Duration ttl) {
    getStore().execute(Procedure.SET_TTL, this, Handles.convertTtl(ttl));
  }

  default CompletableFuture<@Nullable Void> setTtlAsync(@Nullable Duration ttl) {
    return Handles.castResult(
        getStore().executeAsync(Procedure.SET_TTL, this, Handles.convertTtl(ttl)));
  }

  /** Replaces the validator, which must accept the current value. Null removes it. */
  default void replaceValidator(@Nullable Validator<T> validator) {
    getStore().execute(Procedure.SET_VALIDATOR, this, validator);
  }

  /**
   * Calls {@code listener} with the old and the new value after each commit that writes the object,
   * in commit order, until {@link #removeWatch} is called with {@code key}.
   */
  default void watch(Object key, BiConsumer<T, T> listener) {
    getStore().addWatch(this, key, Handles.convertWatchListener(listener));
  }

  /** As {@link #watch}. The watch gets each commit that starts after the future has completed. */
  default CompletableFuture<@Nullable Void> watchAsync(Object key, BiConsumer<T, T> listener) {
    return getStore().addWatchAsync(this, key, Handles.convertWatchListener(listener));
  }

  @Override
  default @Nullable Object deref() {
    return getStore().readValue(this);
  }

  @Override
  default void setValidator(@Nullable IFn validator) {
    getStore().execute(Procedure.SET_VALIDATOR, this, validator);
  }

  /** Returns a function that calls the stored validator on its server, or null if there is none. */
  @Override
  default @Nullable IFn getValidator() {
    if (!getStore().hasValidator(this)) {
      return null;
    }
    return new AFn() {
      @Override
      public @Nullable Object invoke(Object value) {
        return getStore().execute(Procedure.CALL_VALIDATOR, ReferenceHandle.this, value);
      }
    };
  }

  @Override
  default IPersistentMap getWatches() {
    return getStore().getWatches(this);
  }

  @Override
  default IRef addWatch(@Nullable Object key, IFn callback) {
    getStore().addWatch(this, key, callback);
    return this;
  }

  @Override
  default IRef removeWatch(@Nullable Object key) {
    getStore().removeWatch(this, key);
    return this;
  }

  @Override
  default @Nullable IPersistentMap meta() {
    return getStore().readMetadata(this);
  }

  @Override
  default @Nullable IPersistentMap alterMeta(IFn function, @Nullable ISeq arguments) {
    return (IPersistentMap)
        getStore()
            .execute(Procedure.ALTER_METADATA, this, Handles.toArguments(function, arguments));
  }

  @Override
  default @Nullable IPersistentMap resetMeta(@Nullable IPersistentMap metadata) {
    getStore().execute(Procedure.RESET_METADATA, this, metadata);
    return metadata;
  }
}
