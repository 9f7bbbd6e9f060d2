package lockstep.simulation.workload;

import java.util.List;
import java.util.function.Consumer;
import lockstep.checker.HistoryEvent;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.WorkloadProfile.Channel;

/** One client's listings of values, and its changes and reads of buffer sizes. */
final class InspectionActions {
  private static final int MAX_BUFFER_SIZE = 256;

  private final ClientContext context;
  private final Scheduler scheduler;

  InspectionActions(ClientContext context) {
    this.context = context;
    scheduler = context.scheduler;
  }

  /** Starts actions at random intervals, until the client is finishing. */
  void scheduleActions() {
    context.loop.schedule(
        scheduler.getRandom().nextLong(600 * Scheduler.MILLISECOND),
        () -> {
          if (!context.isFinishing && !context.isClosing) {
            startAction(context.profile.selectChannel());
            scheduleActions();
          }
        });
  }

  private void startAction(Channel channel) {
    // The other channels keep their buffers, which stay full or absent for long.
    int choice =
        scheduler.getRandom().nextInt(channel.id() % 2 == 0 || channel.isTemporary() ? 5 : 3);
    if (choice < 3) {
      peekValues(channel, ValueState.values()[choice]);
    } else if (choice == 3 || channel.isTemporary()) {
      setBuffer(channel);
    } else {
      readBuffer(channel);
    }
  }

  /** Lists the values of {@code channel} in {@code state}. */
  void peekValues(Channel channel, ValueState state) {
    int limit = (int) scheduler.drawLogUniform(1, ValueListing.MAX_COUNT);
    long requestTime = scheduler.takeTimestamp();
    submitOperation(
        channel,
        new Operation.PeekValues(channel.name(), state, limit),
        result -> {
          List<ValueListing.Entry> entries = ((Result.Peeked) result).listing().entries();
          context.history.addEvent(
              new HistoryEvent.Listed(
                  channel.id(),
                  requestTime,
                  scheduler.takeTimestamp(),
                  state,
                  limit,
                  entries.stream().map(InspectionActions::convertEntry).toList()));
        });
  }

  private static HistoryEvent.ListedValue convertEntry(ValueListing.Entry entry) {
    return new HistoryEvent.ListedValue(
        ProgramRun.LONG_CODEC.decode(Envelope.unwrapValue(entry.value())), entry.holder());
  }

  private void setBuffer(Channel channel) {
    int size = (int) scheduler.drawLogUniform(1, MAX_BUFFER_SIZE);
    long requestTime = scheduler.takeTimestamp();
    context.history.addEvent(new HistoryEvent.ResizeRequested(channel.id(), requestTime, size));
    submitOperation(
        channel,
        new Operation.SetBuffer(channel.name(), size),
        result -> {
          if (result instanceof Result.Done) {
            recordSize(channel, requestTime, size, /* isChange= */ true);
          } else if (channel.isLossless()
              || !(result instanceof Result.Failed failed
                  && failed.kind() == FailureKind.FUNCTION_REJECTED)) {
            throw ClientContext.createUnexpectedResult(requestTime, result);
          }
        });
  }

  private void readBuffer(Channel channel) {
    long requestTime = scheduler.takeTimestamp();
    submitOperation(
        channel,
        new Operation.CreateChannel(channel.name(), null),
        result -> {
          ChannelBuffer buffer = ((Result.ChannelOpened) result).buffer();
          if (channel.isLossless()
              ? buffer.kind() != ChannelBuffer.Kind.FIXED && !buffer.equals(channel.buffer())
              : buffer.kind() != channel.buffer().kind()) {
            throw ClientContext.createUnexpectedResult(requestTime, result);
          }
          recordSize(channel, requestTime, buffer.size(), /* isChange= */ false);
        });
  }

  private void recordSize(Channel channel, long requestTime, int size, boolean isChange) {
    context.history.addEvent(
        new HistoryEvent.SizeConfirmed(
            channel.id(), requestTime, scheduler.takeTimestamp(), size, isChange));
  }

  /** {@code onResult} gets only the results that the history can check. */
  private void submitOperation(Channel channel, Operation operation, Consumer<Result> onResult) {
    context.submitOperation(
        context.history.takeId(),
        List.of(),
        operation,
        null,
        context.drawTimeout(),
        result -> {
          if (!channel.isTemporary() && !(result instanceof Result.NotApplied)) {
            onResult.accept(result);
          }
        });
  }
}
