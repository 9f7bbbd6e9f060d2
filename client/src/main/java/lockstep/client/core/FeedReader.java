package lockstep.client.core;

import java.util.ArrayDeque;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientSession;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SubscriptionReader} has under way on the channel of one partition: plain takes, or
 * a wait for a notice that it has a value.
 */
final class FeedReader {
  /** Gets the outcomes, on the loop. */
  interface Listener {
    void handleDelivery(DeliveredValue delivery, TakerEpoch epoch);

    void handleFailure(RequestFailure failure);

    /** The channel has been deleted, which a seek does too. */
    void handleEnd(FeedReader feed);

    /** Any field of a feed may have changed. */
    void handleChange();
  }

  final ObjectName name;
  private final ClientCore core;
  private final CommandQueue commands;
  private final Router router;
  private final Listener listener;

  /** The takes that wait, oldest first. */
  private final ArrayDeque<FeedTake> takes = new ArrayDeque<>();

  private @Nullable NoticeWait noticeWait;
  private int noticeCount;

  /** The takes whose cancellation the shard has not answered, and since when there are any. */
  int cancelledCount;

  long cancelledSinceTime;

  /** When the first of the present takes started, or the last value arrived. */
  long progressTime;

  /** Whether a notice has come since the last take started. */
  boolean isNotified;

  /**
   * Whether a notice has reported further values, and no take has found the channel empty since.
   */
  boolean hasBacklog;

  /** Whether the reader is asking why the channel has ended. */
  boolean isChecking;

  FeedReader(
      ObjectName name, ClientCore core, CommandQueue commands, Router router, Listener listener) {
    this.name = name;
    this.core = core;
    this.commands = commands;
    this.router = router;
    this.listener = listener;
  }

  int getTakeCount() {
    return takes.size();
  }

  /** Returns whether the channel probably has a value, and no take is there to get it. */
  boolean isStarved() {
    return takes.isEmpty() && (isNotified || hasBacklog);
  }

  boolean isIdle() {
    return takes.isEmpty() && cancelledCount == 0 && noticeWait == null && !isChecking;
  }

  void addTakes(int count) {
    isNotified = false;
    progressTime = takes.isEmpty() ? commands.scheduler.getTime() : progressTime;
    for (int index = 0; index < count; index++) {
      FeedTake take = new FeedTake();
      takes.add(take);
      router.startCommand(take.command);
    }
  }

  /** Cancels the last {@code count} takes. Each can still get a value that is under way. */
  void cancelTakes(int count) {
    cancelledSinceTime = cancelledCount == 0 ? commands.scheduler.getTime() : cancelledSinceTime;
    for (int index = 0; index < count; index++) {
      FeedTake take = takes.removeLast();
      take.isCancelled = true;
      cancelledCount++;
      take.command.cancel();
    }
  }

  /** Asks for a notice, unless a take or an earlier notice makes that needless. */
  void awaitNotice() {
    if (noticeWait == null && takes.isEmpty() && !isStarved() && !isChecking) {
      NoticeWait wait = new NoticeWait();
      noticeWait = wait;
      wait.request =
          core.submit(new Operation.AwaitNotice(name), null, ClientCore.NO_TIMEOUT, wait);
    }
  }

  void cancelNoticeWait() {
    NoticeWait wait = noticeWait;
    noticeWait = null;
    if (wait != null && wait.request != null) {
      wait.request.cancel();
    }
  }

  /** Lets the shard tell other clients of the values that this one's takes do not get. */
  void releaseNotices() {
    if (noticeCount > 0) {
      releaseNotices(noticeCount);
      noticeCount = 0;
    }
  }

  private void releaseNotices(int count) {
    core.submit(
        new Operation.ReduceNotices(name, count),
        null,
        ClientCore.NO_TIMEOUT,
        ClientSession.IGNORING_HANDLER);
  }

  private final class FeedTake implements TakeHandler {
    final Take command = new Take(commands, name, /* precedesTransactions= */ false, this);
    boolean isCancelled;

    private void finishTake() {
      if (isCancelled) {
        cancelledCount--;
      } else {
        takes.remove(this);
      }
      listener.handleChange();
    }

    @Override
    public void handleDelivery(DeliveredValue delivery, TakerEpoch epoch) {
      progressTime = commands.scheduler.getTime();
      finishTake();
      listener.handleDelivery(delivery, epoch);
    }

    @Override
    public void handleDrained() {
      finishTake();
      listener.handleEnd(FeedReader.this);
    }

    @Override
    public void handleEmpty() {
      hasBacklog = false;
      finishTake();
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      finishTake();
      listener.handleFailure(failure);
    }
  }

  private final class NoticeWait implements ResultHandler {
    @Nullable Cancellable request;

    /** Returns false if this wait was cancelled. */
    private boolean finishWait() {
      boolean isCurrent = equals(noticeWait);
      noticeWait = isCurrent ? null : noticeWait;
      listener.handleChange();
      return isCurrent;
    }

    @Override
    public void handleResult(Result result) {
      boolean isCurrent = finishWait();
      if (result instanceof Result.Notified notice && isCurrent) {
        noticeCount++;
        isNotified = takes.isEmpty();
        hasBacklog |= notice.hasMoreValues();
      } else if (result instanceof Result.Notified) {
        releaseNotices(1);
      } else if (isCurrent
          && result instanceof Result.Failed failed
          && (result.isRefusal() || failed.kind() == FailureKind.FORBIDDEN)) {
        listener.handleFailure(RequestFailure.createRefused(failed));
      } else if (isCurrent && !(result instanceof Result.WouldBlock)) {
        listener.handleEnd(FeedReader.this);
      }
    }

    @Override
    public void handleFailure(RequestFailure failure) {
      boolean isCurrent = finishWait();
      if (failure.resolution() != null) {
        var unused = failure.resolution().thenAccept(this::handleResult);
      } else if (isCurrent) {
        listener.handleFailure(failure);
      }
    }
  }
}
