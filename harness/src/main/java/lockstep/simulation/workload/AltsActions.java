package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent;
import lockstep.client.core.ClientCore;
import lockstep.client.core.PutReservation;
import lockstep.client.core.Selection;
import lockstep.client.core.TakeHandler;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.Result;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.WorkloadProfile.Channel;

/** One client's calls of {@code alts!}, which run the production {@link Selection}. */
final class AltsActions {
  private static final int MAX_CLAUSE_COUNT = 4;
  private static final double PUT_PROBABILITY = 0.2;

  private final ClientContext context;
  private final ChannelActions channels;
  private final Scheduler scheduler;

  /** The calls that have no timeout clause. */
  private final List<Selection> waitingCalls = new ArrayList<>();

  AltsActions(ClientContext context, ChannelActions channels) {
    this.context = context;
    this.channels = channels;
    this.scheduler = context.scheduler;
  }

  /** Starts a call with random clauses and a timeout clause. Exactly one of them must end it. */
  void startCall() {
    long id = context.history.takeId();
    long requestTime = scheduler.takeTimestamp();
    long timeout = context.drawTimeout();
    Runnable onEnd = () -> context.finishOperation(id);
    List<Selection.Clause> clauses = new ArrayList<>();
    List<Channel> takenChannels = new ArrayList<>();
    for (int count = 1 + scheduler.getRandom().nextInt(MAX_CLAUSE_COUNT); count > 0; count--) {
      Channel channel = context.profile.selectChannel();
      if (scheduler.drawBoolean(PUT_PROBABILITY)) {
        PutReservation.Handler handler = new PutHandler(channel, timeout, onEnd);
        clauses.add(call -> context.core.startPutClause(call, channel.name(), timeout, handler));
      } else {
        takenChannels.add(channel);
        clauses.add(createTakeClause(channel, timeout, delay -> onEnd.run()));
      }
    }
    context.pendingOperations.put(id, "an alts! that takes from " + takenChannels);
    Selection call =
        startSelection(
            clauses,
            scheduler.drawElement(List.of(Selection.Mode.values())),
            () -> {
              onEnd.run();
              for (Channel channel : takenChannels) {
                context.history.addEvent(
                    new HistoryEvent.FoundEmpty(
                        channel.id(), requestTime, scheduler.takeTimestamp()));
              }
            });
    context.loop.schedule(
        scheduler.drawLogUniform(20 * MICROSECOND, 5 * SECOND), () -> call.select(onEnd));
  }

  /** Starts a call that waits for a value of {@code channel} until {@link #endWaitingCalls}. */
  void awaitTake(Channel channel, LongConsumer onEnd) {
    waitingCalls.removeIf(call -> !call.isActive());
    waitingCalls.add(
        startSelection(
            List.of(createTakeClause(channel, ClientCore.NO_TIMEOUT, onEnd)),
            Selection.Mode.UNORDERED,
            () -> {}));
  }

  void endWaitingCalls() {
    waitingCalls.forEach(call -> call.select(() -> {}));
  }

  private Selection.Clause createTakeClause(Channel channel, long timeout, LongConsumer onEnd) {
    TakeHandler handler = channels.createPollHandler(channel, timeout, onEnd);
    return call -> context.core.startTakeClause(call, channel.name(), timeout, handler);
  }

  private Selection startSelection(
      List<Selection.Clause> clauses, Selection.Mode mode, Runnable onDefault) {
    Selection call =
        new Selection(
            clauses,
            mode,
            context.loop,
            onDefault,
            error -> {
              throw new IllegalStateException("a clause did not start", error);
            });
    call.startClauses();
    return call;
  }

  /** The put of a clause that has won. */
  private final class PutHandler implements PutReservation.Handler {
    /** The put takes effect with its reservation, which can precede a close. */
    private final long startTime = scheduler.takeTimestamp();

    private final Channel channel;
    private final long timeout;
    private final Runnable onEnd;

    PutHandler(Channel channel, long timeout, Runnable onEnd) {
      this.channel = channel;
      this.timeout = timeout;
      this.onEnd = onEnd;
    }

    @Override
    public void handleGranted(PutReservation reservation) {
      onEnd.run();
      long id = context.history.takeId();
      long value = HistoryRecorder.convertToValue(channel, id);
      context.pendingOperations.put(id, "a put clause on " + channel.name());
      List<Effect> effects = List.of(new Effect.Put(channel.id(), value, false));
      context.history.addEvent(new HistoryEvent.Invoked(id, context.clientId, startTime, effects));
      reservation.put(
          ProgramRun.LONG_CODEC.encode(value),
          context.createHandler(
              id,
              ClientCore.NO_TIMEOUT,
              result -> channels.recordPutResult(id, channel, /* canPark= */ true, result)));
    }

    @Override
    public void handleRefused(Result result) {
      onEnd.run();
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      onEnd.run();
      context.checkFailure(failure, timeout);
    }
  }
}
