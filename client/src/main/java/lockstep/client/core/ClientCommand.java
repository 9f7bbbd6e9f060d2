package lockstep.client.core;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.protocol.ClientMessage;
import org.jspecify.annotations.Nullable;

/** A call to {@link ClientCore}, on its way from the calling thread to the event loop. */
abstract class ClientCommand {
  /** The neighbour in the {@link CommandQueue}. */
  @Nullable ClientCommand next;

  /** What this command uses of the {@link ClientMemoryBudget} until it completes. */
  int reservedBytes;

  /** Whether that is part of the share of puts, and not of requests. */
  boolean usesPutShare;

  final long timeoutNanos;

  /** The thread that submitted the command, or 0 for a request of the client's own. */
  long threadId;

  /** In the time of {@link ClientScheduler}; set when the command reaches the loop. */
  long deadline = ClientScheduler.NEVER;

  /** When the command reached the loop, while it is counted there as a request in flight. */
  long startTime = ClientScheduler.NEVER;

  ClientCommand(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /** Runs on the loop, once the shard count is known. */
  abstract void start(Router router);

  /** Returns whether this is a read or a call, whose result usually takes one round trip. */
  boolean expectsPromptResult() {
    return false;
  }

  /** Tells the handler that the command ended without a result. */
  abstract void fail(RequestFailure failure);

  /** Returns a task that runs {@code action}, unless the command has timed out before then. */
  final Runnable createResumption(
      ClientSession session, ClientScheduler scheduler, Runnable action) {
    if (deadline == ClientScheduler.NEVER) {
      return action;
    }
    AtomicBoolean isWaiting = new AtomicBoolean(true);
    scheduler.loop.schedule(
        Math.max(deadline - scheduler.getTime(), 0),
        () -> {
          if (isWaiting.getAndSet(false)) {
            fail(RequestFailure.createUnavailable(session.describeTimeout(this)));
          }
        });
    return () -> {
      if (isWaiting.getAndSet(false)) {
        action.run();
      }
    };
  }

  /** Returns the time left at {@code now}, for {@link ClientMessage.Timed#remainingMillis}. */
  final long computeRemainingMillis(long now) {
    return deadline == ClientScheduler.NEVER
        ? ClientMessage.Timed.NO_DEADLINE
        : Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadline - now)) + 1;
  }

  /** Returns {@code now} for {@link ClientMessage.Timed#sentMillis}, or 0 without a deadline. */
  final long computeSentMillis(long now) {
    return deadline == ClientScheduler.NEVER ? 0 : TimeUnit.NANOSECONDS.toMillis(now);
  }

  final String describeTimeout() {
    return "no result within " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms";
  }
}
