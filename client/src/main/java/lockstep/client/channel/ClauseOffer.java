package lockstep.client.channel;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lockstep.client.core.PutReservation;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * One try of a put in an {@code alts!} on an unbuffered channel. Its taker may be an {@code alts!}
 * that can still lose, so it holds the lock of its call until the shard has answered, as a poll
 * does. It withdraws the value when another clause needs that lock.
 */
final class ClauseOffer implements ResultHandler {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long INITIAL_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final int MAX_BACKOFF_EXPONENT = 6;
  private static final long UNORDERED_START_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The result of the put, if the clause is committed. */
  final CompletableFuture<Supplier<Boolean>> outcome = new CompletableFuture<>();

  private final CompletableFuture<Boolean> isUntaken = new CompletableFuture<>();
  private final RemoteChannel<?> channel;
  private final PortHandler handler;
  private final PutReservation reservation;
  private final byte[] value;
  private final ResultHandler putHandler;

  /** False on the thread of the call, whose later clauses have not started. */
  private final boolean isParked;

  /**
   * How long another Lockstep clause of the call waits. It is random, because two calls that put to
   * each other need exactly one of them to withdraw.
   */
  private final long backoffNanos;

  ClauseOffer(
      RemoteChannel<?> channel,
      PortHandler handler,
      PutReservation reservation,
      byte[] value,
      int retryCount,
      boolean isParked) {
    this.isParked = isParked;
    this.channel = channel;
    this.handler = handler;
    this.reservation = reservation;
    this.value = value;
    putHandler = channel.writer.createHandler(outcome::complete);
    backoffNanos =
        ThreadLocalRandom.current()
            .nextLong(INITIAL_BACKOFF_NANOS << Math.min(retryCount, MAX_BACKOFF_EXPONENT));
  }

  /** Returns the callback of the committed clause, or null if nothing was put. */
  @Nullable PortCallback offerValue() {
    handler.getGate().startPoll();
    handler.getLock().lock();
    try {
      if (!handler.isActive()) {
        reservation.cancel();
        return null;
      }
      reservation.put(value, this);
      awaitAnswer();
      if (isUntaken.getNow(false)) {
        return null;
      }
      // Without an answer a taker may have the value, so no other clause may win.
      var unused =
          isUntaken.thenAccept(
              wasUntaken -> {
                if (wasUntaken) {
                  handleLateWithdrawal();
                }
              });
      return handler.commit();
    } finally {
      handler.getLock().unlock();
      handler.getGate().finishPoll().forEach(Runnable::run);
    }
  }

  private void handleLateWithdrawal() {
    if (handler.canRestartCall()) {
      outcome.complete(
          () -> {
            throw new UntakenOfferException();
          });
    } else {
      channel.writer.submitEncodedValue(value, outcome::complete);
    }
  }

  private void awaitAnswer() {
    LongSupplier clock = channel.channels.offerClock;
    long startNanos = clock.getAsLong();
    while (!isUntaken.isDone() && !mustWithdraw(clock.getAsLong() - startNanos)) {
      var unused = ShardProbes.await(isUntaken, CHECK_INTERVAL_NANOS);
    }
    if (!isUntaken.isDone()) {
      reservation.cancelPut();
    }
    long deadlineNanos = System.nanoTime() + ShardProbes.TIMEOUT_NANOS;
    while (!isUntaken.isDone() && deadlineNanos - System.nanoTime() > 0) {
      var unused = ShardProbes.await(isUntaken, deadlineNanos - System.nanoTime());
    }
  }

  private boolean mustWithdraw(long elapsedNanos) {
    boolean delaysUnorderedClauses = !isParked && !handler.isOrderSignificant();
    return elapsedNanos > ShardProbes.TIMEOUT_NANOS
        || (delaysUnorderedClauses && elapsedNanos > UNORDERED_START_TIMEOUT_NANOS)
        || handler.getGate().hasWaitingLocalClause()
        || (elapsedNanos > backoffNanos && handler.getGate().hasWaitingPoll());
  }

  @Override
  public void handleResult(Result result) {
    if (!(result instanceof Result.WouldBlock)) {
      putHandler.handleResult(result);
    }
    isUntaken.complete(result instanceof Result.WouldBlock);
  }

  @Override
  public void handleFailure(RequestFailure failure) {
    boolean isWithdrawn =
        failure.kind() == RequestFailure.Kind.UNAVAILABLE && !channel.channels.isClosed();
    if (!isWithdrawn) {
      putHandler.handleFailure(failure);
    }
    isUntaken.complete(isWithdrawn);
  }
}
