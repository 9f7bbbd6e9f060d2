package lockstep.client.core;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import lockstep.client.session.Cancellable;
import lockstep.client.session.ClientScheduler;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.FailureHandler;
import lockstep.client.session.RequestFailure;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * A clause of a {@link Selection} on a channel. It <i>probes</i>, which asks the shard whether it
 * is ready, and otherwise <i>parks</i> there. A shard that does not answer is never taken for an
 * empty or a full channel by a call with a default; that call fails.
 */
abstract class RemoteClause {
  private static final long REACHABILITY_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final CommandQueue commands;
  final Selection selection;
  final ObjectName channel;
  final long timeoutNanos;
  private final FailureHandler failureHandler;

  /** The unanswered request of the probe, which holds no value. Only the event loop uses it. */
  private @Nullable Cancellable probe;

  RemoteClause(
      CommandQueue commands,
      Selection selection,
      ObjectName channel,
      long timeoutNanos,
      FailureHandler failureHandler) {
    this.commands = commands;
    this.selection = selection;
    this.channel = channel;
    this.timeoutNanos = timeoutNanos;
    this.failureHandler = failureHandler;
  }

  /** Leads to {@link Selection#resume} or a win. Returns the request if it can be cancelled. */
  abstract @Nullable Cancellable startProbe(ShardSession session);

  abstract void startParking(ShardSession session);

  /** Implements {@link Selection.Clause#start}. */
  final boolean start() {
    if (!selection.addRemoteClause(this::park)) {
      return true;
    }
    runOnLoop(this::probeIfReachable);
    return false;
  }

  /** Waits on the shard until the clause is ready. Thread-safe. */
  final void park() {
    runOnLoop(shard -> startParking(shard.getSession()));
  }

  private void runOnLoop(Consumer<ShardClient> action) {
    commands.add(
        new RoutedCommand(ClientScheduler.NEVER) {
          @Override
          void start(Router router) {
            if (selection.isActive()) {
              action.accept(router.getShard(channel));
            }
          }

          @Override
          public void fail(RequestFailure failure) {
            failCall(failure);
          }
        });
  }

  private void probeIfReachable(ShardClient shard) {
    if (shouldSkipProbe(shard)) {
      handleProbeFailure(RequestFailure.createUnreachable(shard.index));
    } else {
      probe = startProbe(shard.getSession());
      scheduleReachabilityCheck(shard);
    }
  }

  private boolean shouldSkipProbe(ShardClient shard) {
    return !shard.getSession().requests.isAttached()
        && (selection.mode == Selection.Mode.UNORDERED || shard.isKnownUnreachable());
  }

  private void scheduleReachabilityCheck(ShardClient shard) {
    if (probe != null) {
      commands.scheduler.loop.schedule(REACHABILITY_CHECK_NANOS, () -> checkReachability(shard));
    }
  }

  private void checkReachability(ShardClient shard) {
    Cancellable request = probe;
    if (request != null && shouldSkipProbe(shard)) {
      probe = null;
      request.cancel();
      handleProbeFailure(RequestFailure.createUnreachable(shard.index));
    }
    scheduleReachabilityCheck(shard);
  }

  /** Returns false if the request of {@link #startProbe}, which has ended, had been given up. */
  final boolean tryFinishProbe() {
    boolean wasAwaited = probe != null;
    probe = null;
    return wasAwaited;
  }

  final void handleProbeFailure(RequestFailure failure) {
    if (selection.mode != Selection.Mode.DEFAULT && isTransient(failure)) {
      selection.resume();
    } else {
      failCall(failure);
    }
  }

  /** Returns whether a request had no effect, and may succeed once its shard answers. */
  static boolean isTransient(RequestFailure failure) {
    return (failure.kind() == RequestFailure.Kind.UNAVAILABLE
            || failure.kind() == RequestFailure.Kind.SHARD_UNREACHABLE)
        && !failure.equals(RequestFailure.CLIENT_CLOSED);
  }

  final void failCall(RequestFailure failure) {
    selection.select(() -> failureHandler.handleFailure(failure));
  }
}
