package lockstep.client.consumer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import lockstep.client.channel.queue.ChannelQueue;
import lockstep.client.runtime.OperationOwner;
import org.jspecify.annotations.Nullable;

/**
 * One call of a consumer's handler, until its result is complete. The work that the handler starts
 * inherits it, so that a {@link RunningConsumer#close} there does not wait long for its own
 * handler.
 */
public final class HandlerRun extends OperationOwner {
  /** An operation that takes this long, or half of the handler's timeout, waits for something. */
  private static final long MIN_WAIT_NANOS = ChannelQueue.PARKED_PUT_DELAY_NANOS;

  private static final int MAX_TRACKED_OPERATIONS = 16;

  private record TrackedOperation(BooleanSupplier hasEnded, long startNanos) {}

  enum Phase {
    RUNNING,
    AWAITING_RESULT,
    ENDED
  }

  final DeliveryProcessor<?> processor;
  volatile Phase phase = Phase.RUNNING;

  private final long minWaitNanos;

  /** The oldest unfinished operations, or null without a timeout. Guarded by this monitor. */
  private final @Nullable List<TrackedOperation> operations;

  HandlerRun(DeliveryProcessor<?> processor, @Nullable Duration timeout) {
    this.processor = processor;
    minWaitNanos = timeout == null ? 0 : Math.min(MIN_WAIT_NANOS, timeout.toNanos() / 2);
    operations = timeout == null ? null : new ArrayList<>();
  }

  /** Returns the run that the calling thread executes or was started by, or null. */
  public static @Nullable HandlerRun findCurrent() {
    return (HandlerRun) findCurrentOwner();
  }

  @Override
  protected void addOperation(BooleanSupplier hasEnded) {
    if (operations != null) {
      synchronized (this) {
        operations.removeIf(operation -> operation.hasEnded().getAsBoolean());
        if (operations.size() < MAX_TRACKED_OPERATIONS) {
          operations.add(new TrackedOperation(hasEnded, System.nanoTime()));
        }
      }
    }
  }

  /** Returns whether a read or a write of this run waits for room, for a shard or for capacity. */
  synchronized boolean isWaitingForCluster() {
    long nowNanos = System.nanoTime();
    return operations != null
        && operations.stream()
            .anyMatch(
                operation ->
                    nowNanos - operation.startNanos() >= minWaitNanos
                        && !operation.hasEnded().getAsBoolean());
  }

  /** Records that the handler has returned, and only its result is pending. */
  public synchronized void markAwaitingResult() {
    phase = phase == Phase.RUNNING ? Phase.AWAITING_RESULT : phase;
  }

  /** Records that the handler has ended or timed out. */
  synchronized void markEnded() {
    phase = Phase.ENDED;
  }
}
