package lockstep.sandbox;

import lockstep.sandbox.guard.Budget;

/**
 * The resources that one run of a call may use, and the size of the bundle cache. The first three
 * limits rise in proportion to the data that the call reads, to 2.25 times at 4 MiB.
 *
 * @param maxSteps function calls and loop iterations, in shipped code and in Clojure itself
 * @param maxCpuMillis CPU time, which bounds the work that JDK methods do between two steps
 * @param maxAllocatedBytes total allocation, including garbage. The calls that run at one time also
 *     share a third of the heap.
 * @param maxLoadedBundles bundles kept loaded; the least recently used ones are unloaded
 */
public record SandboxLimits(
    long maxSteps, long maxCpuMillis, long maxAllocatedBytes, int maxLoadedBundles) {
  /** The stack size for threads that evaluate calls, which is what limits recursion depth. */
  public static final long THREAD_STACK_BYTES = 8 << 20;

  public static final SandboxLimits DEFAULTS = new SandboxLimits(40_000_000, 400, 256L << 20, 1024);

  public SandboxLimits {
    requirePositive("maxSteps", maxSteps);
    requirePositive("maxCpuMillis", maxCpuMillis);
    requirePositive("maxAllocatedBytes", maxAllocatedBytes);
    requirePositive("maxLoadedBundles", maxLoadedBundles);
  }

  Budget toBudget() {
    return new Budget(maxSteps, maxCpuMillis, maxAllocatedBytes);
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(
          "the sandbox limit " + name + " must be positive, not " + value);
    }
  }
}
