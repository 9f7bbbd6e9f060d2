package lockstep.client.channel;

import clojure.lang.Util;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import lockstep.client.channel.ChannelWriter.PutListener;
import lockstep.client.core.PutReservation;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The puts through the transducer of one handle. If it can hold inputs, its outputs may contain
 * those of puts that have succeeded. They are then put even if the client or the channel closes,
 * and only on the channel that accepted those inputs, not on one created again. Thread-safe.
 */
final class TransformedPuts {
  private static final long ANY_CHANNEL_ID = 0;
  private static final long NO_CHANNEL_ID = -1;

  private final Channels channels;
  private final ChannelWriter writer;
  final ObjectName name;

  /** Shared by the client's transducers of this channel. The event loop never takes it. */
  private final Object channelLock;

  /** Guarded by {@link #channelLock}. */
  private final PutTransducer transducer;

  /** Guarded by {@link #channelLock}. */
  private long flushCount;

  private final boolean canHoldInputs;
  final CloseWatcher closeWatcher;

  // Guarded by this object's monitor, under which no code of the application runs.
  private final Set<Batch> pendingBatches = new LinkedHashSet<>();
  private long batchCount;

  /** The channel to which the transducer's state belongs. */
  private volatile long channelId = ANY_CHANNEL_ID;

  TransformedPuts(
      Channels channels,
      ChannelWriter writer,
      ObjectName name,
      Object channelLock,
      CloseWatcher closeWatcher,
      PutTransducer transducer) {
    this.channels = channels;
    this.writer = writer;
    this.name = name;
    this.channelLock = channelLock;
    this.transducer = transducer;
    canHoldInputs = transducer.canHoldInputs();
    this.closeWatcher = closeWatcher;
  }

  /** With {@code hadRoom}, the caller is an offer or a clause, and must not wait for room. */
  private record Input(Object value, PutOptions options, boolean hadRoom) {}

  void putValue(Object value, PutOptions options, PutListener listener) {
    if (options.key() != null) {
      // Rejects an invalid key before the transducer retains the input and its options.
      var unused = writer.encode(true, options);
    }
    putIfClientOpen(new Input(value, options, false), null, listener);
  }

  /** Puts the value of an {@code offer!} or a selected clause, which does not wait for room. */
  void putSelectedValue(Object value, @Nullable PutReservation reservation, PutListener listener) {
    putIfClientOpen(new Input(value, PutOptions.DEFAULTS, true), reservation, listener);
  }

  private void putIfClientOpen(
      Input input, @Nullable PutReservation reservation, PutListener listener) {
    synchronized (channelLock) {
      // The client may have flushed the transducer since the put was admitted.
      channels.requireOpen(writer::describePut);
      putInput(input, reservation, listener);
    }
  }

  /**
   * Returns the step that puts {@code value} in room that is reserved after this call. A closed
   * channel accepts a reserved put, but nothing would flush its input. So if a close may have
   * intervened, the put omits the reservation, and a closed channel refuses it.
   */
  BiConsumer<PutReservation, PutListener> prepareReservedPut(Object value) {
    long initialFlushCount = canHoldInputs ? getFlushCount() : 0;
    long initialFailureCount = closeWatcher.getFailureCount();
    requireCloseWatch();
    return (reservation, listener) -> {
      try {
        synchronized (channelLock) {
          boolean mayBeClosed =
              flushCount != initialFlushCount
                  || closeWatcher.getFailureCount() != initialFailureCount;
          putSelectedValue(value, canHoldInputs && mayBeClosed ? null : reservation, listener);
        }
      } finally {
        reservation.cancel();
      }
    };
  }

  /** Waits for a close that has flushed the transducer to be submitted. */
  private long getFlushCount() {
    synchronized (channelLock) {
      return flushCount;
    }
  }

  /** Puts the values of the waiting {@code alts!} clauses, which precede the final outputs. */
  private void putParkedClauses() {
    boolean hasSelectedClause = false;
    for (PutClause clause : channels.parkedClauses.listPuts(name)) {
      hasSelectedClause |= !transducer.isComplete() && clause.trySelectWithoutRoom(this);
    }
    if (hasSelectedClause) {
      // A selected clause can no longer time out, so it must not wait behind a parked put.
      writer.submit(new Operation.FlushPuts(name), ResultHandler.onCompletion(() -> {}));
    }
  }

  private void requireCloseWatch() {
    if (canHoldInputs && !closeWatcher.tryStartWatching()) {
      throw new LockstepException(
          ErrorType.LIMIT_EXCEEDED,
          writer.describePut()
              + " failed with no effect: this client already puts through transducers that can hold"
              + " inputs on "
              + CloseWatcher.MAX_WATCHER_COUNT
              + " open channels of the same shard; close or delete one, or use another client");
    }
  }

  private void putInput(Input input, @Nullable PutReservation reservation, PutListener listener) {
    if (transducer.isComplete()) {
      writer.submit(
          new Operation.PutAll(name, List.of(), 0, false),
          writer.createHandler(outcome -> listener.handleOutcome(() -> requireClosed(outcome))));
      return;
    }
    requireCloseWatch();
    try {
      List<Object> outputs = transducer.transform(input.value(), input.options());
      List<RuntimeException> inputErrors = new ArrayList<>(0);
      List<byte[]> values =
          encodeOutputs(
              outputs,
              (element, error) -> {
                if (Util.identical(element, input.value())) {
                  inputErrors.add(error);
                } else {
                  writer.reportError(error);
                }
              },
              inputErrors::add);
      if (!inputErrors.isEmpty()) {
        new Batch(null, writer::reportIfDropped).submitValues(values, reservation, false);
        throw inputErrors.get(0);
      }
      new Batch(input, listener)
          .submitValues(values, reservation, input.hadRoom() && reservation == null);
    } finally {
      if (transducer.isComplete()) {
        writer.closeInBackground(channels.transducers.flushChannel(name, this));
      }
    }
  }

  private boolean requireClosed(Supplier<Boolean> isOpen) {
    if (isOpen.get()) {
      throw new IllegalStateException(
          writer.describePut()
              + " failed with no effect: the channel is open, but the transducer of this handle has"
              + " completed; get a new handle from lsa/chan");
    }
    return false;
  }

  /**
   * Throws for an invalid output, unless that could discard earlier inputs.
   *
   * @param onRejection gets each omitted input, and each omitted element of a partition
   * @param onInvalidOutput gets the error of each other omitted output
   */
  private List<byte[]> encodeOutputs(
      List<Object> outputs,
      BiConsumer<Object, RuntimeException> onRejection,
      Consumer<RuntimeException> onInvalidOutput) {
    PutOptions options = transducer.getLastOptions();
    List<byte[]> values = new ArrayList<>(outputs.size());
    for (Object output : outputs) {
      try {
        values.add(writer.encode(output, options));
      } catch (RuntimeException e) {
        if (output instanceof Collection<?> partition && transducer.isPartition(partition, e)) {
          values.addAll(
              PartitionEncoder.encodeValidElements(
                  partition, part -> writer.encode(part, options), onRejection));
        } else if (!transducer.hasWithheldInput()) {
          throw e;
        } else if (transducer.recentInputs.containsInput(output)) {
          onRejection.accept(output, e);
        } else {
          onInvalidOutput.accept(e);
        }
      }
    }
    return values;
  }

  /** Puts the final outputs, and restarts the transducer. Returns whether there were any. */
  boolean flushTransducer() {
    return putFinalOutputs(transducer::restart);
  }

  /** Like {@link #flushTransducer}, but the transducer accepts no further input. */
  boolean completeTransducer() {
    return putFinalOutputs(transducer::complete);
  }

  private boolean putFinalOutputs(Supplier<List<Object>> completion) {
    synchronized (channelLock) {
      flushCount++;
      if (canHoldInputs && !channels.isClosed()) {
        putParkedClauses();
      }
      List<Object> outputs = new ArrayList<>();
      runOrReport(() -> outputs.addAll(completion.get()));
      List<byte[]> values = new ArrayList<>();
      for (Object output : outputs) {
        runOrReport(
            () ->
                values.addAll(
                    encodeOutputs(
                        List.of(output),
                        (element, e) -> writer.reportError(e),
                        writer::reportError)));
      }
      // With NO_CHANNEL_ID, the channel has refused the inputs.
      boolean hasOutputs = !values.isEmpty() && channelId != NO_CHANNEL_ID;
      if (hasOutputs) {
        new Batch(null, writer::reportIfDropped).submitValues(values, null, true);
      }
      resetChannelId();
      return hasOutputs;
    }
  }

  /** Also keeps the pending batches from recording an id for the transducer's new state. */
  private synchronized void resetChannelId() {
    channelId = ANY_CHANNEL_ID;
    batchCount++;
  }

  private void runOrReport(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      writer.reportError(e);
    }
  }

  /** Puts the outputs that wait for room and the final ones, even if the buffer is full. */
  void handleClientClose() {
    synchronized (channelLock) {
      flushTransducer();
      if (canHoldInputs && hasPendingOutputs()) {
        writer.submit(
            new Operation.PutAccumulated(name, List.of(), 0, false, ANY_CHANNEL_ID, true),
            ResultHandler.onCompletion(() -> {}));
      }
    }
  }

  synchronized boolean hasPendingOutputs() {
    return !pendingBatches.isEmpty();
  }

  /** Continues with a new state, because the channel was deleted with its values. */
  void discardInputs() {
    synchronized (channelLock) {
      transducer.discardInputs();
      resetChannelId();
    }
  }

  /** Transforms again the inputs of all batches that the shard refuses like {@code refused}. */
  private void repeatPuts(Batch refused) {
    synchronized (channelLock) {
      List<Batch> batches;
      boolean isStateStale;
      synchronized (this) {
        if (!pendingBatches.contains(refused)) {
          return;
        }
        batches =
            pendingBatches.stream()
                .filter(
                    batch ->
                        (batch.isRefused || batch.number > refused.number)
                            && batch.expectedId == refused.expectedId)
                .toList();
        batches.forEach(pendingBatches::remove);
        isStateStale = channelId == refused.expectedId;
      }
      if (isStateStale) {
        discardInputs();
      }
      batches.forEach(Batch::repeatPut);
    }
  }

  /** The outputs of one step of the transducer. It is pending from its creation. */
  private final class Batch implements ResultHandler {
    /** Null if no put has to be repeated on another channel. */
    private final @Nullable Input input;

    private final PutListener listener;
    private final long number;
    private final long expectedId;
    private final List<Supplier<Boolean>> outcomes = new ArrayList<>(1);
    private int requestCount;
    private volatile boolean isRefused;

    Batch(@Nullable Input input, PutListener listener) {
      this.listener = listener;
      synchronized (TransformedPuts.this) {
        number = ++batchCount;
        expectedId = channelId;
        this.input = expectedId == ANY_CHANNEL_ID ? null : input;
        pendingBatches.add(this);
      }
    }

    /** Puts {@code values} in order: once there is room for one, unless {@code ignoresRoom}. */
    void submitValues(
        List<byte[]> values, @Nullable PutReservation reservation, boolean ignoresRoom) {
      List<List<byte[]>> parts = PutBatches.split(values);
      requestCount = parts.size();
      long putId = parts.size() == 1 ? 0 : PutBatches.createPutId();
      LongFunction<Operation> firstPut =
          sequence -> createPut(parts, putId, 0, sequence, ignoresRoom);
      if (reservation == null) {
        writer.submit(firstPut.apply(0), this);
      } else {
        reservation.submit(firstPut, this);
      }
      for (int index = 1; index < parts.size(); index++) {
        writer.submit(createPut(parts, putId, index, 0, true), this);
      }
    }

    private Operation createPut(
        List<List<byte[]>> parts, long putId, int index, long sequence, boolean isContinuation) {
      List<byte[]> values = parts.get(index);
      if (parts.size() > 1) {
        boolean isLast = index == parts.size() - 1;
        return new Operation.PutPart(
            name,
            values,
            sequence,
            isContinuation,
            canHoldInputs,
            expectedId,
            putId,
            index,
            isLast);
      }
      return canHoldInputs
          ? new Operation.PutAccumulated(name, values, sequence, isContinuation, expectedId, false)
          : new Operation.PutAll(name, values, sequence, isContinuation);
    }

    @Override
    public boolean isAwaitedOnClose() {
      return canHoldInputs;
    }

    @Override
    public void handleResult(Result result) {
      if (!(result instanceof Result.ChannelIdentified identified)) {
        if (canHoldInputs && RemoteChannel.isClosedResult(result)) {
          recordChannelId(NO_CHANNEL_ID);
        }
        addOutcome(() -> writer.isAccepted(result));
      } else if (expectedId == ANY_CHANNEL_ID) {
        recordChannelId(identified.channelId());
        // The watch that the put found may have been that of a deleted channel.
        var unused = closeWatcher.tryStartWatching();
        addOutcome(() -> true);
      } else {
        isRefused = true;
        channels.runtime.getPortExecutor().execute(() -> repeatPuts(this));
      }
    }

    /** A later batch that is already under way might reach another channel, and be accepted. */
    private void recordChannelId(long id) {
      synchronized (TransformedPuts.this) {
        if (number == batchCount && expectedId == ANY_CHANNEL_ID) {
          channelId = id;
        }
      }
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      writer.createHandler(this::addOutcome).handleFailure(failure);
    }

    private void addOutcome(Supplier<Boolean> outcome) {
      synchronized (TransformedPuts.this) {
        outcomes.add(outcome);
        if (outcomes.size() < requestCount || !pendingBatches.remove(this)) {
          return;
        }
      }
      listener.handleOutcome(() -> outcomes.stream().allMatch(Supplier::get));
    }

    void repeatPut() {
      try {
        if (input != null) {
          putInput(input, null, listener);
        }
      } catch (RuntimeException | Error e) {
        listener.handleOutcome(
            () -> {
              throw e;
            });
      }
    }
  }
}
