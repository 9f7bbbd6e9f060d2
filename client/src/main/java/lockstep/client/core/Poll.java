package lockstep.client.core;

import java.util.function.BooleanSupplier;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/** A take that does not wait. If it times out, a value that it turns out to hold is given back. */
final class Poll extends ClientCommand {
  private final CommandQueue commands;
  final ObjectName channel;
  private TakeHandler handler;
  private BooleanSupplier isWaiting;

  Poll(
      CommandQueue commands,
      ObjectName channel,
      long timeoutNanos,
      BooleanSupplier isWaiting,
      TakeHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.channel = channel;
    this.handler = handler;
    this.isWaiting = isWaiting;
  }

  @Override
  void start(Router router) {
    submit(router.getShard(channel).getSession());
  }

  private void submit(ClientSession session) {
    session.takers.polls.add(this);
    session.submitInternal(
        new Operation.Poll(channel),
        deadline,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            session.takers.polls.remove(Poll.this);
            complete(session, result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            session.takers.polls.remove(Poll.this);
            if (failure.resolution() != null) {
              var unused = failure.resolution().thenAccept(result -> giveBack(session, result));
            }
            fail(RequestFailure.createUnavailable(failure.message()));
          }
        });
  }

  private void complete(ClientSession session, Result result) {
    if (result instanceof Result.Taken taken) {
      TakerEpoch epoch = session.takers.findEpoch(taken.delivery());
      if (epoch == null) {
        submit(session);
      } else if (!isWaiting.getAsBoolean() && !exchangeWithLaterPoll(session)) {
        session.takers.handOver(taken.delivery(), epoch);
        commands.complete(this, handler::handleEmpty);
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

  /** Lets a later poll have this one's value, which its own would otherwise overtake. */
  private boolean exchangeWithLaterPoll(ClientSession session) {
    for (Poll later : session.takers.polls) {
      if (later.channel.equals(channel) && later.isWaiting.getAsBoolean()) {
        TakeHandler withdrawnHandler = handler;
        handler = later.handler;
        later.handler = withdrawnHandler;
        later.isWaiting = isWaiting;
        return true;
      }
    }
    return false;
  }

  private static void giveBack(ClientSession session, Result result) {
    if (result instanceof Result.Taken taken) {
      session.takers.giveBack(taken.delivery());
    }
  }

  @Override
  void fail(RequestFailure failure) {
    commands.complete(this, () -> handler.handleFailure(failure));
  }
}
