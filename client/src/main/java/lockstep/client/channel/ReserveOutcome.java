package lockstep.client.channel;

import java.util.function.Consumer;
import lockstep.client.core.PutReservation;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.Result;

/** How an attempt to reserve room in a channel ended. */
sealed interface ReserveOutcome {
  record Granted(PutReservation reservation) implements ReserveOutcome {}

  /** The channel is closed or absent. */
  record Closed() implements ReserveOutcome {}

  record Full() implements ReserveOutcome {}

  /** The channel is unbuffered, or a limit of the shard is reached. */
  record Refused(Result.Failed result) implements ReserveOutcome {}

  record Failed(RequestFailure failure) implements ReserveOutcome {}

  /** Returns a handler that passes the outcome to {@code receiver}, on the event loop. */
  static PutReservation.Handler createHandler(Consumer<ReserveOutcome> receiver) {
    return new PutReservation.Handler() {
      @Override
      public void handleGranted(PutReservation reservation) {
        receiver.accept(new Granted(reservation));
      }

      @Override
      public void handleRefused(Result result) {
        if (RemoteChannel.isClosedResult(result)) {
          receiver.accept(new Closed());
        } else if (result instanceof Result.Failed failed) {
          receiver.accept(new Refused(failed));
        } else {
          receiver.accept(new Full());
        }
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        receiver.accept(new Failed(failure));
      }
    };
  }
}
