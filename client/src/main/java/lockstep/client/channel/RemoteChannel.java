package lockstep.client.channel;

import clojure.lang.IFn;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import lockstep.client.core.ClientCore;
import lockstep.client.delivery.DeliveryLease;
import lockstep.client.delivery.DeliveryState;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.LocalTransaction;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.runtime.PendingResult;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.ClientSession;
import lockstep.handle.ChannelHandle;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LaggedException;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.handle.Store;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TimeToLive;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.ValueState;
import org.jspecify.annotations.Nullable;

/**
 * A handle to a channel in the cluster. Handles are equal by cluster, name and transducer, and can
 * be stored in atoms or sent on channels. Thread-safe.
 *
 * <p>{@link #put} and {@link #take} wait without a timeout, also while the shard is unavailable.
 * The other operations have the client's timeout, and throw {@link LockstepException}.
 */
public final class RemoteChannel<T> implements ChannelHandle {
  public static final int MAX_BATCH_SIZE = 4096;

  /** Keeps a value that this client cannot decode from blocking the values behind it. */
  private static final Duration UNDECODABLE_VALUE_DELAY = Duration.ofSeconds(5);

  /** What a take through a handle yields, and who acknowledges it. */
  enum TakeMode {
    VALUES,
    AUTO_ACK,
    DELIVERIES
  }

  final Channels channels;
  final ChannelWriter writer;
  private final ObjectName name;
  private final TakeMode takeMode;
  volatile boolean isPromise;

  /** Whether the shard has told this handle the value of {@link #isPromise}. */
  volatile boolean isKindKnown;

  /** The mean decoded size in the last batch. The next asks only for as many such values as fit. */
  private volatile int batchValueBytes;

  RemoteChannel(Channels channels, ObjectName name, ChannelWriter writer, TakeMode takeMode) {
    this.channels = channels;
    this.name = name;
    this.takeMode = takeMode;
    this.writer = writer;
  }

  /** Returns a handle that acknowledges each value as it is taken. A crash can lose the value. */
  @Override
  public RemoteChannel<T> withAutoAck() {
    return withTakeMode(TakeMode.AUTO_ACK);
  }

  /** Returns a handle whose core.async takes yield the {@link Delivery} in place of its value. */
  public RemoteChannel<T> withDeliveries() {
    return withTakeMode(TakeMode.DELIVERIES);
  }

  private RemoteChannel<T> withTakeMode(TakeMode mode) {
    RemoteChannel<T> handle = new RemoteChannel<>(channels, name, writer, mode);
    handle.isPromise = isPromise;
    handle.isKindKnown = isKindKnown;
    return handle;
  }

  boolean yieldsDeliveries() {
    return takeMode == TakeMode.DELIVERIES;
  }

  @Override
  public boolean isAutoAck() {
    return takeMode == TakeMode.AUTO_ACK;
  }

  /** Returns whether this handle has found its channel to be a promise channel. */
  public boolean isKnownPromise() {
    return isPromise;
  }

  /**
   * Returns a handle whose puts pass through the Clojure {@code transducer}, in this process.
   *
   * @param exceptionHandler gets what the transducer throws; a result other than null is put
   * @throws IllegalArgumentException unless {@code transducer} is composed of {@code map}, {@code
   *     filter}, {@code remove}, {@code keep}, {@code mapcat}, {@code cat} and {@code replace}
   */
  public RemoteChannel<T> withTransducer(IFn transducer, @Nullable IFn exceptionHandler) {
    ChannelWriter transducing =
        new ChannelWriter(channels, name, new PutTransducer(transducer, exceptionHandler));
    return new RemoteChannel<>(channels, name, transducing, takeMode);
  }

  @Override
  public ObjectName getObjectName() {
    return name;
  }

  /** Called to encode the handle, which would silently drop a transducer. */
  @Override
  public ObjectKind getKind() {
    if (writer.transducer != null) {
      throw new LockstepException(
          ErrorType.FUNCTION_REJECTED,
          "a handle to "
              + this
              + " that has a transducer works only in this process; in transactions"
              + " and stored values use a plain handle, as from (lsa/chan client name)");
    }
    return ObjectKind.CHANNEL;
  }

  @Override
  public Store getStore() {
    return channels.store;
  }

  void create(@Nullable ChannelBuffer buffer, TimeToLive ttl) {
    execute(
        new Operation.CreateChannel(name, buffer, ttl),
        "creating ",
        result -> {
          ChannelBuffer existing = ((Result.ChannelOpened) result).buffer();

          isPromise = existing.kind() == ChannelBuffer.Kind.PROMISE;
          isKindKnown = true;
          return this;
        });
  }

  /** {@code decoder} also gives the result of an outcome that is resolved later. */
  private <R extends @Nullable Object> R execute(
      Operation operation, String action, Function<Result, R> decoder) {
    LocalTransaction.checkClusterAccess(this);
    return channels.runtime.submit(operation, () -> action + this, decoder).await();
  }

  /** Removes the channel with all its values. */
  @Override
  public void delete() {
    startDeletion().await();
  }

  public CompletableFuture<@Nullable Void> deleteAsync() {
    return startDeletion().toFuture();
  }

  private PendingResult<@Nullable Void> startDeletion() {
    LocalTransaction.checkClusterAccess(this);
    if (TopicName.isSubscription(name)) {
      throw new IllegalArgumentException(
          this + " cannot be deleted as a channel; call unsubscribe! with its topic and its name");
    }
    // A later delivery may belong to a channel that has been created again.
    List<DeliveryLease> leases = channels.getHeldDeliveries().listLeases(name);
    Function<Result, @Nullable Void> decoder =
        result -> {
          leases.forEach(DeliveryLease::revokeUnlessPinned);
          return null;
        };
    return channels.runtime.submit(
        new Operation.DeleteChannel(name), () -> "deleting " + this, decoder);
  }

  /** Makes the shard {@link #delete} the channel once {@code ttl} has passed. Null is no limit. */
  @Override
  public void setTtl(@Nullable Duration ttl) {
    execute(
        new Operation.SetChannelTtl(name, TimeToLive.of(ttl)),
        "setting the TTL of ",
        Delivery::ignoreResult);
  }

  /** Refuses later puts, from any client. Values already put can still be taken. */
  public void close() {
    LocalTransaction.checkClusterAccess(this);
    writer.close().await();
  }

  /** Asks the shard whether the channel is closed. */
  public boolean isClosed() {
    LocalTransaction.checkClusterAccess(this);
    return writer.probeClosed();
  }

  /** Asks the shard for the channel's backlog. Throws {@code NOT_FOUND} if it does not exist. */
  public ChannelStatistics getStatistics() {
    return readStatistics(statistics -> statistics);
  }

  /** As {@link #getStatistics}. {@code converter} also applies to an outcome resolved later. */
  public <R> R readStatistics(Function<ChannelStatistics, R> converter) {
    return execute(
        new Operation.GetStatistics(name),
        "reading the statistics of ",
        result -> {
          if (result instanceof Result.Lagged lagged) {
            throw new LaggedException("reading the statistics of " + this, lagged.missedCount());
          }
          return converter.apply(((Result.Statistics) result).statistics());
        });
  }

  /**
   * Returns the oldest values in {@code state}, and changes nothing. A listing of large values ends
   * after 1 MiB per channel or partition. Throws {@code NOT_FOUND} if the channel does not exist.
   *
   * @param limit from 1 to 1,000
   */
  public List<PeekedValue<T>> peekValues(ValueState state, int limit) {
    return peekValues(state, limit, values -> values);
  }

  /**
   * As {@link #peekValues(ValueState, int)}, with a {@code converter} as in {@link
   * #readStatistics}.
   */
  public <R> R peekValues(
      ValueState state, int limit, Function<List<PeekedValue<T>>, R> converter) {
    return execute(
        new Operation.PeekValues(name, Objects.requireNonNull(state, "state"), limit),
        "listing the values of ",
        result -> {
          if (result instanceof Result.Lagged lagged) {
            throw new LaggedException("listing the values of " + this, lagged.missedCount());
          }
          return converter.apply(
              ((Result.Peeked) result)
                  .listing().entries().stream()
                      .map(entry -> new PeekedValue<T>(entry, channels.runtime))
                      .toList());
        });
  }

  /**
   * Changes the size of the buffer, for all clients, and drops no value. Waiting puts enter in
   * their order as far as there is room. An unbuffered channel gets a fixed buffer.
   *
   * @throws IllegalArgumentException unless {@code size} is positive
   * @throws LockstepException {@code FUNCTION_REJECTED} for a promise channel or a subscription,
   *     and for a dropping or sliding buffer that has more than {@code size} values, including its
   *     delayed puts
   */
  public void setBufferSize(int size) {
    execute(new Operation.SetBuffer(name, size), "setting the buffer of ", Delivery::ignoreResult);
  }

  /**
   * Continues this subscription at {@code start}, and revokes the deliveries that are held.
   *
   * @throws IllegalArgumentException if this is a plain channel
   */
  public void seek(StartPosition start) {
    if (!TopicName.isSubscription(name)) {
      throw new IllegalArgumentException(
          this + " is no subscription of a topic, so it cannot seek");
    }
    execute(
        new Operation.UseTopic(name, new TopicRequest.Seek(start.epochMillis())),
        "seeking ",
        Delivery::ignoreResult);
  }

  /**
   * Puts {@code value}, waiting while the buffer is full. Returns false if it is closed. An
   * interrupt withdraws a waiting put, which throws {@code UNAVAILABLE}, or {@code OUTCOME_UNKNOWN}
   * if the shard does not answer within 5 s.
   */
  public boolean put(T value) {
    return put(value, PutOptions.DEFAULTS);
  }

  /** Like {@link #put(Object)}, with a delay or an ordering key. */
  public boolean put(T value, PutOptions options) {
    LocalTransaction.checkClusterAccess(this);
    return writer.putAndWait(value, options, /* acceptsRefusal= */ false);
  }

  /** Like {@link #put}. The puts of one client reach the channel in order. */
  public CompletableFuture<Boolean> putAsync(T value) {
    return putAsync(value, PutOptions.DEFAULTS);
  }

  public CompletableFuture<Boolean> putAsync(T value, PutOptions options) {
    LocalTransaction.checkClusterAccess(this);
    PendingResult<Boolean> pending = channels.runtime.createPendingResult();
    writer.put(value, options, /* isCallerWaiting= */ false, pending::complete);
    return pending.toFuture();
  }

  /** Puts {@code value} if that needs no waiting, and returns whether it did. */
  public boolean offer(T value) {
    LocalTransaction.checkClusterAccess(this);
    return Boolean.TRUE.equals(writer.offer(value, /* resultIfFull= */ false));
  }

  @Override
  public boolean putInTransaction(Object value, PutOptions options) {
    LocalTransaction.checkClusterAccess(this);
    return writer.putAndWait(value, options, /* acceptsRefusal= */ true);
  }

  /**
   * Waits for a value. Returns null once the channel is closed and has none left. If a value is
   * already under way at an interrupt, this returns it, and the thread stays interrupted.
   */
  public @Nullable Delivery<T> take() throws InterruptedException {
    return take(Duration.ofNanos(Long.MAX_VALUE));
  }

  /**
   * Like {@link #take()}, but also returns null after {@code timeout}, once the shard has confirmed
   * that no value is under way.
   */
  public @Nullable Delivery<T> take(Duration timeout) throws InterruptedException {
    return accept(awaitTake(timeout));
  }

  /**
   * Waits for one value as {@link #take(Duration)} does, and returns it with those that are ready
   * behind it. That takes one or two round trips. A value that cannot be decoded is given back, and
   * its error goes to the uncaught exception handler. A batch ends where the budget for taken
   * values is full.
   *
   * @param maxCount from 1 to {@link #MAX_BATCH_SIZE}
   * @return no delivery after {@code timeout}, and null once the channel is closed and has none
   *     left
   */
  public @Nullable List<Delivery<T>> takeBatch(int maxCount, Duration timeout)
      throws InterruptedException {
    if (maxCount < 1 || maxCount > MAX_BATCH_SIZE) {
      throw new IllegalArgumentException(
          "a batch take has a maxCount from 1 to " + MAX_BATCH_SIZE + ", not " + maxCount);
    }
    long startNanos = System.nanoTime();
    while (true) {
      long freeCount = getDeliveryBudget().countFreeItems(batchValueBytes);
      List<TakeOutcome> outcomes =
          BatchTake.awaitOutcomes(
              this,
              (int) Math.max(1, Math.min(maxCount, freeCount)),
              timeout.minusNanos(System.nanoTime() - startNanos));
      List<Delivery<T>> deliveries = BatchTake.decodeValues(this, outcomes);
      deliveries.stream()
          .mapToLong(delivery -> delivery.heapBytes)
          .average()
          .ifPresent(meanBytes -> batchValueBytes = (int) meanBytes);
      TakeOutcome first = outcomes.get(0);
      if (!deliveries.isEmpty() || first instanceof TakeOutcome.Empty) {
        return deliveries;
      } else if (!(first instanceof TakeOutcome.Taken)) {
        var unused = accept(first);
        return null;
      }
    }
  }

  /** Throws if the client is closed, or has no memory for a further take. */
  void requireTakeAdmission() {
    channels.requireOpen(this::describeTake);
    ClientRuntime.throwIfRefused(
        channels.core.getBudget().requests.forHolder(name).findRefusal(), this::describeTake);
    ClientRuntime.throwIfRefused(getDeliveryBudget().findRefusal(), this::describeTake);
  }

  /** Returns what the values that were taken from this channel are charged to. */
  public ClientMemoryBudget.Share getDeliveryBudget() {
    return channels.core.getBudget().deliveries.forHolder(name);
  }

  private String describeTake() {
    return "a take from " + this;
  }

  /** Takes a value. The timeout or an interrupt cancels the take, unless a value is under way. */
  TakeOutcome awaitTake(Duration timeout) throws InterruptedException {
    return BatchTake.awaitOutcomes(this, 1, timeout).get(0);
  }

  /**
   * Like {@link #take()}. Cancelling the future, or a timeout on it, withdraws the take, which
   * waits for the shard. If {@code cancel} returns false, the future has a result to handle.
   *
   * <p>{@code cancel}, {@code complete} and {@code completeExceptionally} block for one round trip,
   * or during an outage until the shard returns or the client is closed. {@code completeAsync},
   * {@code obtrudeValue} and {@code obtrudeException} cannot wait, so they throw {@link
   * UnsupportedOperationException}.
   */
  public CompletableFuture<@Nullable Delivery<T>> takeAsync() {
    return TakeFuture.startTake(this);
  }

  Cancellable startTake(Consumer<TakeOutcome> receiver) {
    LocalTransaction.checkClusterAccess(this);
    return channels.core.take(name, TakeOutcome.createHandler(receiver));
  }

  /** Takes a value if that needs no waiting, and otherwise returns null. */
  public @Nullable Delivery<T> poll() {
    LocalTransaction.checkClusterAccess(this);
    CompletableFuture<TakeOutcome> outcome = new ParkingFuture<>();
    channels.core.poll(
        name, channels.runtime.getTimeoutNanos(), TakeOutcome.createHandler(outcome::complete));
    return accept(outcome.join());
  }

  /** Hands what a take got to the application. A value that cannot be decoded is given back. */
  @Nullable Delivery<T> accept(TakeOutcome outcome) {
    if (outcome instanceof TakeOutcome.Failed failed) {
      throw channels.runtime.createException(failed.failure(), describeTake(), result -> null);
    }
    if (!(outcome instanceof TakeOutcome.Taken taken)) {
      return null;
    }
    try {
      return decode(taken);
    } catch (RuntimeException | Error e) {
      giveBackUndecodable(taken);
      throw e;
    }
  }

  /** Returns null, after reporting the error, for a value that this process cannot decode. */
  @Nullable Delivery<T> decodeOrSkip(TakeOutcome.Taken taken) {
    try {
      return decode(taken);
    } catch (Throwable e) {
      UncaughtErrors.reportError(e);
      giveBackUndecodable(taken);
      return null;
    }
  }

  private void giveBackUndecodable(TakeOutcome.Taken taken) {
    submitUnanswered(new Operation.DelayedNack(taken.delivered().id(), UNDECODABLE_VALUE_DELAY));
  }

  private Delivery<T> decode(TakeOutcome.Taken taken) {
    Delivery<T> delivery = Deliveries.createDelivery(this, taken, null, /* isHandled= */ false);
    if (isAutoAck() && !delivery.getId().isPromised()) {
      submitUnanswered(new Operation.Ack(delivery.getId()));
    }
    return delivery;
  }

  /** Submits an ack or a nack that can fail only if the delivery was revoked, which settles it. */
  void submitUnanswered(Operation operation) {
    channels.core.submit(operation, null, ClientCore.NO_TIMEOUT, ClientSession.IGNORING_HANDLER);
  }

  @Override
  public void acknowledge(@Nullable Object value) {
    settle(value, Operation.Ack::new).await();
  }

  public CompletableFuture<@Nullable Void> acknowledgeAsync(@Nullable Object value) {
    return settle(value, Operation.Ack::new).toFuture();
  }

  /** Gives back the delivery that {@link #acknowledge} would select. */
  public void reject(@Nullable Object value) {
    settle(value, id -> new Operation.Nack(id, true)).await();
  }

  /** Like {@link #reject(Object)}, with the delay of {@link Delivery#nack(Duration)}. */
  public void reject(@Nullable Object value, Duration delay) {
    long delayMillis = Operation.DelayedNack.convertToMillis(delay);
    settle(value, id -> new Operation.DelayedNack(id, delayMillis)).await();
  }

  private PendingResult<@Nullable Void> settle(
      @Nullable Object value, Function<DeliveryId, Operation> operationFactory) {
    LocalTransaction.checkClusterAccess(this);
    DeliveryLease lease = Settlements.selectLease(this, value);
    if (lease == null) {
      PendingResult<@Nullable Void> pending = channels.runtime.createPendingResult();
      pending.complete(() -> null);
      return pending;
    }
    return Settlements.settle(this, lease, operationFactory.apply(lease.getId()));
  }

  @Override
  public boolean isHeld(@Nullable Object value) {
    LocalTransaction.checkClusterAccess(this);
    DeliveryLease lease = Settlements.selectLease(this, value);
    return lease != null && Settlements.isHeld(this, lease);
  }

  /** Returns the held delivery that {@link #acknowledge} would finish. */
  public Delivery<?> getDelivery(Object value) {
    DeliveryLease lease = Settlements.selectLease(this, value);
    if (lease == null) {
      throw new LockstepException(
          ErrorType.DELIVERY_REVOKED, "a taker does not hold the value of promise " + this);
    } else if (lease.getState() != DeliveryState.HELD) {
      throw Settlements.createNotHeldException(this, lease);
    }
    return value instanceof Delivery<?> delivery
        ? delivery
        : new Delivery<>(this, lease, Handles.castValue(value), /* heapBytes= */ 0);
  }

  /**
   * Returns whether {@code lease} is of this channel. Any client of the cluster may have taken it.
   */
  public boolean isSourceOf(DeliveryLease lease) {
    return TopicName.isSource(lease.getId().channel(), name)
        && lease.getDetails().clusterId() == channels.core.getClusterId();
  }

  /** Runs {@code handler} on the channel's values until the result is closed. */
  public ChannelConsumer consume(DeliveryHandler<T> handler, ConsumerOptions options) {
    LocalTransaction.checkClusterAccess(this);
    if (isAutoAck()) {
      throw new IllegalArgumentException(
          "consume acknowledges by itself; pass a handle to " + this + " without auto-ack");
    } else if (hasSameName(options.findDeadLetterChannel())) {
      throw new IllegalArgumentException(
          this + " cannot be its own dead-letter channel; use another, or unlimited attempts");
    }
    return channels.consumerFactory.startConsumer(new ChannelSource<>(this), handler, options);
  }

  /** An absent channel behaves as a closed one. */
  static boolean isClosedResult(Result result) {
    return result instanceof Result.Closed
        || (result instanceof Result.Failed failed && failed.kind() == FailureKind.NOT_FOUND);
  }

  /** Returns whether {@code other} has this name in the same cluster. */
  boolean hasSameName(@Nullable RemoteChannel<?> other) {
    return other != null
        && name.equals(other.name)
        && Handles.isSameCluster(getStore(), other.getStore());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RemoteChannel<?> channel
        && hasSameName(channel)
        && Objects.equals(writer.transducer, channel.writer.transducer);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return Handles.describe(ObjectKind.CHANNEL, name);
  }
}
