package lockstep.client.channel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import lockstep.client.core.Cancellable;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.protocol.Operation;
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

  /** The value of a poll that had timed out. It is removed under the lock of the call. */
  private final AtomicReference<@Nullable LateValue> lateValue = new AtomicReference<>();

  private record LateValue(TakeOutcome.Taken taken, Runnable onSettled) {}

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
    clauses.forEach(TakeClause::selectLateValue);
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
    selectLateValue();
    PortCallback callback = ShardProbes.commitIfActive(handler);
    if (callback != null) {
      finish(new Selection(() -> ChannelPort.acceptValue(channel, outcome), callback));
    }
  }

  private Cancellable startPoll(CompletableFuture<TakeOutcome> outcome) {
    return channel.startPoll(
        ShardProbes.TIMEOUT_NANOS,
        TakeOutcome.createHandler(outcome::complete, this::tryKeepLateValue));
  }

  /** A clause that still waits keeps the value, which could otherwise return behind later ones. */
  private boolean tryKeepLateValue(TakeOutcome.Taken taken, Runnable onSettled) {
    if (number == 0
        || !handler.isActive()
        || !lateValue.compareAndSet(null, new LateValue(taken, onSettled))) {
      return false;
    }
    channel.channels.runtime.getPortExecutor().execute(this::selectLateValue);
    return true;
  }

  private void selectLateValue() {
    if (lateValue.get() == null) {
      return;
    }
    Selection selection = null;
    handler.getLock().lock();
    LateValue late = lateValue.getAndSet(null);
    try {
      TakeOutcome.Taken taken = late == null ? null : late.taken();
      if (taken != null && handler.isActive() && !taken.epoch().hasEnded()) {
        selection = selectValue(taken);
      } else if (taken != null) {
        channel.submitUnanswered(
            new Operation.Nack(taken.delivered().id(), /* isFailure= */ false));
      }
    } finally {
      if (late != null) {
        late.onSettled().run();
      }
      handler.getLock().unlock();
    }
    if (selection != null) {
      finish(selection);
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
      attempts.forEach(attempt -> attempt.awaitLocked(attempts));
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

  private static boolean isReadyWithoutValue(TakeOutcome outcome) {
    return outcome instanceof TakeOutcome.Drained
        || (outcome instanceof TakeOutcome.Failed failed && failed.isOverLimit());
  }

  /** One poll for a clause. */
  private static final class Attempt {
    final TakeClause clause;
    private CompletableFuture<TakeOutcome> future = new CompletableFuture<>();
    private Cancellable poll;
    @Nullable Selection selection;
    private boolean isCancelled;

    Attempt(TakeClause clause) {
      this.clause = clause;
      poll = clause.startPoll(future);
    }

    /** A poll that is still unsent has taken nothing, so it need not hold up a ready clause. */
    void cancelIfOtherClauseIsReady() {
      if (!isCancelled && clause.handler.getGate().hasSuspendedClause()) {
        isCancelled = true;
        poll.cancel();
      }
    }

    void awaitLocked(List<Attempt> batch) {
      while (!awaitPoll(batch) && !clause.handler.getGate().hasSuspendedClause()) {
        future = new CompletableFuture<>();
        poll = clause.startPoll(future);
      }
    }

    /** Returns false if the poll got a value that cannot be decoded. */
    private boolean awaitPoll(List<Attempt> batch) {
      TakeOutcome outcome;
      while ((outcome = ShardProbes.await(future, ShardProbes.ACTIVITY_CHECK_INTERVAL_NANOS))
          == null) {
        batch.forEach(Attempt::cancelIfOtherClauseIsReady);
      }
      if (outcome instanceof TakeOutcome.Taken taken) {
        selection = clause.selectValue(taken);
        return selection != null;
      } else if (isReadyWithoutValue(outcome)) {
        selection =
            new Selection(
                () -> ChannelPort.acceptValue(clause.channel, future.join()),
                clause.handler.commit());
      } else if (outcome instanceof TakeOutcome.Failed) {
        clause.channel.channels.probes.markUnresponsive(clause.channel.getName());
      }
      return true;
    }

    boolean wasAnswered() {
      return !isCancelled && !(future.join() instanceof TakeOutcome.Failed);
    }
  }
}
