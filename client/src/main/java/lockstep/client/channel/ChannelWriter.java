package lockstep.client.channel;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.client.core.Cancellable;
import lockstep.client.core.ClientCore;
import lockstep.client.core.ClientMemoryBudget;
import lockstep.client.core.PutReservation;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.OutcomeUnknownException;
import lockstep.client.runtime.PendingResult;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** The puts of one channel handle, with its transducer if it has one. Thread-safe. */
final class ChannelWriter {
  /** Gets, on the event loop, a supplier that returns false for a closed channel or throws. */
  interface PutListener {
    void handleOutcome(Supplier<Boolean> outcome);
  }

  /** A checked value, or null with a transducer, and the step that puts it in reserved room. */
  record ReservedPut(
      byte @Nullable [] encodedValue, BiConsumer<PutReservation, PutListener> action) {}

  /** Marks a put that fails during a shortage of disk or heap, where others wait. */
  record RefusalListener(PutListener delegate) implements PutListener {
    @Override
    public void handleOutcome(Supplier<Boolean> outcome) {
      delegate.handleOutcome(outcome);
    }
  }

  private final Channels channels;
  private final ClientRuntime runtime;
  private final ObjectName name;
  final @Nullable PutTransducer transducer;

  /** Whether the channel was closed when this handle last heard. It may have been recreated. */
  private volatile boolean wasClosed;

  ChannelWriter(Channels channels, ObjectName name, @Nullable PutTransducer transducer) {
    this.channels = channels;
    this.runtime = channels.runtime;
    this.name = name;
    this.transducer = transducer;
  }

  /** Returns a writer that shares the state of the transducer. */
  ChannelWriter copyWriter() {
    return new ChannelWriter(channels, name, transducer);
  }

  /** Returns whether this handle has seen the channel closed, and the shard confirms that. */
  boolean isKnownClosed() {
    try {
      return wasClosed && probeClosed();
    } catch (LockstepException e) {
      // The probe has no value, so its outcome must not be reported as that of a put.
      wasClosed = false;
      return false;
    }
  }

  String describePut() {
    return "a put on " + Handles.describe(ObjectKind.CHANNEL, name);
  }

  static void requireValue(@Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException("Can't put nil on channel");
    }
  }

  private byte[] encode(Object value, PutOptions options) {
    requireValue(value);
    byte[] encoded = runtime.encodeValue(value, this::describePut);
    if (!options.isDefault()) {
      encoded = options.wrapValue(encoded, key -> runtime.encodeValue(key, this::describePut));
    }
    if (encoded.length > Limits.MAX_VALUE_BYTES) {
      throw new LockstepException(
          ErrorType.LIMIT_EXCEEDED,
          describePut()
              + " has "
              + encoded.length
              + " bytes; the limit is "
              + Limits.MAX_VALUE_BYTES);
    }
    return encoded;
  }

  /** Throws if the client is closed, or its pending puts have filled their share of the budget. */
  private void requireAdmission(boolean isCallerWaiting) {
    channels.requireOpen(this::describePut);
    ClientMemoryBudget.Share share = channels.core.getBudget().puts;
    ClientRuntime.throwIfRefused(
        isCallerWaiting ? share.findRefusalOfWaitingCaller() : share.findRefusal(),
        this::describePut);
  }

  /**
   * Waits for a put. An interrupt withdraws it, unless it has passed through a transducer.
   *
   * @param acceptsRefusal see {@link RefusalListener}
   */
  boolean putAndWait(Object value, PutOptions options, boolean acceptsRefusal) {
    CompletableFuture<Supplier<Boolean>> outcome = new CompletableFuture<>();
    PendingResult<Boolean> pending = runtime.createPendingResult();
    var unused = outcome.thenAccept(pending::complete);
    PutListener listener =
        acceptsRefusal ? new RefusalListener(outcome::complete) : outcome::complete;
    Cancellable request = put(value, options, /* isCallerWaiting= */ true, listener);
    pending.setInterruptActions(
        request::cancel,
        () ->
            pending.complete(
                () -> {
                  throw runtime.createException(
                      ClientRuntime.createInterruptFailure(
                          outcome.thenApply(ChannelWriter::convertToResult)),
                      describePut(),
                      this::isAccepted);
                }));
    return pending.await();
  }

  private static Result convertToResult(Supplier<Boolean> outcome) {
    try {
      return outcome.get() ? new Result.Done() : new Result.Closed();
    } catch (OutcomeUnknownException e) {
      throw e;
    } catch (LockstepException e) {
      return new Result.NotApplied();
    }
  }

  /** {@code isCallerWaiting} tells whether the caller starts nothing else until this has ended. */
  Cancellable put(Object value, PutOptions options, boolean isCallerWaiting, PutListener listener) {
    requireValue(value);
    requireAdmission(isCallerWaiting);
    channels.parkedClauses.removeInactive(name);
    if (transducer == null) {
      return submit(new Operation.Put(name, encode(value, options)), createHandler(listener));
    }
    putTransformed(transducer, value, options, null, listener);
    // The outputs may hold the values of earlier puts.
    return () -> {};
  }

  /**
   * Puts a value with its envelope, past any transducer. Returns false if the channel is closed.
   */
  boolean putEncodedValue(byte[] encoded) {
    requireAdmission(/* isCallerWaiting= */ true);
    channels.parkedClauses.removeInactive(name);
    PendingResult<Boolean> pending = runtime.createPendingResult();
    submitEncodedValue(encoded, pending::complete);
    return pending.await();
  }

  private Cancellable submit(Operation operation, ResultHandler handler) {
    return channels.core.submit(operation, null, ClientCore.NO_TIMEOUT, handler);
  }

  /** Checks and encodes {@code value} now, for a later put in reserved room. */
  ReservedPut prepareReservedPut(Object value) {
    requireValue(value);
    requireAdmission(/* isCallerWaiting= */ true);
    PutTransducer putTransducer = transducer;
    if (putTransducer != null) {
      return new ReservedPut(
          null,
          (reservation, listener) ->
              putTransformed(putTransducer, value, PutOptions.DEFAULTS, reservation, listener));
    }
    byte[] encoded = encode(value, PutOptions.DEFAULTS);
    return new ReservedPut(
        encoded, (reservation, listener) -> reservation.put(encoded, createHandler(listener)));
  }

  /** Starts a put that has passed the admission, past any transducer. */
  void submitEncodedValue(byte[] encoded, PutListener listener) {
    submit(new Operation.Put(name, encoded), createHandler(listener));
  }

  private void putTransformed(
      PutTransducer putTransducer,
      Object value,
      PutOptions options,
      @Nullable PutReservation reservation,
      PutListener listener) {
    try {
      if (options.key() != null) {
        // Rejects an invalid key before the transducer retains the input and its options.
        var unused = encode(true, options);
      }
      synchronized (putTransducer) {
        if (!putTransducer.isComplete()) {
          putAll(
              encodeAll(putTransducer.transform(value, options), options), reservation, listener);
          return;
        }
      }
    } finally {
      if (reservation != null) {
        reservation.cancel();
      }
      closeIfTerminated(putTransducer);
    }
    putAll(List.of(), null, outcome -> listener.handleOutcome(() -> requireClosed(outcome)));
  }

  /**
   * Closes the channel once after early termination. Every put calls this, so that none overtakes
   * the close.
   */
  private void closeIfTerminated(PutTransducer putTransducer) {
    if (!putTransducer.isClosePending()) {
      return;
    }
    // Holding the monitor of putTransducer here could deadlock with another handle's termination.
    boolean hasOtherOutputs = channels.transducers.flushChannel(name, putTransducer);
    synchronized (putTransducer) {
      if (putTransducer.isClosePending()) {
        wasClosed = true;
        submit(
            new Operation.CloseChannel(name, hasOtherOutputs), createHandler(this::reportIfFailed));
        putTransducer.clearPendingClose();
      }
    }
  }

  private List<byte[]> encodeAll(List<Object> outputs, PutOptions options) {
    return outputs.stream().map(output -> encode(output, options)).toList();
  }

  private boolean requireClosed(Supplier<Boolean> isOpen) {
    if (isOpen.get()) {
      throw new IllegalStateException(
          describePut()
              + " failed with no effect: the channel is open, but the transducer of this handle has"
              + " completed; get a new handle from lsa/chan");
    }
    return false;
  }

  /** Puts {@code outputs} in order, once there is room for one. Without any it does not wait. */
  private void putAll(
      List<byte[]> outputs, @Nullable PutReservation reservation, PutListener listener) {
    List<List<byte[]>> batches = PutBatches.split(outputs);
    ResultHandler handler = createHandler(combineOutcomes(batches.size(), listener));
    if (reservation == null) {
      submit(new Operation.PutAll(name, batches.get(0), 0, false), handler);
    } else {
      reservation.putAll(batches.get(0), handler);
    }
    for (List<byte[]> batch : batches.subList(1, batches.size())) {
      submit(new Operation.PutAll(name, batch, 0, true), handler);
    }
  }

  /** Returns a listener that tells {@code listener} whether all of {@code count} puts succeeded. */
  private static PutListener combineOutcomes(int count, PutListener listener) {
    Queue<Supplier<Boolean>> outcomes = new ConcurrentLinkedQueue<>();
    AtomicInteger remainingCount = new AtomicInteger(count);
    return outcome -> {
      outcomes.add(outcome);
      if (remainingCount.decrementAndGet() == 0) {
        listener.handleOutcome(() -> outcomes.stream().allMatch(Supplier::get));
      }
    };
  }

  /** Ends a put that has no caller to tell that its value is not in the channel. */
  void reportIfDropped(Supplier<Boolean> outcome) {
    if (Boolean.FALSE.equals(reportIfFailed(outcome))) {
      reportError(
          new IllegalStateException(
              describePut()
                  + " dropped its value after the call had returned, because the channel is closed"
                  + " or deleted; use >!!, >! or a callback to get the result"));
    }
  }

  private @Nullable Boolean reportIfFailed(Supplier<Boolean> outcome) {
    try {
      return outcome.get();
    } catch (RuntimeException e) {
      reportError(e);
      return null;
    }
  }

  private void reportError(Throwable error) {
    runtime.getPortExecutor().execute(() -> UncaughtErrors.reportError(error));
  }

  ResultHandler createHandler(PutListener listener) {
    return createHandler(listener, /* isFinalOutput= */ false);
  }

  private ResultHandler createHandler(PutListener listener, boolean isFinalOutput) {
    return new ResultHandler() {
      @Override
      public boolean isAwaitedOnClose() {
        return isFinalOutput;
      }

      @Override
      public boolean acceptsRefusal() {
        // A transducer's outputs must not be put in part.
        return listener instanceof RefusalListener && transducer == null;
      }

      @Override
      public void handleResult(Result result) {
        listener.handleOutcome(() -> isAccepted(result));
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        listener.handleOutcome(
            () -> {
              throw createException(failure, describePut(), ChannelWriter.this::isAccepted);
            });
      }
    };
  }

  private boolean isAccepted(Result result) {
    if (RemoteChannel.isClosedResult(result)) {
      wasClosed = true;
      return false;
    }
    return runtime.requireSuccess(result) instanceof Result.Done;
  }

  /**
   * Returns true if it put {@code value}, false if the channel is closed, and else {@code
   * resultIfFull}.
   */
  @Nullable Boolean offer(Object value, @Nullable Boolean resultIfFull) {
    channels.parkedClauses.removeInactive(name);
    if (transducer == null) {
      Function<Result, @Nullable Boolean> decoder =
          result ->
              result instanceof Result.WouldBlock
                  ? resultIfFull
                  : Boolean.valueOf(isAccepted(result));
      Operation offer = new Operation.Offer(name, encode(value, PutOptions.DEFAULTS));
      return execute(offer, this::describePut, decoder).await();
    }
    ReservedPut reservedPut = prepareReservedPut(value);
    ReserveOutcome outcome = reserveNow();
    if (outcome instanceof ReserveOutcome.Granted granted) {
      PendingResult<Boolean> pending = runtime.createPendingResult();
      reservedPut.action().accept(granted.reservation(), pending::complete);
      return pending.await();
    }
    return outcome instanceof ReserveOutcome.Closed ? Boolean.FALSE : resultIfFull;
  }

  /** Runs {@code operation} with the client's timeout; an absent channel counts as closed. */
  private <R extends @Nullable Object> PendingResult<R> execute(
      Operation operation, Supplier<String> subject, Function<Result, R> decoder) {
    PendingResult<R> pending = runtime.createPendingResult();
    channels.core.submit(
        operation,
        null,
        runtime.getTimeoutNanos(),
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            pending.complete(
                () -> decoder.apply(runtime.requireSuccess(convertAbsentToClosed(result))));
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            pending.complete(
                () -> {
                  throw createException(failure, subject.get(), decoder);
                });
          }
        });
    return pending;
  }

  private static Result convertAbsentToClosed(Result result) {
    return RemoteChannel.isClosedResult(result) ? new Result.Closed() : result;
  }

  private LockstepException createException(
      RequestFailure failure,
      String subject,
      Function<Result, ? extends @Nullable Object> decoder) {
    return runtime.createException(
        failure.mapResolution(result -> result.thenApply(ChannelWriter::convertAbsentToClosed)),
        subject,
        decoder);
  }

  /** Reserves room without parking. Throws if the shard does not answer within the timeout. */
  private ReserveOutcome reserveNow() {
    ReserveOutcome outcome = startReserving(runtime.getTimeoutNanos()).join();
    if (outcome instanceof ReserveOutcome.Failed failed) {
      throw ClientRuntime.createException(failed.failure(), describePut());
    }
    return outcome;
  }

  CompletableFuture<ReserveOutcome> startReserving(long timeoutNanos) {
    CompletableFuture<ReserveOutcome> outcome = new CompletableFuture<>();
    channels.core.reserve(
        name, false, timeoutNanos, ReserveOutcome.createHandler(outcome::complete));
    return outcome;
  }

  boolean probeClosed() {
    Operation emptyPut = new Operation.PutAll(name, List.of(), 0, false);
    boolean isClosed = execute(emptyPut, this::describePut, RemoteChannel::isClosedResult).await();
    wasClosed = isClosed;
    return isClosed;
  }

  /**
   * Puts the transducer's final outputs, even if the buffer is full, and restarts it. Returns
   * whether there were any.
   */
  boolean flushTransducer() {
    PutTransducer putTransducer = Objects.requireNonNull(transducer);
    synchronized (putTransducer) {
      try {
        List<byte[]> outputs = encodeAll(putTransducer.restart(), putTransducer.getLastOptions());
        if (!outputs.isEmpty()) {
          for (List<byte[]> batch : PutBatches.split(outputs)) {
            submit(
                new Operation.PutAll(name, batch, 0, true),
                createHandler(this::reportIfDropped, /* isFinalOutput= */ true));
          }
        }
        return !outputs.isEmpty();
      } catch (RuntimeException e) {
        reportError(e);
        return false;
      }
    }
  }

  /** Puts the final outputs of this client's transducers, and closes the channel. */
  PendingResult<@Nullable Void> close() {
    channels.parkedClauses.removeInactive(name);
    boolean hasOtherOutputs = channels.transducers.flushChannel(name, transducer);
    if (transducer == null) {
      return submitClose(hasOtherOutputs);
    }
    synchronized (transducer) {
      List<byte[]> outputs = encodeAll(transducer.complete(), transducer.getLastOptions());
      if (!outputs.isEmpty()) {
        putAll(outputs, null, this::reportIfDropped);
      }
      return submitClose(hasOtherOutputs || !outputs.isEmpty());
    }
  }

  private PendingResult<@Nullable Void> submitClose(boolean flushesPuts) {
    wasClosed = true;
    return execute(
        new Operation.CloseChannel(name, flushesPuts),
        () -> "closing " + Handles.describe(ObjectKind.CHANNEL, name),
        Delivery::ignoreResult);
  }
}
