package lockstep.client.session;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The heap that clients may use for work in progress. Each kind of use has its own share, so that
 * puts on a full channel cannot starve the takes and transactions that drain it. Thread-safe.
 *
 * <p>Each share is a twelfth of the heap. An item counts with its encoded size plus {@link
 * #OVERHEAD_BYTES}, and a taken value with its estimated decoded size. Results that wait for a
 * callback thread count as pending operations.
 *
 * <p>While the share of taken values is full, waiting takes get no value, and are refused after 10
 * s. A value that arrives then goes back to its shard, and is redelivered with a higher delivery
 * count. Once the watched values alone take twice their share, a watch whose value grows reports
 * {@code LIMIT_EXCEEDED} to the uncaught exception handler, and waits until the value fits.
 *
 * <p>A full share still admits a holder that uses less than an eighth of what is left of its
 * reserve. What one holder uses beyond the whole share, through waiting puts or values that grow
 * when they are decoded, does not reduce the reserve.
 */
public final class ClientMemoryBudget {
  /** The estimated heap use of an operation or an event, apart from its payload. */
  public static final int OVERHEAD_BYTES = 256;

  /**
   * The shares add up to a third of the heap, and their reserves to a sixth; a large array can take
   * twice its size in G1.
   */
  private static final int SHARES_PER_HEAP = 12;

  public final Share puts;
  public final Share requests;
  public final Share deliveries;
  public final Share watches;

  /**
   * The part of {@link #watches} that is the objects' last values, which other clients can enlarge.
   */
  public final Share watchedValues;

  /** Creates a budget that mostly one thread uses. */
  public ClientMemoryBudget(long heapBytes) {
    this(heapBytes, () -> 0);
  }

  /** {@code threadId} returns a number, not negative, that tells the calling threads apart. */
  public ClientMemoryBudget(long heapBytes, LongSupplier threadId) {
    puts =
        new Share(
            heapBytes,
            threadId,
            SHARES_PER_HEAP,
            "pending puts",
            "wait for them to complete, as >!! and >! do");
    requests =
        new Share(
            heapBytes,
            threadId,
            SHARES_PER_HEAP,
            "pending operations and results",
            "wait for some to complete");
    deliveries =
        new Share(
            heapBytes, threadId, SHARES_PER_HEAP, "unacknowledged values", "acknowledge some");
    watches =
        new Share(
            heapBytes,
            threadId,
            SHARES_PER_HEAP,
            "watched values and their events",
            "remove some watches");
    watchedValues =
        new Share(
            heapBytes, threadId, SHARES_PER_HEAP / 2, "watched values", "remove some watches");
  }

  /**
   * One kind of use, or its view for one <i>holder</i>: the channel or the object that the work is
   * for. Work is admitted while the share is not full, whatever its size. A full share has a
   * reserve of half its size for the holders that use little, so that one holder cannot starve the
   * others.
   */
  public static final class Share {
    /** Holders are counted by hash, which needs no allocation and no cleanup. */
    private static final int HOLDER_COUNTER_COUNT = 4096;

    /** A holder may use this fraction of the reserve that is left. */
    private static final int RESERVE_DIVISOR = 8;

    private static final int NO_HOLDER = -1;

    /** Below this fraction of the share, no holder can use enough to matter. */
    private static final int NEGLIGIBLE_USAGE_DIVISOR = 64;

    private final UsageCounter usedBytes;
    private final AtomicLongArray holderBytes;

    /**
     * What single holders use beyond the whole share, through callers that wait or values that grow
     * when they are decoded. It is not taken from the reserve.
     */
    private final AtomicLong excessBytes;

    private final int holderIndex;
    private final long limitBytes;
    private final RequestFailure refusal;

    private Share(
        long heapBytes, LongSupplier threadId, int divisor, String content, String remedy) {
      this.usedBytes = new UsageCounter(heapBytes / divisor, threadId);
      this.holderBytes = new AtomicLongArray(HOLDER_COUNTER_COUNT);
      this.excessBytes = new AtomicLong();
      this.holderIndex = NO_HOLDER;
      this.limitBytes = heapBytes / divisor;
      this.refusal =
          RequestFailure.createShortage(
              "the %s of this process exceed %d KiB, 1/%d of its maximum heap; %s, or raise -Xmx"
                  .formatted(content, limitBytes >> 10, divisor, remedy));
    }

    private Share(Share whole, int holderIndex) {
      this.usedBytes = whole.usedBytes;
      this.holderBytes = whole.holderBytes;
      this.excessBytes = whole.excessBytes;
      this.holderIndex = holderIndex;
      this.limitBytes = whole.limitBytes;
      this.refusal = whole.refusal;
    }

    /** Returns the view that charges and admits the work of {@code holder}. */
    public Share forHolder(ObjectName holder) {
      return new Share(this, Math.floorMod(holder.hashCode(), HOLDER_COUNTER_COUNT));
    }

    /**
     * As {@link #forHolder}, for one item of {@code payloadBytes}. While the share is nearly empty
     * the item is charged to no holder, which saves two writes to shared memory.
     */
    public Share forItem(ObjectName holder, long payloadBytes) {
      return usedBytes.getEstimate() + payloadBytes < limitBytes / NEGLIGIBLE_USAGE_DIVISOR
          ? this
          : forHolder(holder);
    }

    /** Adds {@code byteCount}, which is negative to release memory. */
    public void addUsage(long byteCount) {
      usedBytes.add(byteCount);
      if (holderIndex != NO_HOLDER) {
        long oldBytes = holderBytes.getAndAdd(holderIndex, byteCount);
        long addedExcessBytes =
            Math.max(oldBytes + byteCount, limitBytes) - Math.max(oldBytes, limitBytes);
        if (addedExcessBytes != 0) {
          excessBytes.addAndGet(addedExcessBytes);
        }
      }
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
      return usedBytes.computeSum();
    }

    private long countFreeBytes(long maxBytes) {
      long freeBytes = maxBytes - usedBytes.getEstimate();
      if (holderIndex == NO_HOLDER || freeBytes >= limitBytes / RESERVE_DIVISOR) {
        return freeBytes;
      }
      long unreservedBytes =
          Math.max(freeBytes, limitBytes - usedBytes.getEstimate() + excessBytes.get());
      long reserveBytes = (unreservedBytes + limitBytes / 2) / RESERVE_DIVISOR;
      return Math.max(freeBytes, reserveBytes - holderBytes.get(holderIndex));
    }

    /** Returns how many items with a payload of {@code payloadBytes} it takes to fill the share. */
    public long countFreeItems(int payloadBytes) {
      long itemBytes = OVERHEAD_BYTES + (long) payloadBytes;
      return Math.max(0, countFreeBytes(limitBytes) + itemBytes - 1) / itemBytes;
    }

    /** Returns how many such items a consumer may prefetch: half of the share. */
    public long countPrefetchItems(int payloadBytes) {
      return limitBytes / 2 / (OVERHEAD_BYTES + (long) payloadBytes);
    }

    public boolean isFull() {
      return countFreeBytes(limitBytes) <= 0;
    }

    /** Returns the failure for further work, or null if the share is not full. */
    public @Nullable RequestFailure findRefusal() {
      return isFull() ? refusal : null;
    }

    /** Like {@link #findRefusal} with twice the limit, for a caller that waits for its result. */
    public @Nullable RequestFailure findRefusalOfWaitingCaller() {
      return countFreeBytes(2 * limitBytes) <= 0 ? refusal : null;
    }
  }
}
