package lockstep.client.runtime;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the blocked callers of this process whose results have arrived, and that still wait for an
 * event loop or a processor. Thread-safe.
 */
final class RunQueue {
  static final RunQueue PROCESS = new RunQueue(Runtime.getRuntime().availableProcessors());

  static final long MAX_DELAY_MILLIS = 4;

  record Sample(long wokenCount, long lateCount) {}

  /** With so many waiting threads for each processor, none of them is idle. */
  private static final int SATURATING_THREADS_PER_PROCESSOR = 4;

  private final LongAdder wokenCount = new LongAdder();
  private final LongAdder resumedCount = new LongAdder();
  private final LongAdder lateCount = new LongAdder();
  private final int saturatingCount;

  RunQueue(int processorCount) {
    saturatingCount = SATURATING_THREADS_PER_PROCESSOR * processorCount;
  }

  void recordWakeUps(int threadCount) {
    wokenCount.add(threadCount);
  }

  /** Counts threads whose results have waited for an event loop for {@link #MAX_DELAY_MILLIS}. */
  void recordLateWakeUps(int threadCount) {
    lateCount.add(threadCount);
  }

  void recordResumption() {
    resumedCount.increment();
  }

  Sample takeSample() {
    return new Sample(wokenCount.sum(), lateCount.sum());
  }

  /**
   * Returns how many threads were delayed since {@code earlier}, which is {@link #MAX_DELAY_MILLIS}
   * old, beyond those that keep all processors busy. A burst that has passed does not count.
   */
  long countSurplusThreads(Sample earlier) {
    long runnableCount = Math.max(0, earlier.wokenCount() - resumedCount.sum());
    return Math.max(0, runnableCount + lateCount.sum() - earlier.lateCount() - saturatingCount);
  }
}
