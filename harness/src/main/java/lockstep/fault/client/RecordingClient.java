package lockstep.fault.client;

import clojure.lang.IFn;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.HistoryEvent.Committed;
import lockstep.checker.HistoryEvent.Invoked;
import lockstep.checker.HistoryEvent.NotApplied;
import lockstep.checker.HistoryEvent.Revoked;
import lockstep.checker.HistoryEvent.Version;
import lockstep.checker.ViolationException;
import lockstep.client.LockstepClient;
import lockstep.client.channel.Delivery;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.runtime.OutcomeUnknownException;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.protocol.ChannelBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A client of the public API that records each operation before it is sent, and then its outcome.
 * An unexpected error ends the process. Thread-safe.
 */
final class RecordingClient {
  /** The time in which a healthy cluster must resolve all unknown outcomes of one client. */
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(10);

  private static final int CHANNEL_SIZE = 1_000_000;
  private static final long MAX_RESOLUTION_NANOS = TimeUnit.MINUTES.toNanos(3);
  private static final IFn GET_HANDLE = loadFunction("get-handle");
  private static final IFn CREATE_OBJECT = loadFunction("create-object!");
  private static final IFn READ_VERSION = loadFunction("read-version!");
  private static final IFn SWAP_VERSION = loadFunction("swap-version!");
  private static final IFn CREATE_STEP = loadFunction("create-step");
  private static final IFn CREATE_TASK = loadFunction("create-task");
  private static final IFn GET_TASK_ID = loadFunction("get-task-id");
  private static final IFn TRANSACT = loadFunction("transact!");
  private static final IFn TRANSACT_AND_PUT = loadFunction("transact-and-put!");
  private static final IFn TRANSACT_AND_ACK = loadFunction("transact-and-ack!");
  private static final IFn WATCH_VERSION = loadFunction("watch-version");

  /** A read or a write of one key. */
  record Step(long key, boolean isWrite) {}

  /** An operation that has been sent. {@code getVersions} maps its result to one per step. */
  private record Pending(long id, List<Step> steps, Function<Object, List<?>> getVersions) {}

  private record Unresolved(Pending operation, OutcomeUnknownException exception) {}

  final int clientId;
  final LockstepClient client;
  private final OutputStream history;
  private final AtomicLong lastId;
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private final Queue<Unresolved> unresolved = new ConcurrentLinkedQueue<>();
  private final Map<Integer, RemoteChannel<Object>> channels = new ConcurrentHashMap<>();

  RecordingClient(int clientId, LockstepClient client, OutputStream history) {
    this.clientId = clientId;
    this.client = client;
    this.history = history;
    lastId = new AtomicLong((long) clientId << Integer.SIZE);
  }

  static IFn loadFunction(String name) {
    return ClojureApi.loadFunction("lockstep.fault.operations", name);
  }

  long allocateId() {
    return lastId.incrementAndGet();
  }

  RemoteChannel<Object> getChannel(int channel) {
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, CHANNEL_SIZE);
    while (true) {
      try {
        return channels.computeIfAbsent(
            channel, index -> client.getChannels().openChannel(Keys.getChannelName(index), buffer));
      } catch (LockstepException failure) {
        // Opening is idempotent, and a client with a short timeout can meet a fault in it.
        if (failure.getType() != ErrorType.UNAVAILABLE
            && failure.getType() != ErrorType.OUTCOME_UNKNOWN) {
          throw failure;
        }
      }
    }
  }

  Object getHandle(long key) {
    return GET_HANDLE.invoke(client, Keys.getObjectName(key), Keys.isRef(key));
  }

  /** Not recorded: the checkers assume that each key starts at version 0. */
  CompletableFuture<?> createKey(long key) {
    return (CompletableFuture<?>)
        CREATE_OBJECT.invoke(client, Keys.getObjectName(key), Keys.isRef(key));
  }

  CompletableFuture<?> readKey(long key) {
    Pending read = new Pending(allocateId(), List.of(new Step(key, false)), List::of);
    return send(read, List.of(), () -> READ_VERSION.invoke(getHandle(key)));
  }

  /** Not recorded. */
  long readVersionNumber(long key) {
    Object version = ((CompletableFuture<?>) READ_VERSION.invoke(getHandle(key))).join();
    return convertVersion(key, version).number();
  }

  CompletableFuture<?> swapKey(long key) {
    Pending swap = new Pending(allocateId(), List.of(new Step(key, true)), List::of);
    return send(swap, List.of(), () -> SWAP_VERSION.invoke(getHandle(key), swap.id()));
  }

  /** Calls must come from one thread, whose order the puts keep. */
  CompletableFuture<?> putTask(int channel, PutOptions options) {
    RemoteChannel<Object> handle = getChannel(channel);
    Pending put = new Pending(allocateId(), List.of(), RecordingClient::requireAccepted);
    Supplier<CompletableFuture<Boolean>> request =
        () -> handle.putAsync(CREATE_TASK.invoke(put.id()), options);
    return send(put, List.of(describePut(channel, put.id(), true, options)), request);
  }

  /** The key of {@code options} is null or a positive integer. */
  private static Effect describePut(
      int channel, long value, boolean isPipelined, PutOptions options) {
    int orderingKey = options.key() instanceof Integer key ? key : 0;
    return new Effect.Put(channel, value, isPipelined, options.delay().toNanos(), orderingKey);
  }

  private static List<?> requireAccepted(Object isAccepted) {
    if (!isAccepted.equals(true)) {
      throw new ViolationException("close", "a channel that was never closed refused a put");
    }
    return List.of();
  }

  CompletableFuture<?> transact(List<Step> steps) {
    Pending transaction = createTransaction(steps);
    return send(
        transaction, List.of(), () -> TRANSACT.invoke(convertSteps(steps), transaction.id()));
  }

  CompletableFuture<?> transactAndPut(List<Step> steps, int channel, PutOptions options) {
    RemoteChannel<Object> handle = getChannel(channel);
    Pending transaction = createTransaction(steps);
    return send(
        transaction,
        List.of(describePut(channel, transaction.id(), false, options)),
        () ->
            TRANSACT_AND_PUT.invoke(
                convertSteps(steps),
                transaction.id(),
                handle,
                options.delay().toMillis(),
                options.key()));
  }

  /** After a timeout, resolves the outcome and repeats a transaction that was not applied. */
  CompletableFuture<?> transactAndAck(List<Step> steps, Delivery<Object> delivery) {
    Pending transaction = createTransaction(steps);
    AtomicBoolean mustRepeat = new AtomicBoolean();
    Supplier<?> request =
        () ->
            TRANSACT_AND_ACK.invoke(
                convertSteps(steps), transaction.id(), delivery.getChannel(), delivery.getValue());
    inFlightCount.incrementAndGet();
    return send(
            transaction,
            List.of(new Effect.Ack(getTaskId(delivery), delivery.getId().attempt())),
            request,
            failure -> mustRepeat.set(resolveFailure(transaction, failure)))
        .thenCompose(
            unused ->
                mustRepeat.get()
                    ? transactAndAck(steps, delivery).thenApply(repeated -> true)
                    : CompletableFuture.completedFuture(true))
        .whenComplete((unused, failure) -> inFlightCount.decrementAndGet());
  }

  /**
   * Records the outcome, waiting for it if necessary. Returns whether a timeout left it unapplied.
   */
  private boolean resolveFailure(Pending operation, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    long startNanos = System.nanoTime();
    while (cause instanceof OutcomeUnknownException unknown) {
      try {
        return !recordOutcome(operation, unknown);
      } catch (LockstepException next) {
        if (next instanceof OutcomeUnknownException
            && System.nanoTime() - startNanos > MAX_RESOLUTION_NANOS) {
          throw new IllegalStateException(operation + " has no outcome", next);
        }
        cause = next;
      }
    }
    recordFailure(operation, Objects.requireNonNull(cause));
    return cause instanceof LockstepException known && known.getType() == ErrorType.UNAVAILABLE;
  }

  /** Resolves and records the outcome, and returns whether the operation was applied. */
  private boolean recordOutcome(Pending operation, OutcomeUnknownException unknown) {
    OutcomeUnknownException.Outcome outcome = unknown.resolveOutcome();
    if (outcome.isApplied()) {
      recordResult(operation, Objects.requireNonNull(outcome.result()));
    } else {
      recordEvent(new NotApplied(operation.id(), System.nanoTime()));
    }
    return outcome.isApplied();
  }

  static long getTaskId(Delivery<Object> delivery) {
    return (Long) GET_TASK_ID.invoke(delivery.getValue());
  }

  void watchKey(long key, Consumer<Version> listener) {
    Consumer<Object> converter = version -> listener.accept(convertVersion(key, version));
    WATCH_VERSION.invoke(getHandle(key), converter);
  }

  private Pending createTransaction(List<Step> steps) {
    return new Pending(allocateId(), steps, result -> (List<?>) result);
  }

  private List<Object> convertSteps(List<Step> steps) {
    return steps.stream()
        .map(
            step ->
                CREATE_STEP.invoke(getHandle(step.key()), Keys.isRef(step.key()), step.isWrite()))
        .toList();
  }

  static Version convertVersion(long key, Object version) {
    List<?> fields = (List<?>) version;
    return new Version(key, (Long) fields.get(0), (Long) fields.get(1));
  }

  /** Returns a future that completes once the reply or the error has been recorded. */
  private CompletableFuture<?> send(
      Pending operation, List<Effect> channelEffects, Supplier<?> request) {
    return send(operation, channelEffects, request, null);
  }

  /** {@code failureResolver} replaces {@link #recordFailure}, and may block. */
  private CompletableFuture<?> send(
      Pending operation,
      List<Effect> channelEffects,
      Supplier<?> request,
      @Nullable Consumer<Throwable> failureResolver) {
    List<Effect> effects = new ArrayList<>(channelEffects);
    for (Step step : operation.steps()) {
      if (step.isWrite()) {
        effects.add(new Effect.Write(step.key(), true));
      }
    }
    inFlightCount.incrementAndGet();
    recordEvent(new Invoked(operation.id(), clientId, System.nanoTime(), effects));
    CompletableFuture<?> reply;
    try {
      reply = (CompletableFuture<?>) request.get();
    } catch (LockstepException refusal) {
      reply = CompletableFuture.failedFuture(refusal);
    }
    CompletableFuture<?> sentReply = reply;
    return reply
        .<@Nullable Void>handleAsync(
            (result, failure) -> {
              if (failure == null) {
                recordResult(operation, result);
              } else if (failureResolver != null) {
                failureResolver.accept(failure);
              } else {
                recordFailure(operation, failure);
              }
              inFlightCount.decrementAndGet();
              return null;
            },
            task -> {
              if (failureResolver != null && sentReply.isCompletedExceptionally()) {
                new Thread(task, "resolve").start();
              } else {
                task.run();
              }
            })
        .exceptionally(ClientMain::haltProcess);
  }

  private void recordResult(Pending operation, Object result) {
    long time = System.nanoTime();
    List<?> versions = operation.getVersions().apply(result);
    List<Access> accesses = new ArrayList<>();
    for (Step step : operation.steps()) {
      List<?> fields = (List<?>) versions.get(accesses.size());
      Version version = convertVersion(step.key(), fields);
      if (step.isWrite()) {
        if (version.writerId() != operation.id()) {
          throw new ViolationException(
              "exactly-once", "operation " + operation.id() + " got the result " + version);
        }
        version = new Version(step.key(), version.number() - 1, (Long) fields.get(2));
      }
      accesses.add(new Access(version, step.isWrite()));
    }
    recordEvent(new Committed(operation.id(), time, accesses, List.of()));
  }

  private void recordFailure(Pending operation, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    ErrorType type = cause instanceof LockstepException known ? known.getType() : null;
    if (cause instanceof OutcomeUnknownException unknown) {
      unresolved.add(new Unresolved(operation, unknown));
    } else if (type == ErrorType.UNAVAILABLE || type == ErrorType.DELIVERY_REVOKED) {
      recordEvent(new NotApplied(operation.id(), System.nanoTime()));
      if (type == ErrorType.DELIVERY_REVOKED) {
        recordEvent(new Revoked(clientId, System.nanoTime()));
      }
    } else {
      throw new IllegalStateException(operation + " failed", failure);
    }
  }

  void recordEvent(HistoryEvent event) {
    try {
      RecordStream.EVENTS.writeRecord(history, event);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void awaitOperations() throws InterruptedException {
    while (inFlightCount.get() > 0) {
      Thread.sleep(5);
    }
  }

  /**
   * Records the outcome of every operation and closes the client. Returns how many had timed out.
   */
  int finishOperations() throws InterruptedException {
    awaitOperations();
    long deadlineNanos = System.nanoTime() + RESOLUTION_TIMEOUT.toNanos();
    for (Unresolved entry : unresolved) {
      try {
        awaitOutcome(entry, deadlineNanos);
      } catch (OutcomeUnknownException stillUnknown) {
        throw new IllegalStateException(entry.operation() + " has no outcome", stillUnknown);
      } catch (LockstepException failure) {
        recordFailure(entry.operation(), failure);
      }
    }
    client.close();
    return unresolved.size();
  }

  /** One call waits for the client's timeout, which can be shorter than its delay to reconnect. */
  private void awaitOutcome(Unresolved entry, long deadlineNanos) {
    while (true) {
      try {
        recordOutcome(entry.operation(), entry.exception());
        return;
      } catch (OutcomeUnknownException stillUnknown) {
        if (System.nanoTime() > deadlineNanos) {
          throw stillUnknown;
        }
      }
    }
  }
}
