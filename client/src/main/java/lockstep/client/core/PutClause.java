package lockstep.client.core;

import lockstep.client.session.Cancellable;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A put in an {@code alts!}. It reserves room, and passes that to its handler only once it has won,
 * so a clause that loses puts nothing.
 */
final class PutClause extends RemoteClause {
  private final ClientCore core;
  private final PutReservation.Handler handler;

  /** The reservation that the shard has not answered. The end of the call cancels it. */
  private volatile @Nullable Cancellable pendingReservation;

  PutClause(
      ClientCore core,
      CommandQueue commands,
      Selection selection,
      ObjectName channel,
      long timeoutNanos,
      PutReservation.Handler handler) {
    super(commands, selection, channel, timeoutNanos, handler::handleFailure);
    this.core = core;
    this.handler = handler;
  }

  @Override
  Cancellable startProbe(ShardSession session) {
    return reserveRoom(/* isProbe= */ true);
  }

  @Override
  void startParking(ShardSession session) {
    reserveRoom(/* isProbe= */ false);
  }

  private Cancellable reserveRoom(boolean isProbe) {
    Cancellable reservation =
        core.reserve(
            channel,
            /* canPark= */ !isProbe,
            isProbe ? timeoutNanos : ClientCore.NO_TIMEOUT,
            new ReservationHandler(isProbe));
    pendingReservation = reservation;
    selection.addEndAction(
        () -> {
          if (reservation.equals(pendingReservation)) {
            reservation.cancel();
          }
        });
    return reservation;
  }

  private final class ReservationHandler implements PutReservation.Handler {
    private final boolean isProbe;

    ReservationHandler(boolean isProbe) {
      this.isProbe = isProbe;
    }

    /** Returns false for a probe that was given up, and so has been cancelled. */
    private boolean tryFinishReservation() {
      if (isProbe && !tryFinishProbe()) {
        return false;
      }
      pendingReservation = null;
      return true;
    }

    @Override
    public void handleGranted(PutReservation reservation) {
      if (tryFinishReservation()) {
        selection.select(() -> handler.handleGranted(reservation), reservation::cancel);
      }
    }

    @Override
    public void handleRefused(Result result) {
      if (!tryFinishReservation()) {
        return;
      }
      if (!(result instanceof Result.WouldBlock)) {
        selection.select(() -> handler.handleRefused(result));
      } else if (isProbe) {
        selection.resume();
      } else {
        park();
      }
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      if (!tryFinishReservation()) {
        return;
      }
      if (isProbe) {
        handleProbeFailure(failure);
      } else if (isTransient(failure)) {
        // The session has expired, so the clause waits on the next one.
        park();
      } else {
        failCall(failure);
      }
    }
  }
}
