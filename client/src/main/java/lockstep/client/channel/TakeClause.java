package lockstep.client.channel;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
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
    boolean skipsPoll =
        channels.probes.isUnresponsive(channel.getName())
            || !handler.isActive()
            || ClauseLookahead.wasEmpty(channel, handler.getCallId(), MAX_PEEK_WAIT_NANOS);
    Selection selection = skipsPoll ? null : poll();
    if (selection == null) {
      if (handler.isActive()) {
        channels.parkedClauses.addTake(channel.getName(), this);
      }
      return null;
    }
    return new ChannelPort.Completed(ChannelPort.acceptValue(channel, selection.outcome()));
  }

  /** Polls for a parked clause. Returns whether the clause has ended, by winning or losing. */
  boolean resume() {
    Selection selection = poll();
    if (selection != null) {
      finish(selection);
    }
    return !handler.isActive();
  }

  /** Ends a parked clause with an outcome that has no value. */
  void end(TakeOutcome outcome) {
    PortCallback callback = ShardProbes.commitIfActive(handler);
    if (callback != null) {
      finish(new Selection(outcome, callback));
    }
  }

  private void finish(Selection selection) {
    PortCallback.deliver(
        selection.callback(), () -> ChannelPort.acceptValue(channel, selection.outcome()));
  }

  private @Nullable Selection poll() {
    CompletableFuture<TakeOutcome> future;
    Lock lock = handler.getLock();
    lock.lock();
    try {
      if (!handler.isActive()) {
        return null;
      }
      future = channel.startPoll(ShardProbes.TIMEOUT_NANOS, handler::isActive);
      TakeOutcome outcome = ShardProbes.await(future, MAX_LOCKED_NANOS);
      if (outcome != null) {
        return isReady(outcome) ? new Selection(outcome, handler.commit()) : null;
      }
    } finally {
      lock.unlock();
    }
    return finishSlowPoll(future);
  }

  /** Another clause can win now. The value then returns to its position in the channel. */
  private @Nullable Selection finishSlowPoll(CompletableFuture<TakeOutcome> future) {
    TakeOutcome outcome = ShardProbes.awaitWhileActive(future, handler);
    if (outcome != null && isReady(outcome)) {
      PortCallback callback = ShardProbes.commitIfActive(handler);
      if (callback != null) {
        return new Selection(outcome, callback);
      }
    }
    var unused = future.thenAccept(this::discard);
    return null;
  }

  private void discard(TakeOutcome outcome) {
    channel.giveBack(outcome);
    if (outcome instanceof TakeOutcome.Failed) {
      channel.channels.probes.markUnresponsive(channel.getName());
    }
  }

  private static boolean isReady(TakeOutcome outcome) {
    return outcome instanceof TakeOutcome.Taken
        || outcome instanceof TakeOutcome.Drained
        || (outcome instanceof TakeOutcome.Failed failed && failed.isOverLimit());
  }
}
