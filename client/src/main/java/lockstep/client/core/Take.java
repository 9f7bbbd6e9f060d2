package lockstep.client.core;

import java.util.function.Consumer;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** A take that waits for a value. */
final class Take extends ClientCommand implements Cancellable {
  private final CommandQueue commands;
  private final TakeHandler handler;
  final ObjectName channel;
  private @Nullable Takers takers;

  /** The session's requests from this sequence number on were sent after the take started. */
  long firstSequence;

  Take(CommandQueue commands, ObjectName channel, TakeHandler handler) {
    super(ClientScheduler.NEVER);
    this.commands = commands;
    this.channel = channel;
    this.handler = handler;
  }

  @Override
  void start(Router router) {
    takers = router.getShard(channel).getSession().takers;
    takers.add(this);
  }

  @Override
  public void cancel() {
    commands.addAction(
        () -> {
          if (takers != null) {
            takers.cancel(this);
          }
        });
  }

  void complete(Consumer<TakeHandler> handlerCall) {
    takers = null;
    commands.complete(this, () -> handlerCall.accept(handler));
  }

  @Override
  void fail(RequestFailure failure) {
    complete(takeHandler -> takeHandler.handleFailure(failure));
  }

  /** Reports a failed poll or demand. An absent channel behaves as a closed one. */
  static void reportFailed(TakeHandler handler, Result.Failed failed) {
    if (failed.kind() == FailureKind.NOT_FOUND) {
      handler.handleDrained();
    } else {
      handler.handleFailure(RequestFailure.createLimitExceeded(failed.message()));
    }
  }
}
