package lockstep.client.core;

import java.util.function.LongFunction;
import lockstep.client.channel.queue.ChannelWrite;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.LoopAction;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/**
 * Room for one value in a channel. Once it is granted, call {@link #put} or {@link #cancel}.
 * Thread-safe.
 */
public final class PutReservation implements Cancellable {
  private final CommandQueue commands;
  private final Router router;
  private final ObjectName channel;
  final Request request;

  /** The session that holds the room; 0 until it is granted. */
  private long sessionId;

  private boolean isEnded;

  /** Receives the outcome. Exactly one method is called, once, on the event loop. */
  public interface Handler {
    void handleGranted(PutReservation reservation);

    /** {@code result} is {@code Closed}, {@code WouldBlock} or {@code Failed}. */
    void handleRefused(Result result);

    /** Nothing is reserved. */
    void handleFailure(RequestFailure failure);
  }

  PutReservation(
      CommandQueue commands,
      Router router,
      ObjectName channel,
      boolean canPark,
      long timeoutNanos,
      Handler handler) {
    this.commands = commands;
    this.router = router;
    this.channel = channel;
    this.request =
        new ChannelWrite(
            commands,
            new Operation.Reserve(channel, canPark),
            timeoutNanos,
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                reportResult(result, handler);
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                reportFailure(failure, handler);
              }
            });
  }

  private ClientSession getSession() {
    return router.getShard(channel).getSession().requests;
  }

  private void reportFailure(RequestFailure failure, Handler handler) {
    if (failure.resolution() == null) {
      handler.handleFailure(failure);
      return;
    }
    var unused =
        failure
            .resolution()
            .thenRun(
                () -> {
                  sessionId = getSession().getId();
                  release();
                });
    handler.handleFailure(RequestFailure.createUnavailable(failure.message()));
  }

  private void reportResult(Result result, Handler handler) {
    if (!(result instanceof Result.Done)) {
      handler.handleRefused(result);
      return;
    }
    sessionId = getSession().getId();
    if (isEnded) {
      release();
      handler.handleFailure(RequestFailure.createUnavailable("the reservation was cancelled"));
    } else {
      handler.handleGranted(this);
    }
  }

  /** Puts {@code value} in the reserved room; as an ordinary put if the reservation has ended. */
  public void put(byte[] value, ResultHandler handler) {
    submit(
        sequence ->
            sequence == 0
                ? new Operation.Put(channel, value)
                : new Operation.PutReserved(channel, sequence, value),
        handler);
  }

  /** Like {@link #put}. {@code putFactory} gets the reservation's sequence number, or 0. */
  public void submit(LongFunction<Operation> putFactory, ResultHandler handler) {
    commands.add(
        new LoopAction(
            () -> {
              isEnded = true;
              putInReservedRoom(putFactory, handler);
            },
            failure -> commands.scheduler.callHandler(() -> handler.handleFailure(failure))));
  }

  /** The reservation has followed the earlier puts, so this put need not join their queue. */
  private void putInReservedRoom(LongFunction<Operation> putFactory, ResultHandler handler) {
    Runnable putWithoutRoom =
        () -> {
          release();
          router.submitRequest(
              new ChannelWrite(commands, putFactory.apply(0), ClientScheduler.NEVER, handler));
        };
    if (!isHeld()) {
      putWithoutRoom.run();
      return;
    }
    getSession()
        .submitBound(
            putFactory.apply(request.getSequence()),
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                if (result.isRefusal()) {
                  putWithoutRoom.run();
                } else {
                  handler.handleResult(result);
                }
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                if (failure.resolution() == null && !router.isClosing()) {
                  putWithoutRoom.run();
                } else {
                  handler.handleFailure(failure);
                }
              }
            });
  }

  /** Gives the room back, or stops waiting for it. */
  @Override
  public void cancel() {
    commands.addAction(
        () -> {
          if (!isEnded) {
            isEnded = true;
            release();
          }
        });
  }

  private boolean isHeld() {
    return sessionId != 0 && sessionId == getSession().getId();
  }

  private void release() {
    if (request.isHandlerPending()) {
      request.cancelOnLoop();
    } else if (isHeld()) {
      getSession()
          .submitBound(
              new Operation.CancelReservation(channel, request.getSequence()),
              ClientSession.IGNORING_HANDLER);
    }
  }
}
