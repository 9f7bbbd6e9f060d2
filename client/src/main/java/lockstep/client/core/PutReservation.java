package lockstep.client.core;

import java.util.Objects;
import java.util.function.LongFunction;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;

/**
 * Room for one value in a channel. Once it is granted, call {@link #put} or {@link #cancel}.
 * Thread-safe.
 */
public final class PutReservation implements Cancellable {
  private final CommandQueue commands;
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
      ObjectName channel,
      boolean canPark,
      long timeoutNanos,
      Handler handler) {
    this.commands = commands;
    this.channel = channel;
    this.request =
        new Request(
            commands,
            new Operation.Reserve(channel, canPark),
            null,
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
                  sessionId = Objects.requireNonNull(request.session).getId();
                  release();
                });
    handler.handleFailure(RequestFailure.createUnavailable(failure.message()));
  }

  private void reportResult(Result result, Handler handler) {
    if (!(result instanceof Result.Done)) {
      handler.handleRefused(result);
      return;
    }
    sessionId = Objects.requireNonNull(request.session).getId();
    if (isEnded) {
      release();
      handler.handleFailure(RequestFailure.createUnavailable("the reservation was cancelled"));
    } else {
      handler.handleGranted(this);
    }
  }

  /** Puts {@code value} in the reserved room; as an ordinary put if the reservation has ended. */
  public void put(byte[] value, ResultHandler handler) {
    submit(sequence -> new Operation.PutReserved(channel, sequence, value), handler);
  }

  /** Like {@link #put}. {@code putFactory} gets the reservation's sequence number, or 0. */
  public void submit(LongFunction<Operation> putFactory, ResultHandler handler) {
    commands.add(
        new ClientCommand(ClientScheduler.NEVER) {
          @Override
          void start(Router router) {
            ClientSession session = router.getShard(channel).getSession();
            long sequence = session.getId() == sessionId ? request.sequence : 0;
            isEnded = true;
            session.submitInternal(putFactory.apply(sequence), ClientScheduler.NEVER, handler);
          }

          @Override
          void fail(RequestFailure failure) {
            commands.complete(this, () -> handler.handleFailure(failure));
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

  private void release() {
    ClientSession session = request.session;
    if (session == null) {
      return;
    }
    if (request.isHandlerPending()) {
      session.cancel(request);
    } else if (sessionId != 0 && sessionId == session.getId()) {
      session.submitInternal(
          new Operation.CancelReservation(channel, request.sequence),
          ClientScheduler.NEVER,
          ClientSession.IGNORING_HANDLER);
    }
  }
}
