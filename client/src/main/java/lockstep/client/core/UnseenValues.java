package lockstep.client.core;

import java.util.List;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Disposes of one session's values that arrived after their take was withdrawn, or their poll timed
 * out. A value returns without a trace only if the channel has delivered no later one. Otherwise
 * its take gets it after all, and if that has ended, it returns with a higher delivery count.
 */
final class UnseenValues {
  /** Longer than a failover. */
  private static final long WITHDRAWAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** {@code take} is null if no take can get the value any more. */
  record Match(@Nullable Take take, DeliveredValue delivery, TakerEpoch epoch) {}

  private final ClientSession session;
  private final ClientScheduler scheduler;

  /** Whether a withdrawal has timed out since the last reply, so that further ones do not wait. */
  private boolean isShardUnresponsive;

  UnseenValues(ClientSession session, ClientScheduler scheduler) {
    this.session = session;
    this.scheduler = scheduler;
  }

  /** Bounds the time for which the withdrawn {@code take} waits for the shard. */
  void startTimeout(Take take) {
    if (isShardUnresponsive || take.withdrawalMode == Withdrawable.Mode.ABANDON) {
      take.complete(TakeHandler::handleEmpty);
      return;
    }
    scheduler.loop.schedule(
        WITHDRAWAL_TIMEOUT_NANOS,
        () -> {
          isShardUnresponsive |= take.isPending();
          take.complete(TakeHandler::handleEmpty);
        });
  }

  void recordReply() {
    isShardUnresponsive = false;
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
