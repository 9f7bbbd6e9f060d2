package lockstep.client.channel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import lockstep.client.core.Cancellable;
import lockstep.client.core.ClientCore;
import lockstep.client.core.PutReservation;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.client.runtime.ClientRuntime;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The {@code alts!} clauses of one client that wait on a shard. core.async does not tell a port
 * that its clause has lost, so lost clauses are looked for before each operation on their channel
 * and on a timer, and their requests are then abandoned. Thread-safe.
 */
final class ParkedClauses {
  private static final long MIN_SWEEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_SWEEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Bounds one channel's requests for notices, and the calls that one round trip locks. */
  private static final int MAX_NOTICE_COUNT = 256;

  private final ClientCore core;
  private final Executor executor;
  private final Executor putExecutor;

  /** Modified under this object's monitor, like everything below. */
  private final Map<ObjectName, ChannelClauses> clausesByChannel = new ConcurrentHashMap<>();

  /** The calls of {@code alts!} for which a notice is being served. */
  private final Set<Long> pollingCallIds = new HashSet<>();

  private long sweepDelayNanos;
  private boolean isSweepScheduled;

  ParkedClauses(ClientRuntime runtime) {
    this.core = runtime.getCore();
    this.executor = runtime.getPortExecutor();
    this.putExecutor = runtime.getPutClauseExecutor();
  }

  /** Parks {@code clause}, which has found {@code channel} empty. */
  synchronized void addTake(ObjectName channel, TakeClause clause) {
    ChannelClauses clauses = getClauses(channel);
    clause.number = ++clauses.takeCount;
    clauses.takes.add(clause);
    clauses.wasEmpty = true;
    clauses.wasUnusedAtSweep = false;
    clauses.awaitNotices();
  }

  /** Parks {@code clause} and returns true if the shard's last answer was that nothing is left. */
  synchronized boolean addTakeIfEmpty(ObjectName channel, TakeClause clause) {
    ChannelClauses clauses = clausesByChannel.get(channel);
    if (clauses == null || !clauses.wasEmpty) {
      return false;
    }
    addTake(channel, clause);
    return true;
  }

  synchronized void addPut(ObjectName channel, PutClause clause) {
    getClauses(channel).reserve(clause);
  }

  private ChannelClauses getClauses(ObjectName channel) {
    sweepDelayNanos = MIN_SWEEP_DELAY_NANOS;
    scheduleSweep();
    return clausesByChannel.computeIfAbsent(channel, ChannelClauses::new);
  }

  /** Withdraws the lost clauses on {@code channel}, ahead of the caller's next request. */
  void removeInactive(ObjectName channel) {
    ChannelClauses clauses = clausesByChannel.get(channel);
    if (clauses != null) {
      synchronized (this) {
        clauses.removeInactive();
      }
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      core.schedule(sweepDelayNanos, this::sweep);
    }
  }

  /** A loop calls {@code alts!} again soon, so a notice without takes lasts one more sweep. */
  private synchronized void sweep() {
    isSweepScheduled = false;
    sweepDelayNanos = Math.min(2 * sweepDelayNanos, MAX_SWEEP_DELAY_NANOS);
    for (ChannelClauses clauses : clausesByChannel.values()) {
      clauses.takes.removeIf(take -> !take.handler.isActive());
      if (clauses.takes.isEmpty() && clauses.wasEmpty && !clauses.wasUnusedAtSweep) {
        clauses.wasUnusedAtSweep = true;
        clauses.removeInactivePuts();
        sweepDelayNanos = MIN_SWEEP_DELAY_NANOS;
      } else {
        clauses.cancelUnusedRequests();
        clauses.removeInactive();
      }
    }
    if (!clausesByChannel.isEmpty()) {
      scheduleSweep();
    }
  }

  private final class ChannelClauses {
    final ObjectName channel;
    final ArrayDeque<TakeClause> takes = new ArrayDeque<>();
    final Map<PutClause, Cancellable> puts = new LinkedHashMap<>();

    /** The unanswered ones that were not cancelled. */
    final ArrayDeque<NoticeRequest> requests = new ArrayDeque<>(1);

    /** The notices that have arrived and are not served yet. One task serves them all. */
    int noticeCount;

    long takeCount;
    int unusedCountAtSweep;

    /** Whether a poll would probably find nothing. */
    boolean wasEmpty;

    boolean wasUnusedAtSweep;

    ChannelClauses(ObjectName channel) {
      this.channel = channel;
    }

    /** Lost takes behind an active one hold nothing on the shard, and are left to the sweep. */
    void removeLeadingInactiveTakes() {
      while (!takes.isEmpty() && !takes.element().handler.isActive()) {
        takes.remove();
      }
    }

    void removeInactive() {
      removeLeadingInactiveTakes();
      if (takes.isEmpty()) {
        wasEmpty = false;
        cancelRequests(requests.size());
      }
      removeInactivePuts();
      if (takes.isEmpty() && puts.isEmpty()) {
        clausesByChannel.remove(channel, this);
      }
    }

    void removeInactivePuts() {
      for (var iterator = puts.entrySet().iterator(); iterator.hasNext(); ) {
        Map.Entry<PutClause, Cancellable> put = iterator.next();
        if (!put.getKey().handler.isActive()) {
          put.getValue().cancel();
          core.getBudget().puts.addUsage(-put.getKey().getEncodedBytes());
          iterator.remove();
        }
      }
    }

    void reserve(PutClause clause) {
      CompletableFuture<ReserveOutcome> outcome = new CompletableFuture<>();
      PutReservation.Handler handler = ReserveOutcome.createHandler(outcome::complete);
      core.getBudget().puts.addUsage(clause.getEncodedBytes());
      puts.put(clause, core.reserve(channel, true, ClientCore.NO_TIMEOUT, handler));
      var unused = outcome.thenAcceptAsync(reserved -> resumePut(clause, reserved), putExecutor);
    }

    private void resumePut(PutClause clause, ReserveOutcome outcome) {
      synchronized (ParkedClauses.this) {
        if (puts.remove(clause) == null) {
          return;
        }
      }
      core.getBudget().puts.addUsage(-clause.getEncodedBytes());
      clause.resume(outcome);
    }

    /** Asks for one notice for each take, so that the shard knows how many takers wait. */
    void awaitNotices() {
      removeLeadingInactiveTakes();
      int coveredCount = requests.size() + noticeCount;
      if (coveredCount < Math.min(takes.size(), MAX_NOTICE_COUNT)) {
        for (int count = countActiveTakes() - coveredCount; count > 0; count--) {
          NoticeRequest request = new NoticeRequest();
          requests.add(request);
          request.cancellable =
              core.submit(
                  new Operation.AwaitNotice(channel, 1), null, ClientCore.NO_TIMEOUT, request);
        }
      }
    }

    private int countActiveTakes() {
      return (int)
          takes.stream().filter(take -> take.handler.isActive()).limit(MAX_NOTICE_COUNT).count();
    }

    /** Cancels the requests that had no take at this sweep and the last. Takes must be active. */
    void cancelUnusedRequests() {
      int unusedCount = Math.max(requests.size() - takes.size(), 0);
      int cancelledCount = Math.min(unusedCount, unusedCountAtSweep);
      unusedCountAtSweep = unusedCount - cancelledCount;
      cancelRequests(cancelledCount);
    }

    private void cancelRequests(int count) {
      for (int index = 0; index < count; index++) {
        Objects.requireNonNull(requests.removeLast().cancellable).cancel();
      }
    }

    /** One request for a notice that a value is ready. */
    private final class NoticeRequest implements ResultHandler {
      /** A later take may be waiting on a channel that was created after this one ended. */
      private final long lastTakeNumber = takeCount;

      @Nullable Cancellable cancellable;

      @Override
      public void handleResult(Result result) {
        if (RemoteChannel.isClosedResult(result)) {
          executor.execute(() -> endTakes(new TakeOutcome.Drained()));
          return;
        }
        synchronized (ParkedClauses.this) {
          requests.remove(this);
          // Otherwise the channel was deleted, the taker expired, or the request could not park.
          wasEmpty = result instanceof Result.Notified notified && !notified.hasMoreValues();
          if (noticeCount++ > 0) {
            return;
          }
        }
        executor.execute(ChannelClauses.this::serveNotices);
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        // After a session has expired, the takes wait on the next one.
        boolean isFinal = failure.kind() != RequestFailure.Kind.OUTCOME_UNKNOWN;
        executor.execute(() -> endTakes(isFinal ? new TakeOutcome.Failed(failure) : null));
      }

      private void endTakes(@Nullable TakeOutcome ending) {
        List<TakeClause> earlierTakes;
        synchronized (ParkedClauses.this) {
          if (!requests.contains(this)) {
            return;
          }
          removeLeadingInactiveTakes();
          earlierTakes = takes.stream().takeWhile(take -> take.number <= lastTakeNumber).toList();
        }
        if (ending != null) {
          // A call that waits for another shard must not delay the others.
          earlierTakes.stream()
              .filter(take -> !take.handler.getGate().isPolling())
              .forEach(take -> take.end(ending));
          earlierTakes.forEach(take -> take.end(ending));
        }
        synchronized (ParkedClauses.this) {
          requests.remove(this);
          awaitNotices();
        }
      }
    }

    private void serveNotices() {
      for (int count = finishNotices(0); count > 0; count = finishNotices(count)) {
        int unusedCount = count - serveTakes(count);
        if (unusedCount > 0) {
          synchronized (ParkedClauses.this) {
            // The announced value is still there, so the next call must poll.
            wasEmpty = false;
          }
          core.submit(
              new Operation.ReduceNotices(channel, unusedCount),
              null,
              ClientCore.NO_TIMEOUT,
              ResultHandler.onCompletion(() -> {}));
        }
      }
    }

    /** Returns the count of notices that are left after {@code servedCount}. */
    private int finishNotices(int servedCount) {
      synchronized (ParkedClauses.this) {
        noticeCount -= servedCount;
        awaitNotices();
        return noticeCount;
      }
    }

    /** Lets the oldest takes poll, and returns how many of at most {@code pollCount} did. */
    private int serveTakes(int pollCount) {
      int answeredCount = 0;
      while (answeredCount < pollCount) {
        List<TakeClause> batch = selectTakes(pollCount - answeredCount);
        if (batch.isEmpty()) {
          break;
        }
        try {
          PollGate gate = batch.get(0).handler.getGate();
          if (!gate.awaitPollEnd(ShardProbes.ACTIVITY_CHECK_INTERVAL_NANOS)) {
            // Another take may be able to use the notice by now.
            continue;
          }
          int count = TakeClause.resumeAll(batch);
          answeredCount += count;
          if (count < batch.size() && batch.stream().anyMatch(take -> take.handler.isActive())) {
            break;
          }
        } finally {
          synchronized (ParkedClauses.this) {
            batch.forEach(take -> pollingCallIds.remove(take.handler.getCallId()));
          }
        }
      }
      return answeredCount;
    }

    /** A call with a poll or an offer under way is chosen last: it may win or stall there. */
    private List<TakeClause> selectTakes(int maxCount) {
      synchronized (ParkedClauses.this) {
        removeLeadingInactiveTakes();
        List<TakeClause> batch = new ArrayList<>();
        for (var iterator = takes.iterator(); iterator.hasNext() && batch.size() < maxCount; ) {
          TakeClause take = iterator.next();
          if (take.handler.isActive()
              && !take.handler.getGate().isPolling()
              && pollingCallIds.add(take.handler.getCallId())) {
            batch.add(take);
          }
        }
        return batch.isEmpty() && !takes.isEmpty() ? List.of(takes.element()) : batch;
      }
    }
  }
}
