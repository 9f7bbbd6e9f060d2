package lockstep.client.core;

import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/** A take that does not wait. If it times out, a value that it turns out to hold is given back. */
final class Poll extends Command {
  private final CommandQueue commands;
  private final ObjectName channel;
  private final TakeHandler handler;

  Poll(CommandQueue commands, ObjectName channel, long timeoutNanos, TakeHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.channel = channel;
    this.handler = handler;
  }

  @Override
  void start(Router router) {
    submit(router.getShard(channel).getSession());
  }

  private void submit(Session session) {
    session.submitInternal(
        new Operation.Poll(channel),
        deadline,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            complete(session, result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            if (failure.resolution() != null) {
              var unused = failure.resolution().thenAccept(result -> giveBack(session, result));
            }
            fail(RequestFailure.createUnavailable(failure.message()));
          }
        });
  }

  private void complete(Session session, Result result) {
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

  private static void giveBack(Session session, Result result) {
    if (result instanceof Result.Taken taken) {
      session.takers.giveBack(taken.delivery());
    }
  }

  @Override
  void fail(RequestFailure failure) {
    commands.complete(this, () -> handler.handleFailure(failure));
  }
}
