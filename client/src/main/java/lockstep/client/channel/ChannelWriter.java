package lockstep.client.channel;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.client.core.ClientCore;
import lockstep.client.core.PutReservation;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.OutcomeUnknownException;
import lockstep.client.runtime.ParkingFuture;
import lockstep.client.runtime.PendingResult;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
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

  /** A checked put of {@code byteCount} encoded bytes; {@code action} puts it in reserved room. */
  record ReservedPut(int byteCount, BiConsumer<PutReservation, PutListener> action) {}

  /** Marks a put that fails under disk or heap pressure, where others wait. */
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
  private final AtomicBoolean wasClosed = new AtomicBoolean();

  ChannelWriter(Channels channels, ObjectName name, @Nullable PutTransducer transducer) {
    this.channels = channels;
    this.runtime = channels.runtime;
    this.name = name;
    this.transducer = transducer;
  }

  /** Returns whether this handle has seen the channel closed, and the shard confirms that. */
  boolean isKnownClosed() {
    try {
      return wasClosed.get() && probeClosed();
    } catch (LockstepException e) {
      // The probe has no value, so its outcome must not be reported as that of a put.
      wasClosed.set(false);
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

  private byte[] encode(@Nullable Object value, PutOptions options) {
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
    ClientMemoryBudget.Share share = channels.core.getBudget().puts.forHolder(name);
    ClientRuntime.throwIfRefused(
        isCallerWaiting ? share.findRefusalOfWaitingCaller() : share.findRefusal(),
        this::describePut);
  }

  /**
   * Waits for a put. An interrupt withdraws it.
   *
   * @param acceptsRefusal see {@link RefusalListener}
   */
  boolean putAndWait(Object value, PutOptions options, boolean acceptsRefusal) {
    CompletableFuture<Supplier<Boolean>> outcome = new ParkingFuture<>();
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
    Operation put =
        transducer == null
            ? new Operation.Put(name, encode(value, options))
            : new Operation.PutAll(name, transformInput(transducer, value, options), 0);
    return submit(put, createHandler(listener));
  }

  private List<byte[]> transformInput(PutTransducer transducer, Object input, PutOptions options) {
    return transducer.transformInput(input, output -> encode(output, options));
  }

  /**
   * Puts a value with its envelope, past any transducer. Returns false if the channel is closed.
   */
  boolean putEncodedValue(byte[] encoded) {
    requireAdmission(/* isCallerWaiting= */ true);
    PendingResult<Boolean> pending = runtime.createPendingResult();
    submit(new Operation.Put(name, encoded), createHandler(pending::complete));
    return pending.await();
  }

  private Cancellable submit(Operation operation, ResultHandler handler) {
    return channels.core.submit(operation, null, ClientCore.NO_TIMEOUT, handler);
  }

  /** Prepares a put in reserved room. A transducer runs only then, as it does in core.async. */
  ReservedPut prepareReservedPut(Object value) {
    requireValue(value);
    requireAdmission(/* isCallerWaiting= */ true);
    if (transducer != null) {
      return new ReservedPut(
          0, (reservation, listener) -> putOutputs(transducer, value, reservation, listener));
    }
    byte[] encoded = encode(value, PutOptions.DEFAULTS);
    return new ReservedPut(
        encoded.length,
        (reservation, listener) -> reservation.put(encoded, createHandler(listener)));
  }

  private void putOutputs(
      PutTransducer transducer, Object input, PutReservation reservation, PutListener listener) {
    try {
      List<byte[]> outputs = transformInput(transducer, input, PutOptions.DEFAULTS);
      reservation.submit(
          sequence -> new Operation.PutAll(name, outputs, sequence), createHandler(listener));
    } catch (RuntimeException | Error e) {
      reservation.cancel();
      throw e;
    }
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
    return new ResultHandler() {
      @Override
      public boolean acceptsRefusal() {
        return listener instanceof RefusalListener;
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

  boolean isAccepted(Result result) {
    if (RemoteChannel.isClosedResult(result)) {
      wasClosed.set(true);
      return false;
    }
    return runtime.requireSuccess(result) instanceof Result.Done;
  }

  /**
   * Returns true if it put {@code value}, false if the channel is closed, and else {@code
   * resultIfFull}.
   */
  @Nullable Boolean offer(Object value, @Nullable Boolean resultIfFull) {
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
    CompletableFuture<ReserveOutcome> outcome = new ParkingFuture<>();
    channels.core.reserve(
        name, false, runtime.getTimeoutNanos(), ReserveOutcome.createHandler(outcome::complete));
    throwIfFailed(outcome.join());
    return outcome.join();
  }

  void throwIfFailed(ReserveOutcome outcome) {
    if (outcome instanceof ReserveOutcome.Failed failed) {
      throw ClientRuntime.createException(failed.failure(), describePut());
    } else if (outcome instanceof ReserveOutcome.Refused refused) {
      runtime.requireSuccess(refused.result());
    }
  }

  boolean probeClosed() {
    Operation emptyPut = new Operation.PutAll(name, List.of(), 0);
    boolean isClosed = execute(emptyPut, this::describePut, RemoteChannel::isClosedResult).await();
    wasClosed.set(isClosed);
    return isClosed;
  }

  PendingResult<@Nullable Void> close() {
    wasClosed.set(true);
    return execute(
        new Operation.CloseChannel(name),
        () -> "closing " + Handles.describe(ObjectKind.CHANNEL, name),
        Delivery::ignoreResult);
  }
}
