package lockstep.handle;

import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.IRef;
import clojure.lang.ISeq;
import clojure.lang.Ref;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * A replicated ref, which only a transaction can write. It extends {@link Ref} because {@code
 * clojure.core/alter} and its relatives require that class; the inherited state is unused.
 */
// Ref's synchronized methods guard the inherited state.
@SuppressWarnings("UnsynchronizedOverridesSynchronized")
public final class RefHandle<T extends @Nullable Object> extends Ref implements ReferenceHandle<T> {
  private final Store store;
  private final ObjectName name;

  public RefHandle(Store store, ObjectName name) {
    super(null);
    this.store = store;
    this.name = name;
  }

  @Override
  public Store getStore() {
    return store;
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.REF;
  }

  @Override
  public ObjectName getObjectName() {
    return name;
  }

  /** In a transaction, replaces the value with the result of {@code function} and returns it. */
  public T update(UpdateFunction<T> function) {
    return Handles.castValue(store.execute(Procedure.ALTER, this, function));
  }

  /** In a transaction, sets and returns {@code newValue}. */
  @Override
  public @Nullable Object set(@Nullable Object newValue) {
    store.execute(Procedure.REF_SET, this, newValue);
    return newValue;
  }

  @Override
  public @Nullable Object alter(IFn function, @Nullable ISeq arguments) {
    return store.execute(Procedure.ALTER, this, Handles.toArguments(function, arguments));
  }

  @Override
  public @Nullable Object commute(IFn function, @Nullable ISeq arguments) {
    return store.execute(Procedure.COMMUTE, this, Handles.toArguments(function, arguments));
  }

  @Override
  public void touch() {
    store.execute(Procedure.ENSURE, this);
  }

  @Override
  public @Nullable Object deref() {
    return ReferenceHandle.super.deref();
  }

  @Override
  public void setValidator(@Nullable IFn validator) {
    ReferenceHandle.super.setValidator(validator);
  }

  @Override
  public @Nullable IFn getValidator() {
    return ReferenceHandle.super.getValidator();
  }

  @Override
  public IPersistentMap getWatches() {
    return ReferenceHandle.super.getWatches();
  }

  @Override
  public IRef addWatch(@Nullable Object key, IFn callback) {
    return ReferenceHandle.super.addWatch(key, callback);
  }

  @Override
  public IRef removeWatch(@Nullable Object key) {
    return ReferenceHandle.super.removeWatch(key);
  }

  @Override
  public @Nullable IPersistentMap meta() {
    return ReferenceHandle.super.meta();
  }

  @Override
  public @Nullable IPersistentMap alterMeta(IFn function, @Nullable ISeq arguments) {
    return ReferenceHandle.super.alterMeta(function, arguments);
  }

  @Override
  public @Nullable IPersistentMap resetMeta(@Nullable IPersistentMap metadata) {
    return ReferenceHandle.super.resetMeta(metadata);
  }

  /** Orders handles by name and then cluster, so that the order is the same in every process. */
  @Override
  public int compareTo(Ref other) {
    if (!(other instanceof RefHandle<?> handle)) {
      return super.compareTo(other);
    }
    int order = name.compareTo(handle.name);
    return order != 0 ? order : Handles.compareClusters(store, handle.store);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RefHandle<?> handle
        && name.equals(handle.name)
        && Handles.isSameCluster(store, handle.store);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return Handles.describe(this);
  }
}
