package lockstep.sandbox.transaction;

import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.handle.AtomHandle;
import lockstep.handle.ChannelHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.Prediction;
import lockstep.handle.Procedure;
import lockstep.handle.PutOptions;
import lockstep.handle.RefHandle;
import lockstep.handle.ReferenceHandle;
import lockstep.handle.Store;
import lockstep.handle.Transactions;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.SandboxError;
import lockstep.value.Handle;
import lockstep.value.HandleResolver;
import lockstep.value.IncompatibleRecordException;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueLimitException;
import org.jspecify.annotations.Nullable;

/**
 * The store of every handle in the sandbox. Handles outlive a run when a bundle holds them, so it
 * delegates to the transaction of the calling thread.
 */
final class TransactionStore implements Store, HandleResolver, Transactions.Runner {
  @SuppressWarnings("ThreadLocalUsage") // There is one instance.
  private final ThreadLocal<@Nullable Transaction> currentTransaction = new ThreadLocal<>();

  void setCurrentTransaction(@Nullable Transaction transaction) {
    currentTransaction.set(transaction);
  }

  boolean offerOutput(List<?> output) {
    Transaction transaction = currentTransaction.get();
    return transaction != null && transaction.offerOutput(output);
  }

  private Transaction getTransaction() {
    Transaction transaction = currentTransaction.get();
    if (transaction == null) {
      throw Guard.refuse("shipped code uses a handle while its bundle is loading.");
    }
    return transaction;
  }

  @Override
  public Handle resolveHandle(ObjectKind kind, ObjectName name) {
    return switch (kind) {
      case ATOM -> new AtomHandle<>(this, name);
      case REF -> new RefHandle<>(this, name);
      case CHANNEL -> new Channel(this, name, false);
    };
  }

  @Override
  public Store getStore() {
    return this;
  }

  @Override
  public @Nullable Object run(Object body, @Nullable Prediction prediction) {
    return getTransaction().runNestedDosync(body);
  }

  @Override
  public @Nullable Object readValue(ReferenceHandle<?> target) {
    try {
      return getTransaction().readValue(target);
    } catch (RuntimeException e) {
      throw abortIfRefusal(e);
    }
  }

  @Override
  public @Nullable IPersistentMap readMetadata(ReferenceHandle<?> target) {
    try {
      return getTransaction().readMetadata(target);
    } catch (RuntimeException e) {
      throw abortIfRefusal(e);
    }
  }

  @Override
  public boolean hasValidator(ReferenceHandle<?> target) {
    ObjectState state = getTransaction().findPresentState(target);
    return state != null && state.hasValidator();
  }

  @Override
  public @Nullable Object execute(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object... arguments) {
    try {
      return getTransaction().executeNested(procedure, target, arguments);
    } catch (RuntimeException e) {
      throw abortIfRefusal(e);
    }
  }

  /** Returns {@code exception}, unless it refuses a value. No {@code catch} may receive that. */
  private static RuntimeException abortIfRefusal(RuntimeException exception) {
    if (exception instanceof ValueLimitException
        || (exception instanceof LockstepException own
            && own.getType() == ErrorType.LIMIT_EXCEEDED)) {
      throw Guard.exceedLimit(exception.getMessage() + ".");
    } else if (exception instanceof UnencodableValueException
        || exception instanceof IncompatibleRecordException) {
      throw Guard.refuse(exception.getMessage() + ".");
    }
    return exception;
  }

  @Override
  public CompletableFuture<@Nullable Object> readValueAsync(ReferenceHandle<?> target) {
    throw createRefusal("an asynchronous read", target);
  }

  @Override
  public CompletableFuture<@Nullable Object> executeAsync(
      Procedure procedure, ReferenceHandle<?> target, @Nullable Object... arguments) {
    throw createRefusal("an asynchronous write", target);
  }

  @Override
  public ChannelHandle openChannel(
      String name,
      @Nullable Object buffer,
      @Nullable IFn transducer,
      @Nullable IFn exceptionHandler,
      @Nullable Duration ttl) {
    Channel channel = new Channel(this, Handles.parseName(name), false);
    if (transducer != null) {
      throw createRefusal("adding a transducer", channel);
    }
    return channel;
  }

  @Override
  public void addWatch(ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    throw createRefusal("adding a watch", target);
  }

  @Override
  public CompletableFuture<@Nullable Void> addWatchAsync(
      ReferenceHandle<?> target, @Nullable Object key, IFn callback) {
    throw createRefusal("adding a watch", target);
  }

  @Override
  public void removeWatch(ReferenceHandle<?> target, @Nullable Object key) {
    throw createRefusal("removing a watch", target);
  }

  @Override
  public IPersistentMap getWatches(ReferenceHandle<?> target) {
    throw createRefusal("listing the watches", target);
  }

  private static SandboxError createRefusal(String operation, Handle target) {
    return Guard.refuse(
        target
            + ": "
            + operation
            + " is possible only in a client; move it out of the shipped function.");
  }

  /** A channel as a shipped function sees it. */
  private record Channel(TransactionStore store, ObjectName name, boolean isAutoAck)
      implements ChannelHandle {
    @Override
    public Handle withAutoAck() {
      return new Channel(store, name, true);
    }

    @Override
    public ObjectKind getKind() {
      return ObjectKind.CHANNEL;
    }

    @Override
    public ObjectName getObjectName() {
      return name;
    }

    @Override
    public void acknowledge(@Nullable Object value) {
      store.getTransaction().getDeliveryEffects(name, "lsa/ack!").acknowledge(this, value);
    }

    @Override
    public boolean putInTransaction(Object value, PutOptions options) {
      try {
        return store.getTransaction().getPutEffects(name).put(this, value, options);
      } catch (RuntimeException e) {
        throw abortIfRefusal(e);
      }
    }

    @Override
    public boolean isHeld(@Nullable Object value) {
      return store.getTransaction().getDeliveryEffects(name, "lsa/held?").isHeld(this, value);
    }

    @Override
    public void setTtl(@Nullable Duration ttl) {
      throw createRefusal("setting the TTL of a channel", this);
    }

    @Override
    public void delete() {
      throw createRefusal("deleting a channel", this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Channel channel && name.equals(channel.name);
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
}
