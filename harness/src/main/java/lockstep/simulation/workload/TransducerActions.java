package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import lockstep.client.core.ClientCore;
import lockstep.client.core.PutReservation;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.WorkloadProfile.Channel;
import org.jspecify.annotations.Nullable;

/** The requests of one client's transducers. Each channel must be temporary. */
final class TransducerActions {
  private final ClientContext context;
  private final Scheduler scheduler;

  /** The id of the channel that accepted the earlier inputs. It may have been deleted since. */
  private final Map<Channel, Long> channelIds = new HashMap<>();

  TransducerActions(ClientContext context) {
    this.context = context;
    this.scheduler = context.scheduler;
  }

  /** Puts the outputs of one step, at times with the other requests that surround such a put. */
  void startStep(Channel channel) {
    if (scheduler.drawBoolean(0.2)) {
      awaitClose(channel);
    }
    if (scheduler.drawBoolean(0.2)) {
      reserveAndPutOutputs(channel);
    } else {
      putOutputs(channel, null, scheduler.drawBoolean(0.1));
    }
    if (scheduler.drawBoolean(0.05)) {
      submitOperation(
          channel, new Operation.PutAccumulated(channel.name(), List.of(), 0, false, 0, true));
    }
    if (scheduler.drawBoolean(0.03)) {
      closeAndRecreate(channel);
    }
  }

  private void closeAndRecreate(Channel channel) {
    submitOperation(
        channel, new Operation.CloseChannel(channel.name(), scheduler.drawBoolean(0.5)));
    runAfterDelay(
        4 * SECOND,
        () -> {
          if (!context.isFinishing) {
            submitOperation(channel, new Operation.DeleteChannel(channel.name()));
            submitOperation(
                channel,
                new Operation.CreateChannel(channel.name(), context.profile.drawBuffer(true)));
          }
        });
  }

  private void awaitClose(Channel channel) {
    long id = context.history.takeId();
    context.submitOperation(
        id,
        List.of(),
        new Operation.AwaitClose(channel.name()),
        null,
        context.drawTimeout(),
        result -> {
          checkResult(id, channel, result);
          if (result instanceof Result.Closed) {
            runAfterDelay(SECOND, () -> flushAndAllowClose(channel));
          }
        });
  }

  private void flushAndAllowClose(Channel channel) {
    putOutputs(channel, null, true);
    submitOperation(
        channel,
        new Operation.PutAll(
            channel.name(), List.of(), Operation.AwaitClose.RESERVATION_SEQUENCE, false));
  }

  private void reserveAndPutOutputs(Channel channel) {
    ResultHandler handler = startOperation(channel, "a reservation on " + channel.name());
    context.core.reserve(
        channel.name(),
        true,
        ClientCore.NO_TIMEOUT,
        new PutReservation.Handler() {
          @Override
          public void handleGranted(PutReservation reservation) {
            handler.handleResult(new Result.Done());
            runAfterDelay(SECOND, () -> putOutputs(channel, reservation, false));
          }

          @Override
          public void handleRefused(Result result) {
            handler.handleResult(result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            handler.handleFailure(failure);
          }
        });
  }

  private void putOutputs(
      Channel channel, @Nullable PutReservation reservation, boolean ignoresRoom) {
    Step step =
        new Step(
            channel,
            scheduler.drawBoolean(0.7),
            channelIds.getOrDefault(channel, 0L),
            context.history.takeId(),
            1 + scheduler.getRandom().nextInt(3));
    List<byte[]> values = drawValues();
    LongFunction<Operation> firstPut = sequence -> step.createPut(0, values, sequence, ignoresRoom);
    if (reservation == null) {
      submitOperation(channel, firstPut.apply(0));
    } else {
      reservation.submit(firstPut, startOperation(channel, step));
    }
    for (int index = 1; index < step.partCount; index++) {
      submitOperation(channel, step.createPut(index, drawValues(), 0, true));
    }
  }

  private record Step(
      Channel channel, boolean isAccumulated, long channelId, long putId, int partCount) {
    Operation createPut(int index, List<byte[]> values, long sequence, boolean isContinuation) {
      if (partCount > 1) {
        return new Operation.PutPart(
            channel.name(),
            values,
            sequence,
            isContinuation,
            isAccumulated,
            isAccumulated ? channelId : 0,
            putId,
            index,
            index == partCount - 1);
      }
      // Unlike a part, a whole step can have no outputs.
      List<byte[]> outputs = values.subList(1, values.size());
      return isAccumulated
          ? new Operation.PutAccumulated(
              channel.name(), outputs, sequence, isContinuation, channelId, false)
          : new Operation.PutAll(channel.name(), outputs, sequence, isContinuation);
    }
  }

  /** Returns 1 to 3 values. They are negative, so the history leaves them out. */
  private List<byte[]> drawValues() {
    return LongStream.generate(() -> -context.history.takeId())
        .limit(1 + scheduler.getRandom().nextInt(3))
        .mapToObj(ProgramRun.LONG_CODEC::encode)
        .toList();
  }

  private void submitOperation(Channel channel, Operation operation) {
    context.core.submit(operation, null, ClientCore.NO_TIMEOUT, startOperation(channel, operation));
  }

  private ResultHandler startOperation(Channel channel, Object description) {
    long id = context.history.takeId();
    context.recordInvocation(id, List.of(), description);
    Consumer<Result> onResult =
        result -> {
          if (result instanceof Result.ChannelIdentified identified) {
            channelIds.put(channel, scheduler.drawBoolean(0.5) ? identified.channelId() : 0);
          } else if (!(result instanceof Result.ChannelOpened
              && description instanceof Operation.CreateChannel)) {
            checkResult(id, channel, result);
          }
        };
    return context.createHandler(id, ClientCore.NO_TIMEOUT, onResult);
  }

  private static void checkResult(long id, Channel channel, Result result) {
    if (!(result instanceof Result.Done
        || result instanceof Result.Closed
        || result instanceof Result.NotApplied
        || ChannelActions.isAbsent(channel, result))) {
      throw ClientContext.createUnexpectedResult(id, result);
    }
  }

  /** The client has a pending operation until {@code action} runs. */
  private void runAfterDelay(long maxDelay, Runnable action) {
    long id = context.history.takeId();
    context.pendingOperations.put(id, "a delayed step of a transducer");
    context.loop.schedule(
        scheduler.drawLogUniform(100 * MICROSECOND, maxDelay),
        () -> {
          context.finishOperation(id);
          if (!context.isClosing) {
            action.run();
          }
        });
  }
}
