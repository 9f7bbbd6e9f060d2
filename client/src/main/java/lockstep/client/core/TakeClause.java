package lockstep.client.core;

import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A take in an {@code alts!}. It registers no demand, which could consume a value after another
 * clause has won. It polls while it holds the lock of its {@link Selection}, and between polls it
 * is one of the {@link ParkedTakes}, where it holds nothing.
 */
final class TakeClause extends RemoteClause {
  private final TakeHandler handler;

  /** Its position among the session's parked clauses; 0 until it parks for the first time. */
  long number;

  TakeClause(
      CommandQueue commands,
      Selection selection,
      ObjectName channel,
      long timeoutNanos,
      TakeHandler handler) {
    super(commands, selection, channel, timeoutNanos, handler);
    this.handler = handler;
  }

  @Override
  @Nullable Cancellable startProbe(ShardSession session) {
    if (selection.mode == Selection.Mode.UNORDERED && session.takers.wasEmpty(channel)) {
      selection.resume();
    } else if (session.requests.isAttached()) {
      startFirstPoll();
    } else {
      return awaitSession(session);
    }
    return null;
  }

  /** A poll that waits for a leader would hold up the other clauses, so this has no effect. */
  private Cancellable awaitSession(ShardSession session) {
    return session.requests.submitInternal(
        new Operation.ReduceNotices(channel, 0),
        ClientScheduler.computeDeadline(commands.scheduler.getTime(), timeoutNanos),
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            if (tryFinishProbe()) {
              startFirstPoll();
            }
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            if (tryFinishProbe()) {
              handleProbeFailure(
                  failure.resolution() == null
                      ? failure
                      : RequestFailure.createUnavailable(failure.message()));
            }
          }
        });
  }

  /** No clause has parked yet. Without an order, a clause that finds no value promises nothing. */
  private void startFirstPoll() {
    tryPoll(
        selection.mode != Selection.Mode.UNORDERED,
        this::startFirstPoll,
        selection::resume,
        () -> {});
  }

  @Override
  void startParking(ShardSession session) {
    session.takers.park(this);
  }

  /**
   * Polls, unless the call has ended or is locked, and returns whether it does.
   *
   * @param isOrdered whether to wait for put clauses; it must be false once the call has parked
   * @param retry runs when a locked call is unlocked
   * @param onNotReady runs if the clause does not win by the poll
   * @param onFailure runs first if the shard may not have applied the poll
   */
  boolean tryPoll(boolean isOrdered, Runnable retry, Runnable onNotReady, Runnable onFailure) {
    if (!selection.tryLock(this, retry)) {
      return false;
    } else if (!selection.isActive()) {
      selection.unlock();
      return false;
    }
    commands.addTake(
        new Poll(
            commands,
            channel,
            isOrdered,
            timeoutNanos,
            new TakeHandler() {
              @Override
              public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
                commitAndUnlock();
                handler.handleDelivery(delivery, epoch);
              }

              @Override
              public void handleDrained() {
                commitAndUnlock();
                handler.handleDrained();
              }

              @Override
              public void handleEmpty() {
                selection.unlock();
                onNotReady.run();
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                onFailure.run();
                if (selection.mode != Selection.Mode.DEFAULT && isTransient(failure)) {
                  handleEmpty();
                } else {
                  commitAndUnlock();
                  handler.handleFailure(failure);
                }
              }
            }),
        channel);
    return true;
  }

  private void commitAndUnlock() {
    selection.commit();
    selection.unlock();
  }

  /** Lets this parked clause win with the end of its channel. */
  void selectDrained() {
    selection.select(handler::handleDrained);
  }
}
