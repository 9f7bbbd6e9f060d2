package lockstep.client.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Guards the lock of one {@code alts!}, which a take or a {@link ClauseOffer} holds until its shard
 * has answered. core.async's only timer thread waits for that only briefly. Its clause is then
 * <i>suspended</i>: the channel drops it, and it starts again after the poll. Called by
 * lockstep.async. Thread-safe.
 */
public final class PollGate {
  /** Longest time for which one poll holds up a thread that can suspend a clause. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final List<Runnable> restarts = new ArrayList<>(0);
  private volatile boolean isPolling;
  private long deadlineNanos;
  private int localCount;
  private volatile boolean hasSuspendedClause;

  // Each waiter sets its flag again when it wakes up.
  private volatile boolean hasWaitingLocalClause;
  private volatile boolean hasWaitingPoll;

  /**
   * Returns true if the caller may take the lock, until {@link #exitLocalClause}. Otherwise the
   * clause is suspended, and {@code restart} runs after the poll.
   */
  public boolean enterLocalClause(boolean canSuspend, Runnable restart) {
    boolean wasInterrupted = false;
    lock.lock();
    try {
      while (isPolling && !canSuspend) {
        hasWaitingLocalClause = true;
        changed.awaitUninterruptibly();
      }
      while (isPolling && deadlineNanos - System.nanoTime() > 0) {
        hasWaitingLocalClause = true;
        try {
          changed.awaitNanos(deadlineNanos - System.nanoTime());
        } catch (InterruptedException e) {
          wasInterrupted = true;
        }
      }
      if (isPolling) {
        restarts.add(restart);
        hasSuspendedClause = true;
        return false;
      }
      localCount++;
      return true;
    } finally {
      lock.unlock();
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  public void exitLocalClause() {
    lock.lock();
    try {
      localCount--;
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  void startPoll() {
    lock.lock();
    try {
      while (isPolling || localCount > 0) {
        hasWaitingPoll = isPolling;
        changed.awaitUninterruptibly();
      }
      isPolling = true;
      deadlineNanos = System.nanoTime() + MAX_WAIT_NANOS;
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether a poll or an offer holds the lock of the call. */
  boolean isPolling() {
    return isPolling;
  }

  /** Waits as {@link #startPoll} does for another poll. Returns false if one is still running. */
  boolean awaitPollEnd(long timeoutNanos) {
    boolean wasInterrupted = Thread.interrupted();
    lock.lock();
    try {
      long leftNanos = timeoutNanos;
      while (isPolling && leftNanos > 0) {
        hasWaitingPoll = true;
        leftNanos = changed.awaitNanos(leftNanos);
      }
      return !isPolling;
    } catch (InterruptedException e) {
      wasInterrupted = true;
      return false;
    } finally {
      lock.unlock();
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  boolean hasWaitingLocalClause() {
    return hasWaitingLocalClause || hasSuspendedClause;
  }

  boolean hasWaitingPoll() {
    return hasWaitingPoll;
  }

  boolean hasSuspendedClause() {
    return hasSuspendedClause;
  }

  /**
   * Returns the restarts of the suspended clauses, which the caller runs while it holds no lock.
   */
  List<Runnable> finishPoll() {
    lock.lock();
    try {
      isPolling = false;
      hasSuspendedClause = false;
      hasWaitingLocalClause = false;
      hasWaitingPoll = false;
      changed.signalAll();
      List<Runnable> dueRestarts = List.copyOf(restarts);
      restarts.clear();
      return dueRestarts;
    } finally {
      lock.unlock();
    }
  }
}
