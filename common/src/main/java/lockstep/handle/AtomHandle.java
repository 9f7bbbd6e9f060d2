package lockstep.handle;

import clojure.lang.IAtom2;
import clojure.lang.IFn;
import clojure.lang.IPersistentVector;
import clojure.lang.ISeq;
import clojure.lang.RT;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/** A replicated atom. Each operation is linearizable, and joins the running transaction if any. */
public final class AtomHandle<T extends @Nullable Object> implements ReferenceHandle<T>, IAtom2 {
  private final Store store;
  private final ObjectName name;

  public AtomHandle(Store store, ObjectName name) {
    this.store = store;
    this.name = name;
  }

  @Override
  public Store getStore() {
    return store;
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.ATOM;
  }

  @Override
  public ObjectName getObjectName() {
    return name;
  }

  /** Replaces the value with the result of {@code function}, exactly once, and returns it. */
  public T update(UpdateFunction<T> function) {
    return Handles.castValue(store.execute(Procedure.SWAP, this, function));
  }

  public CompletableFuture<T> updateAsync(UpdateFunction<T> function) {
    return Handles.castResult(store.executeAsync(Procedure.SWAP, this, function));
  }

  /** As {@link #update}, but the server neither retains nor sends the new value. */
  public void updateVoid(UpdateFunction<T> function) {
    store.execute(Procedure.SWAP_VOID, this, function);
  }

  public CompletableFuture<@Nullable Void> updateVoidAsync(UpdateFunction<T> function) {
    return Handles.castResult(store.executeAsync(Procedure.SWAP_VOID, this, function));
  }

  /** As {@link #update}, but returns the previous value. */
  public T getAndUpdate(UpdateFunction<T> function) {
    try {
      return Handles.castValue(executeForValues(Procedure.SWAP_VALUES, function).nth(0));
    } catch (LockstepException e) {
      throw e.mapResult(values -> RT.nth(values, 0));
    }
  }

  @Override
  public @Nullable Object swap(IFn function) {
    return store.execute(Procedure.SWAP, this, function);
  }

  @Override
  public @Nullable Object swap(IFn function, Object argument) {
    return store.execute(Procedure.SWAP, this, function, argument);
  }

  @Override
  public @Nullable Object swap(IFn function, Object first, Object second) {
    return store.execute(Procedure.SWAP, this, function, first, second);
  }

  @Override
  public @Nullable Object swap(IFn function, Object first, Object second, ISeq rest) {
    return store.execute(Procedure.SWAP, this, toArguments(function, first, second, rest));
  }

  @Override
  public IPersistentVector swapVals(IFn function) {
    return executeForValues(Procedure.SWAP_VALUES, function);
  }

  @Override
  public IPersistentVector swapVals(IFn function, Object argument) {
    return executeForValues(Procedure.SWAP_VALUES, function, argument);
  }

  @Override
  public IPersistentVector swapVals(IFn function, Object first, Object second) {
    return executeForValues(Procedure.SWAP_VALUES, function, first, second);
  }

  @Override
  public IPersistentVector swapVals(IFn function, Object first, Object second, ISeq rest) {
    return executeForValues(Procedure.SWAP_VALUES, toArguments(function, first, second, rest));
  }

  /** Sets {@code newValue} if the current value equals {@code expectedValue} by Clojure's =. */
  @Override
  public boolean compareAndSet(@Nullable Object expectedValue, @Nullable Object newValue) {
    return Boolean.TRUE.equals(
        store.execute(Procedure.COMPARE_AND_SET, this, expectedValue, newValue));
  }

  public CompletableFuture<Boolean> compareAndSetAsync(T expectedValue, T newValue) {
    return Handles.castResult(
        store.executeAsync(Procedure.COMPARE_AND_SET, this, expectedValue, newValue));
  }

  /** Sets and returns {@code newValue}. */
  @Override
  public @Nullable Object reset(@Nullable Object newValue) {
    store.execute(Procedure.RESET, this, newValue);
    return newValue;
  }

  public CompletableFuture<T> resetAsync(T newValue) {
    return store.executeAsync(Procedure.RESET, this, newValue).thenApply(unused -> newValue);
  }

  @Override
  public IPersistentVector resetVals(Object newValue) {
    return executeForValues(Procedure.RESET_VALUES, newValue);
  }

  private IPersistentVector executeForValues(Procedure procedure, @Nullable Object... arguments) {
    return (IPersistentVector) Objects.requireNonNull(store.execute(procedure, this, arguments));
  }

  private static @Nullable Object[] toArguments(
      IFn function, Object first, Object second, ISeq rest) {
    return Handles.toArguments(function, RT.listStar(first, second, rest));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AtomHandle<?> handle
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
