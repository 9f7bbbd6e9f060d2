package lockstep.client.core;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that clients may use for work in progress. Each kind of use has its own share, so that
 * puts on a full channel cannot starve the takes and transactions that drain it. Thread-safe.
 */
public final class ClientMemoryBudget {
  /** The estimated heap use of an operation or an event, apart from its payload. */
  public static final int OVERHEAD_BYTES = 256;

  /** The shares add up to a third of the heap; a large array can take twice its size in G1. */
  private static final int SHARES_PER_HEAP = 12;

  public final Share puts;
  public final Share requests;
  public final Share deliveries;
  public final Share watches;

  /**
   * The part of {@link #watches} that is the objects' last values, which other clients can enlarge.
   */
  final Share watchedValues;

  public ClientMemoryBudget(long heapBytes) {
    puts =
        new Share(
            heapBytes,
            SHARES_PER_HEAP,
            "pending puts",
            "wait for them to complete, as >!! and >! do");
    requests =
        new Share(
            heapBytes,
            SHARES_PER_HEAP,
            "pending operations and results",
            "wait for some to complete");
    deliveries = new Share(heapBytes, SHARES_PER_HEAP, "unacknowledged values", "acknowledge some");
    watches =
        new Share(
            heapBytes, SHARES_PER_HEAP, "watched values and their events", "remove some watches");
    watchedValues =
        new Share(heapBytes, SHARES_PER_HEAP / 2, "watched values", "remove some watches");
  }

  /** One kind of use. Work is admitted while the share is not full, whatever its size. */
  public static final class Share {
    private final AtomicLong usedBytes = new AtomicLong();
    private final long limitBytes;
    private final RequestFailure refusal;

    private Share(long heapBytes, int divisor, String content, String remedy) {
      this.limitBytes = heapBytes / divisor;
      this.refusal =
          RequestFailure.createLimitExceeded(
              "the %s of this process exceed %d KiB, 1/%d of its maximum heap; %s, or raise -Xmx"
                  .formatted(content, limitBytes >> 10, divisor, remedy));
    }

    /** Adds {@code byteCount}, which is negative to release memory. */
    public void addUsage(long byteCount) {
      usedBytes.addAndGet(byteCount);
    }

    /** Charges an item with {@code payloadBytes}; the result releases it and runs {@code task}. */
    public Runnable chargeUntilRun(long payloadBytes, Runnable task) {
      long byteCount = OVERHEAD_BYTES + payloadBytes;
      addUsage(byteCount);
      return () -> {
        addUsage(-byteCount);
        task.run();
      };
    }

    public long getUsedBytes() {
      return usedBytes.get();
    }

    /** Returns how many items with a payload of {@code payloadBytes} it takes to fill the share. */
    long countFreeItems(int payloadBytes) {
      long itemBytes = OVERHEAD_BYTES + (long) payloadBytes;
      return Math.max(0, limitBytes - usedBytes.get() + itemBytes - 1) / itemBytes;
    }

    public boolean isFull() {
      return usedBytes.get() >= limitBytes;
    }

    /** Returns the failure for further work, or null if the share is not full. */
    public @Nullable RequestFailure findRefusal() {
      return isFull() ? refusal : null;
    }

    /** Like {@link #findRefusal} with twice the limit, for a caller that waits for its result. */
    public @Nullable RequestFailure findRefusalOfWaitingCaller() {
      return usedBytes.get() / 2 >= limitBytes ? refusal : null;
    }
  }
}
