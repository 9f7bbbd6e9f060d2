package lockstep.client.channel;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import lockstep.client.core.Cancellable;
import lockstep.client.core.ClientCore;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.Reservation;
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
  private static final long MAX_SWEEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(160);

  private final ClientCore core;
  private final Executor executor;

  /** Modified under this object's monitor, like everything below. */
  private final Map<ObjectName, ChannelClauses> clausesByChannel = new ConcurrentHashMap<>();

  private long sweepDelayNanos;
  private boolean isSweepScheduled;

  ParkedClauses(ClientRuntime runtime) {
    this.core = runtime.getCore();
    this.executor = runtime.getPortExecutor();
  }

  synchronized void addTake(ObjectName channel, TakeClause clause) {
    ChannelClauses clauses = getClauses(channel);
    clauses.takes.add(clause);
    clauses.awaitValue();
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

  private synchronized void sweep() {
    isSweepScheduled = false;
    for (ChannelClauses clauses : clausesByChannel.values()) {
      clauses.takes.removeIf(take -> !take.handler.isActive());
      clauses.removeInactive();
    }
    sweepDelayNanos = Math.min(2 * sweepDelayNanos, MAX_SWEEP_DELAY_NANOS);
    if (!clausesByChannel.isEmpty()) {
      scheduleSweep();
    }
  }

  /** One request for a notice that a value is ready. */
  private static final class Notice {
    @Nullable Cancellable request;
  }

  private final class ChannelClauses {
    final ObjectName channel;
    final ArrayDeque<TakeClause> takes = new ArrayDeque<>();
    final Map<PutClause, Cancellable> puts = new LinkedHashMap<>();

    /** Present from asking for a notice until the takes have been served. */
    @Nullable Notice notice;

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
      if (takes.isEmpty() && notice != null) {
        Objects.requireNonNull(notice.request).cancel();
        notice = null;
      }
      for (var iterator = puts.entrySet().iterator(); iterator.hasNext(); ) {
        Map.Entry<PutClause, Cancellable> put = iterator.next();
        if (!put.getKey().handler.isActive()) {
          put.getValue().cancel();
          core.getBudget().puts.addUsage(-put.getKey().getEncodedBytes());
          iterator.remove();
        }
      }
      if (takes.isEmpty() && puts.isEmpty()) {
        clausesByChannel.remove(channel, this);
      }
    }

    void reserve(PutClause clause) {
      CompletableFuture<ReserveOutcome> outcome = new CompletableFuture<>();
      Reservation.Handler handler = ReserveOutcome.createHandler(outcome::complete);
      core.getBudget().puts.addUsage(clause.getEncodedBytes());
      puts.put(clause, core.reserve(channel, true, ClientCore.NO_TIMEOUT, handler));
      var unused = outcome.thenAcceptAsync(reserved -> resumePut(clause, reserved), executor);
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

    void awaitValue() {
      if (notice != null || takes.isEmpty()) {
        return;
      }
      Notice requested = new Notice();
      notice = requested;
      requested.request =
          core.submit(
              new Operation.AwaitValue(channel),
              null,
              ClientCore.NO_TIMEOUT,
              new ResultHandler() {
                @Override
                public void handleResult(Result result) {
                  TakeOutcome ending =
                      RemoteChannel.isClosedResult(result) ? new TakeOutcome.Drained() : null;
                  executor.execute(() -> serveTakes(requested, ending));
                }

                @Override
                public void handleFailure(RequestFailure failure) {
                  // After a session has expired, the takes wait on the next one.
                  boolean isFinal = failure.kind() != RequestFailure.Kind.OUTCOME_UNKNOWN;
                  TakeOutcome ending = isFinal ? new TakeOutcome.Failed(failure) : null;
                  executor.execute(() -> serveTakes(requested, ending));
                }
              });
    }

    /** Lets the oldest takes poll until one finds nothing, or ends them with {@code ending}. */
    private void serveTakes(Notice received, @Nullable TakeOutcome ending) {
      TakeClause take;
      while ((take = findOldestTake(received)) != null) {
        if (ending != null) {
          take.end(ending);
        } else if (!take.resume()) {
          break;
        }
      }
      synchronized (ParkedClauses.this) {
        if (received.equals(notice)) {
          notice = null;
          awaitValue();
        }
      }
    }

    private @Nullable TakeClause findOldestTake(Notice received) {
      synchronized (ParkedClauses.this) {
        removeLeadingInactiveTakes();
        return received.equals(notice) ? takes.peek() : null;
      }
    }
  }
}
