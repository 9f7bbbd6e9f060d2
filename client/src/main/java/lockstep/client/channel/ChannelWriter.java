package lockstep.client.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import lockstep.client.core.ClientCore;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.Reservation;
import lockstep.client.core.ResultHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.client.runtime.PendingResult;
import lockstep.handle.ErrorType;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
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

  boolean wasClosed() {
    return wasClosed;
  }

  String describePut() {
    return "a put on " + Handles.describe(ObjectKind.CHANNEL, name);
  }

  static void requireValue(@Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException("Can't put nil on channel");
    }
  }

  private byte[] encode(Object value) {
    requireValue(value);
    byte[] encoded = runtime.encodeValue(value, this::describePut);
    if (encoded.length > Limits.MAX_VALUE_BYTES) {
      throw new LockstepException(
          ErrorType.LIMIT_EXCEEDED,
          describePut()
              + " has "
              + encoded.length
              + " bytes; the limit is "
              + Limits.MAX_VALUE_BYTES);
    }
    RequestFailure overload = channels.core.checkCapacity(encoded.length);
    if (overload != null) {
      throw ClientRuntime.createException(overload, describePut());
    }
    return encoded;
  }

  void put(Object value, PutListener listener) {
    channels.parkedClauses.removeInactive(name);
    if (transducer == null) {
      submitPut(encode(value), createHandler(listener));
    } else {
      requireValue(value);
      putTransformed(transducer, value, null, listener);
    }
  }

  private void submitPut(byte[] encoded, ResultHandler handler) {
    channels.core.submit(new Operation.Put(name, encoded), null, ClientCore.NO_TIMEOUT, handler);
  }

  /** Checks and encodes {@code value} now, and returns the step that puts it in reserved room. */
  BiConsumer<Reservation, PutListener> prepareReservedPut(Object value) {
    if (transducer != null) {
      requireValue(value);
      PutTransducer putTransducer = transducer;
      return (reservation, listener) -> putTransformed(putTransducer, value, reservation, listener);
    }
    byte[] encoded = encode(value);
    return (reservation, listener) -> reservation.put(encoded, createHandler(listener));
  }

  private void putTransformed(
      PutTransducer putTransducer,
      Object value,
      @Nullable Reservation reservation,
      PutListener listener) {
    synchronized (putTransducer) {
      try {
        if (putTransducer.isComplete()) {
          listener.handleOutcome(() -> false);
          return;
        }
        List<byte[]> outputs = putTransducer.transform(value).stream().map(this::encode).toList();
        if (!outputs.isEmpty()) {
          putAll(outputs, reservation, listener);
        } else if (reservation != null) {
          listener.handleOutcome(() -> true);
        } else {
          reportWhetherOpen(listener);
        }
        if (putTransducer.isComplete()) {
          submitClose(false);
        }
      } finally {
        if (reservation != null) {
          reservation.cancel();
        }
      }
    }
  }

  /** Puts {@code outputs} in order; the outcome is true once all of them are in the channel. */
  private void putAll(
      List<byte[]> outputs, @Nullable Reservation reservation, PutListener listener) {
    List<Supplier<Boolean>> outcomes = new ArrayList<>();
    ResultHandler handler =
        createHandler(
            outcome -> {
              outcomes.add(outcome);
              if (outcomes.size() == outputs.size()) {
                listener.handleOutcome(() -> outcomes.stream().allMatch(Supplier::get));
              }
            });
    for (int index = 0; index < outputs.size(); index++) {
      if (index == 0 && reservation != null) {
        reservation.put(outputs.get(index), handler);
      } else {
        submitPut(outputs.get(index), handler);
      }
    }
  }

  private ResultHandler createHandler(PutListener listener) {
    return new ResultHandler() {
      @Override
      public void handleResult(Result result) {
        listener.handleOutcome(() -> isAccepted(result));
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        listener.handleOutcome(
            () -> {
              throw runtime.createException(failure, describePut(), ChannelWriter.this::isAccepted);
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
   * Returns true if it put {@code value}, false if the channel is closed, and null if it is full.
   */
  @Nullable Boolean offer(Object value) {
    channels.parkedClauses.removeInactive(name);
    if (transducer == null) {
      Result result = execute(new Operation.Offer(name, encode(value)), this::describePut).await();
      return result instanceof Result.WouldBlock ? null : isAccepted(result);
    }
    BiConsumer<Reservation, PutListener> reservedPut = prepareReservedPut(value);
    ReserveOutcome outcome = reserveNow();
    if (outcome instanceof ReserveOutcome.Granted granted) {
      PendingResult<Boolean> pending = runtime.createPendingResult();
      reservedPut.accept(granted.reservation(), pending::complete);
      return pending.await();
    }
    return outcome instanceof ReserveOutcome.Closed ? Boolean.FALSE : null;
  }

  /** Runs {@code operation} with the client's timeout; an absent channel counts as closed. */
  private PendingResult<Result> execute(Operation operation, Supplier<String> subject) {
    PendingResult<Result> pending = runtime.createPendingResult();
    channels.core.submit(
        operation,
        null,
        runtime.getTimeoutNanos(),
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            pending.complete(
                () ->
                    RemoteChannel.isClosedResult(result) ? result : runtime.requireSuccess(result));
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            pending.complete(
                () -> {
                  throw runtime.createException(
                      failure, subject.get(), result -> result instanceof Result.Done);
                });
          }
        });
    return pending;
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
    PendingResult<Boolean> isOpen = runtime.createPendingResult();
    reportWhetherOpen(isOpen::complete);
    return !isOpen.await();
  }

  private void reportWhetherOpen(PutListener listener) {
    var unused =
        startReserving(runtime.getTimeoutNanos())
            .thenAccept(
                outcome -> {
                  if (outcome instanceof ReserveOutcome.Granted granted) {
                    granted.reservation().cancel();
                  }
                  listener.handleOutcome(() -> isOpen(outcome));
                });
  }

  private boolean isOpen(ReserveOutcome outcome) {
    if (outcome instanceof ReserveOutcome.Failed failed) {
      throw ClientRuntime.createException(failed.failure(), describePut());
    }
    boolean isClosed = outcome instanceof ReserveOutcome.Closed;
    wasClosed = isClosed;
    return !isClosed;
  }

  /** Puts the transducer's final outputs, and closes the channel. */
  PendingResult<Result> close() {
    channels.parkedClauses.removeInactive(name);
    if (transducer == null) {
      return submitClose(false);
    }
    synchronized (transducer) {
      Executor executor = runtime.getCallbackExecutor();
      List<byte[]> outputs = transducer.complete().stream().map(this::encode).toList();
      putAll(outputs, null, outcome -> executor.execute(() -> ChannelPort.getPutResult(outcome)));
      return submitClose(!outputs.isEmpty());
    }
  }

  private PendingResult<Result> submitClose(boolean flushesPuts) {
    wasClosed = true;
    return execute(
        new Operation.CloseChannel(name, flushesPuts),
        () -> "closing " + Handles.describe(ObjectKind.CHANNEL, name));
  }
}
