package lockstep.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** A take that waits for a value. */
final class Take extends ClientCommand implements Withdrawable {
  private final CommandQueue commands;

  /** Null once it has been called. */
  private @Nullable TakeHandler handler;

  final ObjectName channel;
  private @Nullable Takers takers;

  /** The session's requests from this sequence number on were sent after the take started. */
  long firstSequence;

  @Nullable Mode withdrawalMode;
  private List<Runnable> successors = List.of();

  /** What the handler got, which its caller can still abandon. */
  private UnseenValues.@Nullable Match result;

  Take(CommandQueue commands, ObjectName channel, TakeHandler handler) {
    super(ClientScheduler.NEVER);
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
                this, channel, WithdrawnTakes::delaysTakes, () -> joinTakers(session)));
  }

  private void joinTakers(ClientSession session) {
    if (session.isClosing()) {
      fail(RequestFailure.CLIENT_CLOSED);
    } else if (isPending()) {
      takers = session.takers;
      takers.add(this);
    }
  }

  @Override
  public void cancel() {
    commands.addAction(
        () -> {
          if (takers == null) {
            complete(TakeHandler::handleEmpty);
          } else if (isPending()) {
            takers.cancel(this);
          }
        });
  }

  @Override
  public void withdraw(Mode mode) {
    commands.addAction(
        () -> {
          if (takers == null) {
            complete(TakeHandler::handleEmpty);
          } else if (isPending() && withdrawalMode == null) {
            withdrawalMode = mode;
            takers.withdraw(this);
          }
          if (mode == Mode.ABANDON) {
            abandonResult();
          }
        });
  }

  private void abandonResult() {
    complete(TakeHandler::handleEmpty);
    if (takers != null
        && result != null
        && !result.delivery().id().isPromised()
        && !result.epoch().hasEnded()) {
      takers.unseenValues.undoMatches(List.of(result));
    }
    result = null;
  }

  void deliverValue(DeliveredValue delivery, TakerEpoch epoch) {
    result = new UnseenValues.Match(null, delivery, epoch);
    if (isPending()) {
      complete(takeHandler -> takeHandler.handleDelivery(delivery, epoch));
    } else {
      abandonResult();
    }
  }

  /** Runs {@code action} once this pending take has ended. */
  void runAfterCompletion(Runnable action) {
    if (successors.isEmpty()) {
      successors = new ArrayList<>(List.of(action));
    } else {
      successors.add(action);
    }
  }

  boolean isPending() {
    return handler != null;
  }

  /** Makes {@code handlerCall}, unless the take has ended. */
  void complete(Consumer<TakeHandler> handlerCall) {
    TakeHandler pendingHandler = handler;
    handler = null;
    if (pendingHandler != null) {
      commands.complete(this, () -> handlerCall.accept(pendingHandler));
      successors.forEach(Runnable::run);
      successors = List.of();
    }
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
