package lockstep.client.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/** Asks whether a poll would find nothing. It takes no value, so many can be under way at once. */
final class EmptinessCheck extends RoutedCommand implements ResultHandler {
  /** Its clause polls instead after this long, and then follows the rules for an outage. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** True if the channel was empty, and false if it was not or that is unknown. */
  final CompletableFuture<Boolean> isEmpty = new CompletableFuture<>();

  private final CommandQueue commands;
  private final ObjectName channel;

  EmptinessCheck(CommandQueue commands, ObjectName channel) {
    super(TIMEOUT_NANOS);
    this.commands = commands;
    this.channel = channel;
  }

  @Override
  void start(Router router) {
    ShardSession session = router.getShard(channel).getSession();
    if (!session.requests.isAttached()) {
      finish(false);
      return;
    }
    Operation poll = Poll.createOrderedPoll(session, channel, /* takesValue= */ false);
    session.channels.startInOrder(
        this, channel, () -> session.requests.submitInternal(poll, getDeadline(), this));
  }

  @Override
  public void handleResult(Result result) {
    finish(result instanceof Result.WouldBlock);
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    finish(false);
  }

  @Override
  public void fail(RequestFailure failure) {
    finish(false);
  }

  private void finish(boolean wasEmpty) {
    commands.complete(this, () -> isEmpty.complete(wasEmpty));
  }
}
