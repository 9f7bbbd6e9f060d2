package lockstep.client.core;

import java.util.concurrent.CompletableFuture;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.wire.FormatVersion;

/**
 * A take that does not wait for a value. One that is unanswered at its timeout fails with an
 * unknown outcome, and a value that it turns out to have got is redelivered.
 */
final class Poll extends RoutedCommand {
  private final CommandQueue commands;
  private final ObjectName channel;
  private final boolean isOrdered;
  private final TakeHandler handler;

  Poll(CommandQueue commands, ObjectName channel, long timeoutNanos, TakeHandler handler) {
    this(commands, channel, /* isOrdered= */ true, timeoutNanos, handler);
  }

  /** {@code isOrdered} makes it an {@link Operation.OrderedPoll}, where that exists. */
  Poll(
      CommandQueue commands,
      ObjectName channel,
      boolean isOrdered,
      long timeoutNanos,
      TakeHandler handler) {
    super(timeoutNanos);
    this.isOrdered = isOrdered;
    this.commands = commands;
    this.channel = channel;
    this.handler = handler;
  }

  /** Only a plain channel has reservations, and they have positions only from version 5. */
  static Operation createOrderedPoll(ShardSession session, ObjectName channel, boolean takesValue) {
    return session.takers.clusterVersion.getAsInt() < FormatVersion.VERSION_5
            || channel.isTopicName()
        ? new Operation.Poll(channel, takesValue)
        : new Operation.OrderedPoll(channel, takesValue);
  }

  @Override
  void start(Router router) {
    ShardSession session = router.getShard(channel).getSession();
    session.channels.startInOrder(this, channel, () -> submit(session));
  }

  private void submit(ShardSession session) {
    session.requests.submitInternal(
        isOrdered
            ? createOrderedPoll(session, channel, /* takesValue= */ true)
            : new Operation.Poll(channel),
        getDeadline(),
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            complete(session, result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            fail(failure.mapResolution(resolution -> giveBackLateValue(session, resolution)));
          }
        });
  }

  private void complete(ShardSession session, Result result) {
    if (result instanceof Result.Taken taken) {
      TakerEpoch epoch = session.takers.findEpoch(taken.delivery());
      if (epoch == null) {
        submit(session);
      } else {
        commands.complete(this, () -> handler.handleDelivery(taken.delivery(), epoch));
      }
    } else if (result instanceof Result.Failed failed) {
      commands.complete(this, () -> Take.reportFailed(handler, failed));
    } else {
      commands.complete(
          this, result instanceof Result.Closed ? handler::handleDrained : handler::handleEmpty);
    }
  }

  /** Returns a resolution that is always {@link Result.NotApplied}: the caller gets no value. */
  private static CompletableFuture<Result> giveBackLateValue(
      ShardSession session, CompletableFuture<Result> resolution) {
    return resolution.thenApply(
        result -> {
          if (result instanceof Result.Taken taken
              && session.takers.findEpoch(taken.delivery()) != null) {
            session.takers.giveBack(taken.delivery());
          }
          return new Result.NotApplied();
        });
  }

  @Override
  public void fail(RequestFailure failure) {
    commands.complete(this, () -> handler.handleFailure(failure));
  }
}
