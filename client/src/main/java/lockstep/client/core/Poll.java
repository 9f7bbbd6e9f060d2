package lockstep.client.core;

import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A take that does not wait. If it times out, a value that it turns out to hold is offered to its
 * handler, or else given back.
 */
final class Poll extends ClientCommand implements Cancellable {
  private final CommandQueue commands;
  final ObjectName channel;
  private final TakeHandler handler;
  private @Nullable Request request;
  private boolean isCancelled;

  Poll(CommandQueue commands, ObjectName channel, long timeoutNanos, TakeHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.channel = channel;
    this.handler = handler;
  }

  @Override
  void start(Router router) {
    ClientSession session = router.getShard(channel).getSession();
    session.putBarriers.startInOrder(
        this,
        channel,
        () ->
            session.takers.followWithdrawals(
                this, channel, WithdrawnTakes::delaysPolls, () -> submit(session)));
  }

  @Override
  public void cancel() {
    commands.addAction(
        () -> {
          if (request != null && request.session != null && request.isUnsent()) {
            isCancelled = true;
            request.session.cancel(request);
          }
        });
  }

  private void submit(ClientSession session) {
    request =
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
                  session.takers.countExpiredPolls(channel, 1);
                  var unused =
                      failure
                          .resolution()
                          .thenAccept(result -> handleLateResult(session, result))
                          .whenComplete(
                              (ignored, error) -> session.takers.countExpiredPolls(channel, -1));
                }
                fail(
                    failure.kind() == RequestFailure.Kind.SHARD_UNREACHABLE
                        ? failure
                        : RequestFailure.createUnavailable(failure.message()));
              }
            });
  }

  private void complete(ClientSession session, Result result) {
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

  private void handleLateResult(ClientSession session, Result result) {
    if (result instanceof Result.Taken taken) {
      TakerEpoch epoch = session.takers.findEpoch(taken.delivery());
      if (epoch == null) {
        return;
      }
      Runnable onSettled =
          () -> commands.addAction(() -> session.takers.countExpiredPolls(channel, -1));
      if (handler.tryKeepLateDelivery(taken.delivery(), epoch, onSettled)) {
        session.takers.countExpiredPolls(channel, 1);
      } else {
        // An undo fails if puts have refilled the buffer, and the next poll would then overtake.
        session.takers.prepareGiveBack(channel);
        session.takers.giveBack(taken.delivery());
      }
    }
  }

  @Override
  void fail(RequestFailure failure) {
    commands.complete(
        this, isCancelled ? handler::handleEmpty : () -> handler.handleFailure(failure));
  }
}
