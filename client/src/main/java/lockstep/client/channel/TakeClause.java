package lockstep.client.channel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lockstep.client.runtime.UncaughtErrors;
import org.jspecify.annotations.Nullable;

/**
 * A take in an {@code alts!}. It registers no demand, which could consume a value after another
 * clause has won. It polls while holding the lock of the {@code alts!}, so no other clause can win
 * during the round trip; between polls it waits for a notice that takes nothing.
 */
final class TakeClause {
  /** Longest time for which other clauses, and the threads that complete them, are held up. */
  private static final long MAX_LOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this time a clause ignores its peek, and polls. */
  private static final long MAX_PEEK_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The order in which core.async itself locks two handlers. */
  private static final Comparator<TakeClause> LOCK_ORDER =
      Comparator.comparingLong(clause -> clause.handler.getCallId());

  private final RemoteChannel<?> channel;
  final PortHandler handler;

  /** The clause won with {@code outcome}. */
  private record Selection(TakeOutcome outcome, PortCallback callback) {}

  TakeClause(RemoteChannel<?> channel, PortHandler handler) {
    this.channel = channel;
    this.handler = handler;
  }

  ChannelPort.@Nullable Completed start() {
    Channels channels = channel.channels;
    if (!handler.isActive()
        || (!handler.isOrderSignificant()
            && channels.parkedClauses.addTakeIfEmpty(channel.getName(), this))) {
      return null;
    }
    boolean skipsPoll =
        channels.probes.isUnresponsive(channel.getName())
            || ClauseLookahead.wasEmpty(channel, handler.getCallId(), MAX_PEEK_WAIT_NANOS);
    List<Attempt> attempts = skipsPoll ? List.of() : pollLocked(List.of(this));
    Selection selection = attempts.isEmpty() ? null : attempts.get(0).awaitSelection();
    if (selection == null) {
      if (handler.isActive()) {
        channels.parkedClauses.addTake(channel.getName(), this);
      }
      return null;
    }
    return new ChannelPort.Completed(ChannelPort.acceptValue(channel, selection.outcome()));
  }

  /**
   * Polls for the parked {@code clauses} in one round trip, and completes those that win. Returns
   * the number of polls that the shard is known to have answered.
   */
  static int resumeAll(List<TakeClause> clauses) {
    int answeredCount = 0;
    for (Attempt attempt : pollLocked(clauses)) {
      Selection selection = attempt.awaitSelection();
      if (selection != null) {
        attempt.clause.finish(selection);
      }
      TakeOutcome outcome = attempt.future.getNow(null);
      answeredCount += outcome == null || outcome instanceof TakeOutcome.Failed ? 0 : 1;
    }
    return answeredCount;
  }

  /** Ends a parked clause with an outcome that has no value. */
  void end(TakeOutcome outcome) {
    PortCallback callback = ShardProbes.commitIfActive(handler);
    if (callback != null) {
      finish(new Selection(outcome, callback));
    }
  }

  private void finish(Selection selection) {
    try {
      PortCallback.deliver(
          selection.callback(), () -> ChannelPort.acceptValue(channel, selection.outcome()));
    } catch (Throwable e) {
      // The other clauses of the same round trip have won too.
      UncaughtErrors.reportError(e);
    }
  }

  /** Polls for each active clause, in order. {@code clauses} belong to different calls. */
  private static List<Attempt> pollLocked(List<TakeClause> clauses) {
    List<TakeClause> sorted = new ArrayList<>(clauses);
    sorted.sort(LOCK_ORDER);
    sorted.forEach(clause -> clause.handler.getLock().lock());
    try {
      List<Attempt> attempts = new ArrayList<>(clauses.size());
      for (TakeClause clause : clauses) {
        if (clause.handler.isActive()) {
          attempts.add(new Attempt(clause));
        }
      }
      long deadlineNanos = System.nanoTime() + MAX_LOCKED_NANOS;
      attempts.forEach(attempt -> attempt.awaitLocked(deadlineNanos));
      return attempts;
    } finally {
      sorted.forEach(clause -> clause.handler.getLock().unlock());
    }
  }

  private static boolean isReady(TakeOutcome outcome) {
    return outcome instanceof TakeOutcome.Taken
        || outcome instanceof TakeOutcome.Drained
        || (outcome instanceof TakeOutcome.Failed failed && failed.isOverLimit());
  }

  /** One poll for a clause. */
  private static final class Attempt {
    final TakeClause clause;
    final CompletableFuture<TakeOutcome> future;
    private @Nullable Selection selection;
    private boolean isLate;

    Attempt(TakeClause clause) {
      this.clause = clause;
      future = clause.channel.startPoll(ShardProbes.TIMEOUT_NANOS, clause.handler::isActive);
    }

    void awaitLocked(long deadlineNanos) {
      TakeOutcome outcome = ShardProbes.await(future, deadlineNanos - System.nanoTime());
      isLate = outcome == null;
      if (outcome != null && isReady(outcome)) {
        selection = new Selection(outcome, clause.handler.commit());
      }
    }

    /** If the answer is late, another clause can win. The value then returns to the channel. */
    @Nullable Selection awaitSelection() {
      if (!isLate) {
        return selection;
      }
      TakeOutcome outcome = ShardProbes.awaitWhileActive(future, clause.handler);
      if (outcome != null && isReady(outcome)) {
        PortCallback callback = ShardProbes.commitIfActive(clause.handler);
        if (callback != null) {
          return new Selection(outcome, callback);
        }
      }
      var unused = future.thenAccept(this::discard);
      return null;
    }

    private void discard(TakeOutcome outcome) {
      RemoteChannel<?> channel = clause.channel;
      channel.giveBack(outcome);
      if (outcome instanceof TakeOutcome.Failed) {
        channel.channels.probes.markUnresponsive(channel.getName());
      }
    }
  }
}
