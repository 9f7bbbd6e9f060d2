package lockstep.client.runtime;

import clojure.lang.Util;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.client.core.ClientCore;
import lockstep.client.core.CutHandler;
import lockstep.client.core.PageHandler;
import lockstep.client.core.PageRequest;
import lockstep.client.core.ReadHandler;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.handle.ErrorType;
import lockstep.handle.ForbiddenException;
import lockstep.handle.LaggedException;
import lockstep.handle.LockstepException;
import lockstep.handle.OrderingKeyDecoder;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ScanPage;
import lockstep.protocol.StoredObject;
import lockstep.value.Handle;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import lockstep.value.ValueLimitException;
import org.jspecify.annotations.Nullable;

/**
 * What the APIs for atoms, refs and channels share: values in place of bytes, exceptions in place
 * of failures, and threads for the application's callbacks. Thread-safe.
 *
 * <p>A {@code subject} names an operation in error messages, as in {@code a put on channel "a"}.
 */
public final class ClientRuntime {
  /** The budget of all clients in this JVM. */
  public static final ClientMemoryBudget PROCESS_BUDGET =
      new ClientMemoryBudget(
          Runtime.getRuntime().maxMemory(), () -> Thread.currentThread().getId());

  static final String INTERRUPT_MESSAGE = "the calling thread was interrupted";

  private final ClientCore core;
  private final ValueCodec codec;
  private final long timeoutNanos;
  private final Executor callbackExecutor = CallbackPool.FUTURES.createExecutor();
  private final Executor portExecutor = CallbackPool.PORTS.createExecutor();
  private final Executor watchExecutor = CallbackPool.WATCHES.createExecutor();

  public ClientRuntime(ClientCore core, ValueCodec codec, long timeoutNanos) {
    this.core = core;
    this.codec = codec;
    this.timeoutNanos = timeoutNanos;
  }

  public ClientCore getCore() {
    return core;
  }

  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** Returns the executor that completes the application's futures. */
  public Executor getCallbackExecutor() {
    return callbackExecutor;
  }

  /** Returns the executor for core.async's callbacks and the client's own work. */
  public Executor getPortExecutor() {
    return portExecutor;
  }

  public Executor getWatchExecutor() {
    return watchExecutor;
  }

  /** Encodes {@code value}, or throws {@link LockstepException}. */
  public byte[] encodeValue(@Nullable Object value, Supplier<String> subject) {
    try {
      return codec.encodeAndCheckHandles(value);
    } catch (UnencodableValueException | ValueLimitException e) {
      throw createEncodingException(e, subject.get());
    }
  }

  public ValueCodec.MeasuredValue decodeAndMeasure(byte[] bytes) {
    return codec.decodeAndMeasure(bytes);
  }

  public @Nullable Object decodeValue(byte[] bytes) {
    return codec.decode(bytes);
  }

  /** Returns null for null, which stands for no key. */
  public @Nullable Object decodeOrderingKey(byte @Nullable [] bytes) {
    return bytes == null ? null : OrderingKeyDecoder.decodeKey(bytes, codec);
  }

  public <T extends @Nullable Object> PendingResult<T> createPendingResult() {
    PendingResult<T> pending = new PendingResult<>(callbackExecutor, core.getBudget().requests);
    OperationOwner.reportOperation(pending, PendingResult::hasEnded);
    return pending;
  }

  /**
   * Runs {@code operation} with the client's timeout. {@code decoder} runs off the event loop, and
   * never gets {@link Result.Failed}.
   */
  public <T extends @Nullable Object> PendingResult<T> submit(
      Operation operation, Supplier<String> subject, Function<Result, T> decoder) {
    PendingResult<T> pending = createPendingResult();
    submitInterruptibly(
        operation,
        null,
        pending,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            pending.complete(
                () -> decoder.apply(requireSuccess(result)), result.countPayloadBytes());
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

  /**
   * Runs {@code operation} with the client's timeout. {@code handler} completes {@code pending}.
   */
  public void submitInterruptibly(
      Operation operation,
      byte @Nullable [] bundle,
      PendingResult<?> pending,
      ResultHandler handler) {
    InterruptibleRequest interruptible = new InterruptibleRequest(handler);
    Cancellable request = core.submit(operation, bundle, timeoutNanos, interruptible);
    pending.onInterrupt = () -> interruptible.interrupt(request);
  }

  /** Reads an atom or a ref. {@code decoder} runs off the event loop, with null if it is absent. */
  public <T extends @Nullable Object> PendingResult<T> read(
      Handle target, boolean failsFast, Function<@Nullable StoredObject, T> decoder) {
    return read(
        target.getObjectName(),
        ClientMessage.Query.NO_CUT,
        () -> "a read of " + target,
        failsFast,
        decoder);
  }

  /** As the other {@code read}, in the snapshot of {@code cutId}. */
  public <T extends @Nullable Object> PendingResult<T> read(
      ObjectName name,
      long cutId,
      Supplier<String> subject,
      boolean failsFast,
      Function<@Nullable StoredObject, T> decoder) {
    PendingResult<T> pending = createPendingQuery(subject);
    core.read(
        name,
        cutId,
        timeoutNanos,
        new ReadHandler() {
          @Override
          public boolean failsFast() {
            return failsFast;
          }

          @Override
          public void handleObject(@Nullable StoredObject object) {
            pending.complete(() -> decoder.apply(object), object == null ? 0 : object.countBytes());
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            failQuery(pending, failure, subject.get());
          }
        });
    return pending;
  }

  /** Returns the id of the cut; see {@link ClientCore#openSnapshot}. */
  public PendingResult<Long> openSnapshot(long holderId, long ttlMillis, boolean failsFast) {
    String subject = "a snapshot, which needs a prompt answer from every shard,";
    PendingResult<Long> pending = createPendingQuery(() -> subject);
    core.openSnapshot(
        holderId,
        ttlMillis,
        timeoutNanos,
        new CutHandler() {
          @Override
          public boolean failsFast() {
            return failsFast;
          }

          @Override
          public void handleCut(long cutId) {
            pending.complete(() -> cutId);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            failQuery(pending, failure, subject);
          }
        });
    return pending;
  }

  /** Reads one page of a scan, with the client's timeout. */
  public PendingResult<ScanPage> readPage(PageRequest request, boolean failsFast, String subject) {
    PendingResult<ScanPage> pending = createPendingQuery(() -> subject);
    core.readPage(
        request,
        timeoutNanos,
        new PageHandler() {
          @Override
          public boolean failsFast() {
            return failsFast;
          }

          @Override
          public void handlePage(ScanPage page) {
            pending.complete(() -> page);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            failQuery(pending, failure, subject);
          }
        });
    return pending;
  }

  private <T extends @Nullable Object> PendingResult<T> createPendingQuery(
      Supplier<String> subject) {
    PendingResult<T> pending = createPendingResult();
    pending.onInterrupt =
        () ->
            pending.complete(
                () -> {
                  throw new LockstepException(
                      ErrorType.UNAVAILABLE, subject.get() + " failed: " + INTERRUPT_MESSAGE);
                });
    return pending;
  }

  private static void failQuery(PendingResult<?> pending, RequestFailure failure, String subject) {
    pending.complete(
        () -> {
          throw createException(failure, subject);
        });
  }

  /** Returns {@code result}, or throws the exception that it describes. */
  public Result requireSuccess(Result result) {
    if (!(result instanceof Result.Failed failure)) {
      return result;
    }
    if (failure.kind() != FailureKind.THROWN) {
      throw LockstepException.fromFailure(failure);
    }
    byte[] exception = failure.exception();
    if (exception != null && decodeValue(exception) instanceof Throwable thrown) {
      throw Util.sneakyThrow(thrown);
    }
    throw new IllegalStateException(failure.message());
  }

  /**
   * Returns the exception for {@code failure}; {@code decoder} serves an outcome resolved later.
   */
  public LockstepException createException(
      RequestFailure failure,
      String subject,
      Function<Result, ? extends @Nullable Object> decoder) {
    CompletableFuture<Result> resolution = failure.resolution();
    if (resolution == null) {
      return createException(failure, subject);
    }
    return new OutcomeUnknownException(
        subject,
        failure.message(),
        timeoutNanos,
        resolution,
        result -> decoder.apply(requireSuccess(result)));
  }

  /** Returns the exception for a {@code failure} that definitely changed nothing. */
  public static LockstepException createException(RequestFailure failure, String subject) {
    String message = subject + " failed with no effect: " + failure.message();
    if (failure.kind() == RequestFailure.Kind.SHARD_UNREACHABLE) {
      return new ShardUnreachableException(message);
    } else if (failure.kind() == RequestFailure.Kind.LAGGED) {
      return new LaggedException(subject, failure.missedCount());
    } else if (failure.kind() == RequestFailure.Kind.SNAPSHOT_LOST) {
      return new LockstepException(ErrorType.SNAPSHOT_LOST, message);
    } else if (failure.denial() != null && failure.denial().isShortage()) {
      return LockstepException.fromFailure(Result.Failed.createShortage(message));
    } else if (failure.denial() != null) {
      return new ForbiddenException(message, failure.denial());
    }
    ErrorType type =
        failure.kind() == RequestFailure.Kind.LIMIT_EXCEEDED
            ? ErrorType.LIMIT_EXCEEDED
            : ErrorType.UNAVAILABLE;
    return new LockstepException(type, message);
  }

  /** Returns the failure of an unanswered operation whose caller was interrupted. */
  public static RequestFailure createInterruptFailure(CompletableFuture<Result> resolution) {
    return new RequestFailure(RequestFailure.Kind.OUTCOME_UNKNOWN, INTERRUPT_MESSAGE, resolution);
  }

  /** Throws the exception for {@code refusal}, unless that is null. */
  public static void throwIfRefused(@Nullable RequestFailure refusal, Supplier<String> subject) {
    if (refusal != null) {
      throw createException(refusal, subject.get());
    }
  }

  /** Returns the exception for a value or a function that the encoder refused. */
  public static LockstepException createEncodingException(RuntimeException cause, String subject) {
    ErrorType type =
        cause instanceof ValueLimitException
            ? ErrorType.LIMIT_EXCEEDED
            : ErrorType.FUNCTION_REJECTED;
    return new LockstepException(type, subject + " was refused: " + cause.getMessage(), cause);
  }
}
