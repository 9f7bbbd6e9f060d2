package lockstep.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link LoopPool}: which loop gets the next turn, and when another thread is
 * needed. A cycle is one turn of the network loop, and the turns that it causes. The next cycle
 * starts when those have ended, or at the cycle's deadline. That is in proportion to the network
 * loop's turn, which is the cost that a longer cycle would spread. A thread is added only for work
 * that would miss the target, a part of the deadline, so a light load has no hand-off, and a heavy
 * one has large batches. journal/loop-pool.md has the measurements. Not thread-safe.
 */
final class CycleScheduler<T extends CycleScheduler.Loop> {
  /** The bounds of the time after which the next cycle starts, even if turns have not ended. */
  static final long MIN_CYCLE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  static final long MAX_CYCLE_NANOS = TimeUnit.MICROSECONDS.toNanos(700);

  /** Well before the deadline, because the output of a turn that misses it waits a whole cycle. */
  static final long MAX_TARGET_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  /** Waking a thread for less work costs more than it saves. */
  static final long MIN_TARGET_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A longer turn, such as a slow function, delays no cycle and is not counted as using a core. */
  static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int AVERAGED_TURN_COUNT = 4;

  /** A source of turns, which never overlap. */
  static class Loop {
    /** Whether its turns mostly wait for the disk. They start first, and delay no cycle. */
    final boolean isBlocking;

    /** A moving average of its turns, from 1 to {@link #MAX_TARGET_NANOS}. */
    long expectedNanos = 1;

    long startNanos;

    Loop(boolean isBlocking) {
      this.isBlocking = isBlocking;
    }
  }

  private final T network;
  private final int coreCount;
  private final ArrayDeque<T> readyLoops = new ArrayDeque<>();
  private final List<T> runningLoops = new ArrayList<>();
  private long readyNanos;
  private long cycleStartNanos;
  private long cycleNanos = MIN_CYCLE_NANOS;

  /** Whether the network loop has had its turn, and waits for the end of the cycle. */
  private boolean isCycleOpen = true;

  CycleScheduler(T network, int coreCount, long nowNanos) {
    this.network = network;
    this.coreCount = coreCount;
    cycleStartNanos = nowNanos - cycleNanos;
  }

  /** Queues a turn of {@code loop}, which is neither queued nor running. */
  void addReadyLoop(T loop) {
    readyNanos += loop.expectedNanos;
    if (loop.isBlocking) {
      readyLoops.addFirst(loop);
    } else {
      readyLoops.addLast(loop);
    }
  }

  /** Returns the loop that a free thread is to run, or null if that thread should sleep. */
  @Nullable T startTurn(long nowNanos) {
    if (isNextCycleDue(nowNanos)) {
      isCycleOpen = false;
      addReadyLoop(network);
    }
    T loop = readyLoops.peek();
    if (loop == null || (!loop.isBlocking && countActiveTurns(nowNanos) >= coreCount)) {
      return null;
    }
    readyLoops.remove();
    readyNanos -= loop.expectedNanos;
    addRunningLoop(loop, nowNanos);
    return loop;
  }

  private void addRunningLoop(T loop, long nowNanos) {
    runningLoops.add(loop);
    loop.startNanos = nowNanos;
    if (loop.equals(network)) {
      cycleStartNanos = nowNanos;
      cycleNanos = Math.min(MIN_CYCLE_NANOS + 2 * network.expectedNanos, MAX_CYCLE_NANOS);
    }
  }

  void finishTurn(T loop, long nowNanos) {
    runningLoops.remove(loop);
    long turnNanos = Math.max(1, Math.min(nowNanos - loop.startNanos, MAX_TARGET_NANOS));
    loop.expectedNanos += (turnNanos - loop.expectedNanos) / AVERAGED_TURN_COUNT;
    isCycleOpen |= loop.equals(network);
  }

  /** Returns whether the network loop, in its turn, may block until {@link #resumeNetwork}. */
  boolean trySuspendNetwork() {
    return readyLoops.isEmpty() && runningLoops.remove(network);
  }

  /** Starts the cycle again, after the network loop has waited for input. */
  void resumeNetwork(long nowNanos) {
    addRunningLoop(network, nowNanos);
  }

  /** Returns the time until the deadline of the open cycle, or 0 if there is none. */
  long getRemainingNanos(long nowNanos) {
    return isCycleOpen ? Math.max(0, cycleStartNanos + cycleNanos - nowNanos) : 0;
  }

  private boolean isNextCycleDue(long nowNanos) {
    return isCycleOpen
        && (nowNanos - cycleStartNanos >= cycleNanos
            || (readyLoops.isEmpty() && countActiveTurns(nowNanos) == 0));
  }

  /**
   * Returns whether the queued turns, or the next cycle, would be late without one more thread.
   *
   * @param wakingCount the threads that will soon call {@link #startTurn}
   */
  boolean needsThread(long nowNanos, int wakingCount) {
    long targetNanos = Math.max(MIN_TARGET_NANOS, cycleNanos * MAX_TARGET_NANOS / MAX_CYCLE_NANOS);
    long spareNanos = wakingCount * targetNanos;
    for (int index = 0; index < runningLoops.size(); index++) {
      T loop = runningLoops.get(index);
      long remainingNanos = Math.max(0, loop.startNanos + loop.expectedNanos - nowNanos);
      spareNanos += Math.max(0, cycleStartNanos + targetNanos - nowNanos - remainingNanos);
    }
    if (readyNanos + (isNextCycleDue(nowNanos) ? 1 : 0) <= spareNanos) {
      return false;
    }
    int blockingCount = !readyLoops.isEmpty() && readyLoops.element().isBlocking ? 1 : 0;
    return countActiveTurns(nowNanos) + wakingCount < coreCount + blockingCount;
  }

  boolean hasRunningLoops() {
    return !runningLoops.isEmpty();
  }

  /** Counts the turns that compute and have not stalled. */
  private int countActiveTurns(long nowNanos) {
    int count = 0;
    for (int index = 0; index < runningLoops.size(); index++) {
      T loop = runningLoops.get(index);
      if (!loop.isBlocking && nowNanos - loop.startNanos < STALL_NANOS) {
        count++;
      }
    }
    return count;
  }
}
