package lockstep.client.consumer;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import lockstep.client.session.ClientMemoryBudget;

/**
 * Keeps a consumer from starting handlers that would only queue behind the requests of thousands of
 * others. A value that waits is one array, and a handler that waits is dozens of objects, which
 * each garbage collection copies. Only <i>young</i> handlers count, those of the last two periods,
 * so that slow or stuck ones exclude no others. journal/client-run-queue.md has the measurements.
 * Guarded by the consumer's monitor.
 */
final class StartLimit {
  static final long PERIOD_MILLIS = 250;

  /** The young handlers of a process, which its busy consumers share equally. */
  static final int PROCESS_HANDLER_COUNT = 8192;

  /** A consumer is busy from this many young handlers, and is never limited to fewer. */
  static final int MIN_HANDLER_COUNT = 256;

  /** With fewer unfinished requests in the process, the handlers wait for something else. */
  static final long MIN_REQUEST_BYTES =
      (long) PROCESS_HANDLER_COUNT / 2 * ClientMemoryBudget.OVERHEAD_BYTES;

  private final AtomicInteger busyConsumerCount;
  private final LongSupplier requestBytes;
  private final Runnable periodScheduler;
  private int period;
  private int currentCount;
  private int previousCount;
  private boolean isBusy;

  /** {@code periodScheduler} arranges a call of {@link #endPeriod} after {@link #PERIOD_MILLIS}. */
  StartLimit(AtomicInteger busyConsumerCount, LongSupplier requestBytes, Runnable periodScheduler) {
    this.busyConsumerCount = busyConsumerCount;
    this.requestBytes = requestBytes;
    this.periodScheduler = periodScheduler;
  }

  /**
   * Returns how many handlers may start now, besides {@code startingCount} that are about to. Above
   * the limit that is at most two, since the requests of a handler are counted only once it runs.
   */
  int countAllowedStarts(int startingCount) {
    int youngCount = currentCount + previousCount;
    int shareCount = PROCESS_HANDLER_COUNT / Math.max(1, busyConsumerCount.get());
    int freeCount = Math.max(MIN_HANDLER_COUNT, shareCount) - youngCount - startingCount;
    if (freeCount > 0) {
      return freeCount;
    }
    return requestBytes.getAsLong() < MIN_REQUEST_BYTES ? 2 : 0;
  }

  /** Returns the argument for {@link #recordEnd}. */
  int recordStart() {
    if (++currentCount + previousCount >= MIN_HANDLER_COUNT && !isBusy) {
      isBusy = true;
      busyConsumerCount.incrementAndGet();
      periodScheduler.run();
    }
    return period;
  }

  void recordEnd(int startPeriod) {
    currentCount -= startPeriod == period ? 1 : 0;
    previousCount -= startPeriod == period - 1 ? 1 : 0;
  }

  void endPeriod() {
    period++;
    previousCount = currentCount;
    currentCount = 0;
    isBusy = previousCount >= MIN_HANDLER_COUNT;
    if (isBusy) {
      periodScheduler.run();
    } else {
      busyConsumerCount.decrementAndGet();
    }
  }
}
