package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import lockstep.client.core.ClientCore;
import lockstep.client.core.PutReservation;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.WorkloadProfile.Channel;

/** The requests of one client's transducers. Each channel must be temporary. */
final class TransducerActions {
  private final ClientContext context;
  private final Scheduler scheduler;

  TransducerActions(ClientContext context) {
    this.context = context;
    this.scheduler = context.scheduler;
  }

  /** Puts the outputs of one step. At times it then closes and recreates the channel. */
  void startStep(Channel channel) {
    if (scheduler.drawBoolean(0.2)) {
      reserveAndPutOutputs(channel);
    } else {
      submitOperation(channel, createPut(channel, 0));
    }
    if (scheduler.drawBoolean(0.03)) {
      closeAndRecreate(channel);
    }
  }

  private void closeAndRecreate(Channel channel) {
    submitOperation(channel, new Operation.CloseChannel(channel.name()));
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
            runAfterDelay(SECOND, () -> putOutputs(channel, reservation));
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

  private void putOutputs(Channel channel, PutReservation reservation) {
    reservation.submit(
        sequence -> createPut(channel, sequence),
        startOperation(channel, "reserved outputs on " + channel.name()));
  }

  /** Has 0 to 3 values. They are negative, so the history leaves them out. */
  private Operation createPut(Channel channel, long reservationSequence) {
    List<byte[]> values =
        LongStream.generate(() -> -context.history.takeId())
            .limit(scheduler.getRandom().nextInt(4))
            .mapToObj(ProgramRun.LONG_CODEC::encode)
            .toList();
    return new Operation.PutAll(channel.name(), values, reservationSequence);
  }

  private void submitOperation(Channel channel, Operation operation) {
    context.core.submit(operation, null, ClientCore.NO_TIMEOUT, startOperation(channel, operation));
  }

  private ResultHandler startOperation(Channel channel, Object description) {
    long id = context.history.takeId();
    context.recordInvocation(id, List.of(), description);
    Consumer<Result> onResult =
        result -> {
          if (!(description instanceof Operation.CreateChannel)) {
            checkResult(id, channel, result);
          }
        };
    return context.createHandler(id, ClientCore.NO_TIMEOUT, onResult);
  }

  private static void checkResult(long id, Channel channel, Result result) {
    if (!(result instanceof Result.Done
        || result instanceof Result.Closed
        || result instanceof Result.NotApplied
        || ChannelActions.isRefusedAsUnbuffered(channel, result)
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
