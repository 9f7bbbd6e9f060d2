package lockstep.client.session;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * A count of bytes that many threads change. While it is below half of its limit, small changes
 * accumulate in stripes, so that threads seldom write one cache line. Thread-safe.
 */
final class UsageCounter {
  private static final int STRIPE_COUNT = 16;

  /** 128 bytes, because processors fetch cache lines in pairs. */
  private static final int STRIPE_STRIDE = 16;

  private static final long MAX_STRIPE_BYTES = 32 << 10;

  private final AtomicLong totalBytes = new AtomicLong();

  /** The first stride is unused, since it shares a cache line with the length of the array. */
  private final AtomicLongArray stripes = new AtomicLongArray((STRIPE_COUNT + 1) * STRIPE_STRIDE);

  private final LongSupplier threadId;
  private final long limitBytes;
  private final long maxStripeBytes;

  UsageCounter(long limitBytes, LongSupplier threadId) {
    this.threadId = threadId;
    this.limitBytes = limitBytes;
    maxStripeBytes = Math.min(MAX_STRIPE_BYTES, limitBytes / 64 / STRIPE_COUNT);
  }

  void add(long byteCount) {
    int index = (1 + (int) (threadId.getAsLong() % STRIPE_COUNT)) * STRIPE_STRIDE;
    long stripeBytes = stripes.addAndGet(index, byteCount);
    if (Math.abs(stripeBytes) > maxStripeBytes || totalBytes.get() >= limitBytes / 2) {
      totalBytes.addAndGet(stripes.getAndSet(index, 0));
    }
  }

  /** Returns the count, with an error of at most 1/64 of the limit. */
  long getEstimate() {
    return totalBytes.get();
  }

  /** Returns the count, which is exact unless it changes meanwhile. */
  long computeSum() {
    long sum = totalBytes.get();
    for (int stripe = 1; stripe <= STRIPE_COUNT; stripe++) {
      sum += stripes.get(stripe * STRIPE_STRIDE);
    }
    return sum;
  }
}
