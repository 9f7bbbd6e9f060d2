package lockstep.environment;

import lockstep.memory.MemoryBudget;

/**
 * What a node lets its data and its clients use.
 *
 * @param diskReserveBytes free space that growth may not use, besides the room for snapshots
 * @param heapBytes the maximum size of the heap
 * @param maxStateBytes estimated heap of all replicas above which they may not grow
 * @param maxTopicBytes the most disk space for topics, which also depends on the free space
 */
public record ResourceLimits(
    long diskReserveBytes,
    long heapBytes,
    long maxStateBytes,
    long maxTopicBytes,
    int maxClientConnections,
    int maxConnectionsPerHost) {
  /** Heap that a server needs for its code and its buffers. */
  private static final long BASE_HEAP_BYTES = 128L << 20;

  /** Leaves room for the other pools, and for the space that large values waste in the heap. */
  private static final int STATE_HEAP_PERCENT = 40;

  /** Returns the defaults for a maximum heap of {@code heapBytes}. */
  public static ResourceLimits createDefaults(long heapBytes) {
    long usableBytes = Math.max(heapBytes - BASE_HEAP_BYTES, heapBytes / 4);
    return new ResourceLimits(
        512L << 20,
        heapBytes,
        usableBytes / 100 * STATE_HEAP_PERCENT,
        Long.MAX_VALUE,
        16_384,
        4096);
  }

  /** Returns whether {@code stateHeapBytes} also exceeds the slack above {@link #maxStateBytes}. */
  public boolean isStateCritical(long stateHeapBytes) {
    return isStateCritical(stateHeapBytes, maxStateBytes);
  }

  /** The same for a node whose limit is {@code maxStateBytes}. */
  public static boolean isStateCritical(long stateHeapBytes, long maxStateBytes) {
    return stateHeapBytes - maxStateBytes > maxStateBytes / 4;
  }

  public MemoryBudget createMemoryBudget() {
    return new MemoryBudget(heapBytes, maxStateBytes);
  }
}
