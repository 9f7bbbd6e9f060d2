package lockstep.client.core;

import java.util.function.Consumer;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/** A take that waits for a value. Once its demand is sent, only the shard's answer cancels it. */
final class Take extends RoutedCommand implements Cancellable {
  enum State {
    /** It has not joined the {@link Takers}. */
    STARTING,
    WAITING,
    /** It was cancelled after its demand was sent, and the shard has not been told. */
    CANCELLED,
    /** The shard was asked to remove its demand. It still gets a value that is under way. */
    WITHDRAWING,
    ENDED
  }

  private final CommandQueue commands;
  private final TakeHandler handler;
  private final boolean precedesTransactions;
  private @Nullable Takers takers;
  final ObjectName channel;
  State state = State.STARTING;

  /** The session's requests from this sequence number on were sent after the take started. */
  long firstSequence;

  /** The request that carries this take's unit of demand, or null while it has none. */
  @Nullable Request demandRequest;

  Take(
      CommandQueue commands,
      ObjectName channel,
      boolean precedesTransactions,
      TakeHandler handler) {
    super(ClientScheduler.NEVER);
    this.commands = commands;
    this.channel = channel;
    this.precedesTransactions = precedesTransactions;
    this.handler = handler;
  }

  @Override
  protected boolean waitsForValue() {
    return true;
  }

  @Override
  void start(Router router) {
    ShardSession session = router.getShard(channel).getSession();
    if (precedesTransactions) {
      session.channels.startTake(this, channel, () -> joinTakers(session));
    } else {
      session.channels.startInOrder(this, channel, () -> joinTakers(session));
    }
  }

  private void joinTakers(ShardSession session) {
    if (session.requests.isClosing()) {
      fail(RequestFailure.CLIENT_CLOSED);
    } else if (state == State.STARTING) {
      state = State.WAITING;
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
          } else if (state == State.WAITING) {
            takers.cancel(this);
          }
        });
  }

  /** Makes {@code handlerCall}, unless the take has ended. */
  void complete(Consumer<TakeHandler> handlerCall) {
    if (state != State.ENDED) {
      state = State.ENDED;
      commands.complete(this, () -> handlerCall.accept(handler));
    }
  }

  @Override
  public void fail(RequestFailure failure) {
    complete(takeHandler -> takeHandler.handleFailure(failure));
  }

  /** Reports a failed poll or demand. An absent channel behaves as a closed one. */
  static void reportFailed(TakeHandler handler, Result.Failed failed) {
    if (failed.kind() == FailureKind.NOT_FOUND) {
      handler.handleDrained();
    } else {
      handler.handleFailure(RequestFailure.createRefused(failed));
    }
  }
}
