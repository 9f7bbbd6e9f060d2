package lockstep.client.consumer;

import java.util.concurrent.TimeUnit;
import lockstep.client.core.ClientCore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a full or unavailable dead-letter target from using up a consumer's concurrency. Once a
 * move has stalled, and until one succeeds, one move at a time is tried in the background.
 * Thread-safe.
 */
final class DeadLetterGate {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClientCore core;

  // Guarded by this object's monitor.
  private int pendingCount;
  private boolean isBlocked;

  /** A move of one value to the dead-letter target. */
  final class Move {
    /**
     * Whether the target was blocked at the start, so that the move must not keep a handler's slot.
     */
    final boolean isProbe = isBlocked;

    private boolean isFinished;

    void finish(boolean hasSucceeded) {
      synchronized (DeadLetterGate.this) {
        isFinished = true;
        pendingCount--;
        isBlocked &= !hasSucceeded;
      }
    }
  }

  DeadLetterGate(ClientCore core) {
    this.core = core;
  }

  /**
   * Starts a move, or returns null if the value has to wait in its own channel.
   *
   * @param onStalled runs on the event loop if the move takes longer than a second
   */
  synchronized @Nullable Move startMove(Runnable onStalled) {
    if (isBlocked && pendingCount > 0) {
      return null;
    }
    pendingCount++;
    Move move = new Move();
    core.schedule(
        STALL_NANOS,
        () -> {
          if (blockUnlessFinished(move)) {
            onStalled.run();
          }
        });
    return move;
  }

  private synchronized boolean blockUnlessFinished(Move move) {
    isBlocked |= !move.isFinished;
    return !move.isFinished;
  }
}
