package lockstep.client.consumer;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.client.channel.TakeOutcome;
import org.jspecify.annotations.Nullable;

/**
 * Finds the value that crashes its workers, so that no other value uses an attempt for that crash.
 *
 * <p>A crash counts only for a handler that runs <i>alone</i>: as the only one of its consumer, and
 * with the {@link ProcessState#loneRun} of its process. A value whose deliveries keep ending
 * without an attempt is a <i>suspect</i>. It runs beside fewer values after each such delivery, and
 * in the end alone. Running every suspect alone at once would serialize thousands of values after
 * unrelated crashes. Guarded by the consumer's monitor.
 */
final class CrashIsolation {
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** A value is a suspect from this many deliveries without an attempt. A deploy can cause some. */
  private static final int MIN_SUSPECT_COUNT = 3;

  /** Each further such delivery divides the concurrency by this. */
  private static final int CONCURRENCY_DIVISOR = 16;

  private static final int MAX_WAIT_DOUBLINGS = 16;

  /** What the consumers of one process share, since a crash ends all their handlers. */
  static final class ProcessState {
    private final AtomicInteger consumerCount = new AtomicInteger();

    /** The consumer whose handler runs alone. */
    private final AtomicReference<@Nullable CrashIsolation> loneRun = new AtomicReference<>();
  }

  /** A value that runs with at most {@code maxRunningCount} handlers, including its own. */
  static final class Suspect {
    final TakeOutcome.Taken taken;
    final int attemptNumber;
    private final int maxRunningCount;

    /** The handler that runs alone may be waiting for this consumer, so the wait for it ends. */
    private final long deadlineNanos;

    private Suspect(
        TakeOutcome.Taken taken, int attemptNumber, int maxRunningCount, long deadlineNanos) {
      this.taken = taken;
      this.attemptNumber = attemptNumber;
      this.maxRunningCount = maxRunningCount;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final ProcessState process;
  private final int concurrency;
  private final ArrayDeque<Suspect> waitingSuspects = new ArrayDeque<>();

  /**
   * By their {@link Suspect#maxRunningCount}, the counts of all suspects and of the running ones.
   */
  private final NavigableMap<Integer, Integer> heldCounts = new TreeMap<>();

  private final NavigableMap<Integer, Integer> runningCounts = new TreeMap<>();
  private int heldCount;

  /** Counts the consumer as one of {@code process}, until {@link #close}. */
  CrashIsolation(ProcessState process, int concurrency) {
    this.process = process;
    this.concurrency = concurrency;
    process.consumerCount.incrementAndGet();
  }

  /** Returns how many values the consumer may hold, since a crash makes suspects of them all. */
  int getMaxHeldCount() {
    return getLowestKey(heldCounts);
  }

  private static int getLowestKey(NavigableMap<Integer, Integer> counts) {
    return counts.isEmpty() ? UNLIMITED : counts.firstKey();
  }

  boolean hasRunningSuspect() {
    return !runningCounts.isEmpty();
  }

  /** Returns whether a suspect could start, if no handler of another consumer ran alone. */
  boolean isSuspectDue(int runningCount) {
    Suspect next = waitingSuspects.peek();
    return next != null
        && runningCount - waitingSuspects.size()
            < Math.min(next.maxRunningCount, getLowestKey(runningCounts));
  }

  /** Starts a run alone, if the process can run no other handler anyway. */
  boolean tryStartSoleRun() {
    return concurrency == 1 && process.consumerCount.get() == 1 && tryStartLoneRun();
  }

  private boolean tryStartLoneRun() {
    return process.loneRun.compareAndSet(null, this);
  }

  /** Returns whether the consumer's only handler runs alone. */
  boolean isRunningAlone() {
    return equals(process.loneRun.get());
  }

  void endLoneRun() {
    process.loneRun.compareAndSet(this, null);
  }

  static boolean isSuspect(TakeOutcome.Taken taken, int attemptNumber) {
    return countUnattempted(taken, attemptNumber) >= MIN_SUSPECT_COUNT;
  }

  private static int countUnattempted(TakeOutcome.Taken taken, int attemptNumber) {
    return taken.delivered().deliveryCount() - attemptNumber;
  }

  /** Queues the suspect {@code taken}, or returns null if it must go back to its channel. */
  @Nullable Suspect tryAddSuspect(TakeOutcome.Taken taken, int attemptNumber, long nowNanos) {
    int unattemptedCount = countUnattempted(taken, attemptNumber);
    int maxRunningCount = concurrency;
    for (int count = MIN_SUSPECT_COUNT; count <= unattemptedCount && maxRunningCount > 1; count++) {
      maxRunningCount = (maxRunningCount + CONCURRENCY_DIVISOR - 1) / CONCURRENCY_DIVISOR;
    }
    if (Math.min(maxRunningCount, heldCount) >= getMaxHeldCount()) {
      return null;
    }
    long waitNanos = TimeUnit.SECONDS.toNanos(1L << Math.min(unattemptedCount, MAX_WAIT_DOUBLINGS));
    Suspect suspect = new Suspect(taken, attemptNumber, maxRunningCount, nowNanos + waitNanos);
    waitingSuspects.add(suspect);
    heldCounts.merge(maxRunningCount, 1, Integer::sum);
    heldCount++;
    return suspect;
  }

  /**
   * Returns the next suspect if it may start now. {@link #isRunningAlone} then tells how it runs.
   *
   * @param runningCount the values that have a slot of the consumer, including the waiting suspects
   */
  @Nullable Suspect pollSuspect(int runningCount, long nowNanos) {
    if (!isSuspectDue(runningCount)) {
      return null;
    }
    Suspect next = waitingSuspects.element();
    if (next.maxRunningCount == 1 && !tryStartLoneRun() && nowNanos - next.deadlineNanos < 0) {
      return null;
    }
    runningCounts.merge(next.maxRunningCount, 1, Integer::sum);
    return waitingSuspects.remove();
  }

  /** Removes a waiting or a running {@code suspect}. */
  void removeSuspect(Suspect suspect) {
    if (!waitingSuspects.remove(suspect)) {
      decrementCount(runningCounts, suspect.maxRunningCount);
    }
    decrementCount(heldCounts, suspect.maxRunningCount);
    heldCount--;
  }

  private static void decrementCount(Map<Integer, Integer> counts, int key) {
    counts.computeIfPresent(key, (unused, count) -> count == 1 ? null : count - 1);
  }

  void close() {
    process.consumerCount.decrementAndGet();
    endLoneRun();
  }
}
