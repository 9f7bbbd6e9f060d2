package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.ClientSession;
import lockstep.client.session.Request;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * The take clauses of one session that wait on one channel. The shard knows how many wait: up to
 * 256 have a request for a notice, and from version 5 it gets the count of the others. A notice
 * lets the oldest clause poll; one that no clause can use at once goes back to the shard, for
 * another client.
 */
final class ParkedTakes {
  /** A loop calls {@code alts!} again soon, so an unused request lasts one or two such periods. */
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_REQUEST_COUNT = 256;

  final ObjectName channel;
  private final Takers takers;
  private final ClientSession session;

  /** Excludes a clause that polls, or that waits for the lock of its call. */
  private final NavigableSet<TakeClause> clauses =
      new TreeSet<>(Comparator.comparingLong(clause -> clause.number));

  /** The unanswered ones that were not cancelled, oldest first. */
  private final ArrayDeque<NoticeRequest> requests = new ArrayDeque<>(1);

  /** The lowest count of requests without a clause since the last sweep. */
  private int minUnusedCount;

  /** The last count of clauses without a request that was submitted. */
  private int queuedCount;

  /** Whether the shard may have lost that count. */
  private boolean isQueuedCountStale;

  private boolean isCountUpdateScheduled;
  private boolean wasUsedSinceSweep;
  private boolean isSweepScheduled;

  /** Whether a poll would probably find nothing. */
  boolean wasEmpty;

  ParkedTakes(Takers takers, ObjectName channel) {
    this.takers = takers;
    this.session = takers.session;
    this.channel = channel;
  }

  void add(TakeClause clause) {
    clauses.add(clause);
    wasEmpty = true;
    wasUsedSinceSweep = true;
    adjustRequests();
  }

  void remove(TakeClause clause) {
    if (clauses.remove(clause)) {
      adjustRequests();
    }
  }

  void failAll(RequestFailure failure) {
    List<TakeClause> failedClauses = List.copyOf(clauses);
    clauses.clear();
    failedClauses.forEach(clause -> clause.failCall(failure));
    submitQueuedCount();
  }

  /** Ends the requests and this object's use, unless a clause waits. */
  void closeIfUnused() {
    if (clauses.isEmpty()) {
      takers.removeParkedTakes(this);
      cancelRequests(requests.size());
      submitQueuedCount();
    }
  }

  private void adjustRequests() {
    while (requests.size() < Math.min(clauses.size(), MAX_REQUEST_COUNT)) {
      NoticeRequest notice = new NoticeRequest(clauses.last().number);
      requests.add(notice);
      notice.request = takers.channels.submitInternal(new Operation.AwaitNotice(channel), notice);
    }
    if (!isCountUpdateScheduled && isQueuedCountOutdated()) {
      isCountUpdateScheduled = true;
      takers.scheduler.loop.execute(
          () -> {
            isCountUpdateScheduled = false;
            submitQueuedCount();
          });
    }
    minUnusedCount = Math.min(minUnusedCount, countUnusedRequests());
    if (!isSweepScheduled && (clauses.isEmpty() || countUnusedRequests() > 0)) {
      isSweepScheduled = true;
      takers.scheduler.loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepRequests);
    }
  }

  /** Only dropping and sliding buffers need the count, and a subscription has neither. */
  private int countQueuedClauses() {
    if (takers.clusterVersion.getAsInt() < FormatVersion.VERSION_5 || channel.isTopicName()) {
      return 0;
    }
    int submittedCount = requests.size() - takers.channels.countAwaitsWithoutCredit(channel);
    return Math.max(clauses.size() - submittedCount, 0);
  }

  private boolean isQueuedCountOutdated() {
    return countQueuedClauses() != queuedCount || (isQueuedCountStale && queuedCount > 0);
  }

  /** Follows the requests that replace a part of the count, so that no room is lost meanwhile. */
  private void submitQueuedCount() {
    if (!isQueuedCountOutdated() || session.isClosing()) {
      return;
    }
    queuedCount = countQueuedClauses();
    isQueuedCountStale = false;
    session.submitInternal(
        new Operation.SetQueuedClauses(channel, queuedCount),
        ClientScheduler.NEVER,
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {}

          /** The session has ended, or the shard has yet to adopt the cluster's version. */
          @Override
          public void handleFailure(RequestFailure failure) {
            isQueuedCountStale = true;
            takers.scheduler.loop.schedule(
                SWEEP_INTERVAL_NANOS, ParkedTakes.this::submitQueuedCount);
          }
        });
  }

  private int countUnusedRequests() {
    return Math.max(requests.size() - clauses.size(), 0);
  }

  private void sweepRequests() {
    isSweepScheduled = false;
    if (clauses.isEmpty() && !wasUsedSinceSweep) {
      closeIfUnused();
      return;
    }
    cancelRequests(Math.min(minUnusedCount, countUnusedRequests()));
    minUnusedCount = countUnusedRequests();
    wasUsedSinceSweep = false;
    adjustRequests();
  }

  private void cancelRequests(int count) {
    for (int index = 0; index < count; index++) {
      Objects.requireNonNull(requests.removeLast().request).cancelOnLoop();
    }
  }

  /** Returns false if no clause can poll now. */
  private boolean tryStartPoll() {
    for (TakeClause clause = clauses.pollFirst(); clause != null; clause = clauses.pollFirst()) {
      if (clause.tryPoll(/* isOrdered= */ false, clause::park, clause::park, this::releaseNotice)) {
        return true;
      }
    }
    return false;
  }

  private void releaseNotice() {
    wasEmpty = false;
    session.submitInternal(
        new Operation.ReduceNotices(channel, 1),
        ClientScheduler.NEVER,
        ClientSession.IGNORING_HANDLER);
  }

  private final class NoticeRequest implements ResultHandler {
    /** A later clause may be waiting on a channel that was created after this one ended. */
    private final long lastClauseNumber;

    @Nullable Request request;

    NoticeRequest(long lastClauseNumber) {
      this.lastClauseNumber = lastClauseNumber;
    }

    @Override
    public void handleResult(Result result) {
      requests.remove(this);
      isQueuedCountStale |= !(result instanceof Result.Notified);
      wasEmpty = result instanceof Result.Notified notified && !notified.hasMoreValues();
      if (result instanceof Result.Closed
          || (result instanceof Result.Failed failed && failed.kind() == FailureKind.NOT_FOUND)) {
        while (!clauses.isEmpty() && clauses.first().number <= lastClauseNumber) {
          Objects.requireNonNull(clauses.pollFirst()).selectDrained();
        }
      } else if (!tryStartPoll() && result instanceof Result.Notified) {
        // Any other result follows a deletion or an expiry, and is no notice to pass on.
        releaseNotice();
      }
      adjustRequests();
    }

    /** The request was cancelled, or the session has ended and the clauses wait on the next. */
    @Override
    public void handleFailure(RequestFailure failure) {
      if (requests.remove(this)) {
        isQueuedCountStale = true;
        adjustRequests();
      }
    }
  }
}
