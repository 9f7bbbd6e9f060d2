package lockstep.client.core;

import java.util.List;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Disposes of one session's values that arrived after their take was withdrawn, or their poll timed
 * out. A value returns without a trace only if the channel has delivered no later one. Otherwise
 * its take gets it after all, and if that has ended, it returns with a higher delivery count.
 */
final class UnseenValues {
  /** {@code take} is null if no take can get the value any more. */
  record Match(@Nullable Take take, DeliveredValue delivery, TakerEpoch epoch) {}

  private final ClientSession session;

  UnseenValues(ClientSession session) {
    this.session = session;
  }

  /** Removes one unit of the last unsent demand on {@code channel}; false if there is none. */
  boolean tryReduceUnsentDemand(ObjectName channel) {
    List<Request> unsent = session.getWindow().listUnsent();
    for (int index = unsent.size() - 1; index >= 0; index--) {
      Request request = unsent.get(index);
      if (request.operation instanceof Operation.AddDemand demand
          && demand.channel().equals(channel)) {
        if (demand.count() == 1) {
          session.cancel(request);
        } else {
          request.operation =
              new Operation.AddDemand(channel, demand.takerEpoch(), demand.count() - 1);
        }
        return true;
      }
    }
    return false;
  }

  /** {@code matches} are of one channel, in the order of their delivery. */
  void undoMatches(List<Match> matches) {
    session.submitInternal(
        Operation.UndoDeliveries.of(matches.stream().map(match -> match.delivery.id()).toList()),
        ClientScheduler.NEVER,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            matches.forEach(match -> finishMatch(match, !(result instanceof Result.Done)));
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            matches.forEach(match -> finishMatch(match, /* isHeld= */ false));
          }
        });
  }

  private void finishMatch(Match match, boolean isHeld) {
    Take take = match.take;
    if (!isHeld || match.epoch.hasEnded()) {
      if (take != null) {
        take.complete(TakeHandler::handleEmpty);
      }
    } else if (take != null && take.isPending()) {
      take.deliverValue(match.delivery, match.epoch);
    } else {
      session.takers.giveBack(match.delivery);
    }
  }
}
