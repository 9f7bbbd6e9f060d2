package lockstep.sandbox.guard;

import java.util.function.LongSupplier;

/**
 * The resources that one metered run may use if its input is small.
 *
 * @param regionBytes the unit in which the collector allocates large arrays, or 0
 */
public record Budget(
    long maxSteps,
    long maxCpuMillis,
    long maxAllocatedBytes,
    LongSupplier stateBytes,
    long regionBytes) {
  /** For this JVM. */
  public Budget(long maxSteps, long maxCpuMillis, long maxAllocatedBytes, LongSupplier stateBytes) {
    this(maxSteps, maxCpuMillis, maxAllocatedBytes, stateBytes, AllocationLimits.REGION_BYTES);
  }

  /** For a process that stores no replicas; otherwise {@code stateBytes} gives their size. */
  public Budget(long maxSteps, long maxCpuMillis, long maxAllocatedBytes) {
    this(maxSteps, maxCpuMillis, maxAllocatedBytes, () -> 0);
  }

  private static final int LOAD_TIME_FACTOR = 10;

  /** Loading blocks no event loop, and its verdict is cached, so it gets more time than a call. */
  public Budget forLoading() {
    return new Budget(
        maxSteps,
        Math.min(maxCpuMillis, Integer.MAX_VALUE) * LOAD_TIME_FACTOR,
        maxAllocatedBytes,
        stateBytes,
        regionBytes);
  }
}
