package lockstep.client.channel;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.client.core.RequestFailure;
import lockstep.client.runtime.ClientRuntime;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * A put in an {@code alts!}. It reserves room, then commits the clause, and only then sends the
 * value, so a clause that loses puts nothing. On an unbuffered channel it makes a {@link
 * ClauseOffer} instead.
 */
final class PutClause {
  private final Channels channels;
  private final RemoteChannel<?> channel;

  private final ChannelWriter.ReservedPut reservedPut;
  final PortHandler handler;
  private int offerCount;

  /** The clause has won, and its put ends with {@code result}. */
  private record Selection(CompletableFuture<Supplier<Boolean>> result, PortCallback callback) {}

  PutClause(RemoteChannel<?> channel, Object value, PortHandler handler) {
    this.channels = channel.channels;
    this.channel = channel;
    this.reservedPut = channel.writer.prepareReservedPut(value);
    this.handler = handler;
  }

  int getEncodedBytes() {
    return reservedPut.encodedValue() == null ? 0 : reservedPut.encodedValue().length;
  }

  ChannelPort.@Nullable Completed start() {
    ObjectName name = channel.getName();
    if (handler.isActive() && !channels.probes.isUnresponsive(name)) {
      channels.parkedClauses.removeInactive(name);
      CompletableFuture<ReserveOutcome> future =
          channel.writer.startReserving(ShardProbes.TIMEOUT_NANOS);
      ReserveOutcome outcome = ShardProbes.awaitWhileActive(future, handler);
      if (outcome instanceof ReserveOutcome.Granted || outcome instanceof ReserveOutcome.Closed) {
        Selection selection = trySelect(outcome, /* isParked= */ false);
        if (selection != null) {
          return completeNow(selection);
        }
      } else {
        var unused = future.thenAccept(this::discard);
      }
    }
    if (handler.isActive()) {
      handler.runWhenWaiting(() -> channels.parkedClauses.addPut(name, this));
    }
    return null;
  }

  private ChannelPort.@Nullable Completed completeNow(Selection selection) {
    Supplier<Boolean> isAccepted = ShardProbes.await(selection.result(), ShardProbes.TIMEOUT_NANOS);
    if (isAccepted != null) {
      return new ChannelPort.Completed(isAccepted.get());
    }
    callBack(selection.result(), selection.callback());
    return null;
  }

  /** Ends a parked clause with the outcome of its reservation. */
  void resume(ReserveOutcome outcome) {
    if (outcome instanceof ReserveOutcome.Failed failed
        && failed.failure().kind() == RequestFailure.Kind.UNAVAILABLE
        && !channels.isClosed()) {
      // The session has expired, so the clause waits on the next one.
      channels.parkedClauses.addPut(channel.getName(), this);
      return;
    }
    Selection selection = trySelect(outcome, /* isParked= */ true);
    if (selection != null) {
      callBack(selection.result(), selection.callback());
    } else if (handler.isActive()) {
      channels.parkedClauses.addPut(channel.getName(), this);
    }
  }

  private @Nullable Selection trySelect(ReserveOutcome outcome, boolean isParked) {
    if (outcome instanceof ReserveOutcome.Granted granted
        && granted.reservation().isUnbuffered()
        && reservedPut.encodedValue() != null) {
      ClauseOffer offer =
          new ClauseOffer(
              channel,
              handler,
              granted.reservation(),
              reservedPut.encodedValue(),
              offerCount++,
              isParked);
      PortCallback offerCallback = offer.offerValue();
      return offerCallback == null ? null : new Selection(offer.outcome, offerCallback);
    }
    PortCallback callback = ShardProbes.commitIfActive(handler);
    if (callback == null && outcome instanceof ReserveOutcome.Granted granted) {
      granted.reservation().cancel();
    }
    return callback == null ? null : new Selection(send(outcome), callback);
  }

  private void discard(ReserveOutcome outcome) {
    if (outcome instanceof ReserveOutcome.Granted granted) {
      granted.reservation().cancel();
    } else if (outcome instanceof ReserveOutcome.Failed) {
      channels.probes.markUnresponsive(channel.getName());
    }
  }

  private CompletableFuture<Supplier<Boolean>> send(ReserveOutcome outcome) {
    return startPut(
        listener -> {
          if (outcome instanceof ReserveOutcome.Granted granted) {
            reservedPut.action().accept(granted.reservation(), listener);
          } else if (outcome instanceof ReserveOutcome.Failed failed) {
            throw ClientRuntime.createException(failed.failure(), channel.writer.describePut());
          } else {
            listener.handleOutcome(() -> false);
          }
        });
  }

  /** Returns the outcome that {@code put} reports or throws. */
  private static CompletableFuture<Supplier<Boolean>> startPut(
      Consumer<ChannelWriter.PutListener> put) {
    CompletableFuture<Supplier<Boolean>> result = new CompletableFuture<>();
    try {
      put.accept(result::complete);
    } catch (RuntimeException | Error e) {
      result.complete(
          () -> {
            throw e;
          });
    }
    return result;
  }

  private void callBack(CompletableFuture<Supplier<Boolean>> result, PortCallback callback) {
    var unused =
        result.thenAcceptAsync(
            outcome -> PortCallback.deliver(callback, outcome), channels.runtime.getPortExecutor());
  }
}
