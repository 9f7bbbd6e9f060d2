package lockstep.client.channel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import lockstep.client.runtime.UncaughtErrors;
import org.jspecify.annotations.Nullable;

/**
 * A take in an {@code alts!}. It registers no demand, which could consume a value after another
 * clause has won. It polls while holding the lock of the {@code alts!}, so no other clause can win
 * during the round trip; between polls it waits for a notice that takes nothing.
 */
final class TakeClause {
  /** After this time a clause ignores its peek, and polls. */
  private static final long MAX_PEEK_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The order in which core.async itself locks two handlers. */
  private static final Comparator<TakeClause> LOCK_ORDER =
      Comparator.comparingLong(clause -> clause.handler.getCallId());

  private final RemoteChannel<?> channel;
  final PortHandler handler;

  /** The position among the parked takes of its channel. 0 until {@link ParkedClauses} sets it. */
  volatile long number;

  /** The clause won with what {@code result} returns or throws. */
  private record Selection(Supplier<@Nullable Object> result, PortCallback callback) {}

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
    Selection selection = attempts.isEmpty() ? null : attempts.get(0).selection;
    if (selection == null) {
      if (handler.isActive()) {
        handler.runWhenWaiting(() -> channels.parkedClauses.addTake(channel.getName(), this));
      }
      return null;
    }
    return new ChannelPort.Completed(selection.result().get());
  }

  /**
   * Polls for the parked {@code clauses} in one round trip, and completes those that win. Returns
   * the number of polls that the shard is known to have answered.
   */
  static int resumeAll(List<TakeClause> clauses) {
    int answeredCount = 0;
    for (Attempt attempt : pollLocked(clauses)) {
      Selection selection = attempt.selection;
      if (selection != null) {
        attempt.clause.finish(selection);
      }
      answeredCount += attempt.wasAnswered() ? 1 : 0;
    }
    return answeredCount;
  }

  /** Ends a parked clause with an outcome that has no value. */
  void end(TakeOutcome outcome) {
    PortCallback callback = ShardProbes.commitIfActive(handler);
    if (callback != null) {
      finish(new Selection(() -> ChannelPort.acceptValue(channel, outcome), callback));
    }
  }

  /** Commits the active clause under its lock. Returns null if the value cannot be decoded. */
  private @Nullable Selection selectValue(TakeOutcome.Taken taken) {
    Delivery<?> delivery = ChannelPort.decodeOrSkip(channel, taken);
    return delivery == null ? null : new Selection(() -> delivery, handler.commit());
  }

  private void finish(Selection selection) {
    try {
      PortCallback.deliver(selection.callback(), selection.result());
    } catch (Throwable e) {
      // The other clauses of the same round trip have won too.
      UncaughtErrors.reportError(e);
    }
  }

  /** Polls for each active clause, in order. {@code clauses} belong to different calls. */
  private static List<Attempt> pollLocked(List<TakeClause> clauses) {
    List<TakeClause> sorted = new ArrayList<>(clauses);
    sorted.sort(LOCK_ORDER);
    for (TakeClause clause : sorted) {
      clause.handler.getGate().startPoll();
      clause.handler.getLock().lock();
    }
    try {
      List<Attempt> attempts = new ArrayList<>(clauses.size());
      for (TakeClause clause : clauses) {
        if (clause.handler.isActive()) {
          attempts.add(new Attempt(clause));
        }
      }
      attempts.forEach(Attempt::awaitLocked);
      return attempts;
    } finally {
      List<Runnable> restarts = new ArrayList<>(0);
      for (TakeClause clause : sorted) {
        clause.handler.getLock().unlock();
        restarts.addAll(clause.handler.getGate().finishPoll());
      }
      restarts.forEach(Runnable::run);
    }
  }

  /** One poll for a clause. */
  private static final class Attempt {
    final TakeClause clause;
    private CompletableFuture<TakeOutcome> future;
    @Nullable Selection selection;

    Attempt(TakeClause clause) {
      this.clause = clause;
      future = clause.channel.startPoll();
    }

    void awaitLocked() {
      while (!awaitPoll() && !clause.handler.getGate().hasSuspendedClause()) {
        future = clause.channel.startPoll();
      }
    }

    /** Returns false if the poll got a value that cannot be decoded. */
    private boolean awaitPoll() {
      TakeOutcome outcome = future.join();
      if (outcome instanceof TakeOutcome.Taken taken) {
        selection = clause.selectValue(taken);
        return selection != null;
      } else if (!(outcome instanceof TakeOutcome.Empty)) {
        selection =
            new Selection(
                () -> ChannelPort.acceptValue(clause.channel, outcome), clause.handler.commit());
      }
      return true;
    }

    boolean wasAnswered() {
      return !(future.join() instanceof TakeOutcome.Failed);
    }
  }
}
