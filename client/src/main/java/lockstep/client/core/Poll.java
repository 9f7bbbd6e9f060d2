package lockstep.client.core;

import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * A take that does not wait. If it times out, a value that it turns out to hold is offered to its
 * handler, or else given back. The polls that were submitted meanwhile are then stale: they give
 * their values back too, and start again.
 */
final class Poll extends ClientCommand implements Cancellable {
  private final CommandQueue commands;
  final ObjectName channel;
  private final TakeHandler handler;
  private @Nullable Request request;
  private boolean isCancelled;

  /** Whether the poll has timed out after its request was sent. */
  boolean hasExpired;

  private boolean isStale;

  /** Set while an earlier poll that has expired may still give a value back. */
  private @Nullable Answer deferredAnswer;

  /** {@code epoch} is null unless {@code result} had a valid delivery when it arrived. */
  private record Answer(Takers takers, Result result, @Nullable TakerEpoch epoch) {
    static Answer create(Takers takers, Result result) {
      return new Answer(
          takers,
          result,
          result instanceof Result.Taken taken ? takers.findEpoch(taken.delivery()) : null);
    }

    boolean holdsValue() {
      return epoch != null && !epoch.hasEnded();
    }

    void giveValueBack() {
      if (holdsValue() && result instanceof Result.Taken taken) {
        takers.giveBack(taken.delivery());
      }
    }
  }

  Poll(CommandQueue commands, ObjectName channel, long timeoutNanos, TakeHandler handler) {
    super(timeoutNanos);
    this.commands = commands;
    this.channel = channel;
    this.handler = handler;
  }

  @Override
  void start(Router router) {
    ClientSession session = router.getShard(channel).getSession();
    session.putBarriers.startInOrder(this, channel, () -> submitAfterWithdrawals(session));
  }

  @Override
  public void cancel() {
    commands.addAction(
        () -> {
          if (request != null && request.session != null && request.isUnsent()) {
            isCancelled = true;
            request.session.cancel(request);
          }
        });
  }

  private void submitAfterWithdrawals(ClientSession session) {
    session.takers.followWithdrawals(
        this, channel, WithdrawnTakes::delaysPolls, () -> submit(session));
  }

  private void submit(ClientSession session) {
    session.takers.submittedPolls.add(this);
    request =
        session.submitInternal(
            new Operation.Poll(channel),
            deadline,
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                handleAnswer(session, Answer.create(session.takers, result));
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                if (failure.resolution() == null) {
                  markSettled(session.takers);
                } else {
                  hasExpired = true;
                  session.takers.countExpiredPolls(channel, 1);
                  var unused =
                      failure
                          .resolution()
                          .exceptionally(error -> new Result.NotApplied())
                          .thenAccept(
                              result -> handleLateAnswer(Answer.create(session.takers, result)));
                }
                fail(
                    failure.kind() == RequestFailure.Kind.SHARD_UNREACHABLE
                        ? failure
                        : RequestFailure.createUnavailable(failure.message()));
              }
            });
  }

  private void handleAnswer(ClientSession session, Answer answer) {
    Takers takers = session.takers;
    if (isStale) {
      discardAnswer(answer);
      submitAfterWithdrawals(session);
    } else if (takers.listPollsAfterExpiredPoll(channel).contains(this)) {
      deferredAnswer = answer;
      takers.followWithdrawals(
          this, channel, WithdrawnTakes::delaysPolls, () -> resumeAfterExpiredPolls(session));
    } else {
      complete(session, answer);
    }
  }

  private void resumeAfterExpiredPolls(ClientSession session) {
    Answer answer = deferredAnswer;
    deferredAnswer = null;
    if (answer == null) {
      submit(session);
    } else {
      complete(session, answer);
    }
  }

  private void complete(ClientSession session, Answer answer) {
    markSettled(session.takers);
    Result result = answer.result;
    TakerEpoch epoch = answer.epoch;
    if (result instanceof Result.Taken taken) {
      if (epoch == null || epoch.hasEnded()) {
        submitAfterWithdrawals(session);
      } else {
        commands.complete(this, () -> handler.handleDelivery(taken.delivery(), epoch));
      }
    } else if (result instanceof Result.Failed failed) {
      commands.complete(this, () -> Take.reportFailed(handler, failed));
    } else {
      commands.complete(
          this, result instanceof Result.Closed ? handler::handleDrained : handler::handleEmpty);
    }
  }

  private void handleLateAnswer(Answer answer) {
    Runnable onSettled = () -> commands.addAction(() -> markSettled(answer.takers));
    boolean isKept =
        !isStale
            && answer.result instanceof Result.Taken taken
            && answer.epoch != null
            && handler.tryKeepLateDelivery(taken.delivery(), answer.epoch, onSettled);
    if (!isKept) {
      discardAnswer(answer);
    }
  }

  /** Invalidates the answer, because the value of an earlier poll returns to the channel. */
  void markStale(Takers takers) {
    if (deferredAnswer != null) {
      deferredAnswer.giveValueBack();
      deferredAnswer = null;
      markSettled(takers);
    } else if (!isStale) {
      isStale = true;
      takers.countExpiredPolls(channel, 1);
    }
  }

  private void discardAnswer(Answer answer) {
    deferredAnswer = null;
    if (answer.holdsValue()) {
      // An undo fails if puts have refilled the buffer, and the next poll would then overtake.
      answer.takers.prepareGiveBack(channel);
      answer.giveValueBack();
    }
    markSettled(answer.takers);
  }

  /** Stops delaying the later takes and polls of the channel. */
  private void markSettled(Takers takers) {
    takers.submittedPolls.remove(this);
    if (isStale) {
      isStale = false;
      takers.countExpiredPolls(channel, -1);
    }
    if (hasExpired) {
      takers.countExpiredPolls(channel, -1);
    }
  }

  @Override
  void fail(RequestFailure failure) {
    if (deferredAnswer != null) {
      discardAnswer(deferredAnswer);
    }
    commands.complete(
        this, isCancelled ? handler::handleEmpty : () -> handler.handleFailure(failure));
  }
}
