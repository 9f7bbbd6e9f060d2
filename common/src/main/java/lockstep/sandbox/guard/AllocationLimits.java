package lockstep.sandbox.guard;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/**
 * The limit on the allocation of one run, and its share of the heap. Any thread can check them.
 *
 * <p>A run also checks them itself, before a large array and at its first step after a garbage
 * collection, so it cannot fill the heap while the {@link Watchdog} gets no core. The concurrent
 * runs may together allocate up to a third of the heap.
 */
final class AllocationLimits {
  /** A run checks itself after this much allocation. Smaller runs do not divide the heap. */
  static final int CHECK_INTERVAL_BYTES = 1 << 20;

  private static final long MIN_SHARED_BYTES = 32 << 20;

  /** The size of this JVM's G1 regions, or 0 with another collector. */
  static final long REGION_BYTES = readRegionBytes();

  private static final int ARRAY_HEADER_BYTES = 16;

  private AllocationLimits() {}

  private static long readRegionBytes() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    try {
      return options != null && Boolean.parseBoolean(options.getVMOption("UseG1GC").getValue())
          ? Long.parseLong(options.getVMOption("G1HeapRegionSize").getValue())
          : 0;
    } catch (IllegalArgumentException jvmWithoutG1) {
      return 0;
    }
  }

  /** Returns the heap that an array wastes. One of over half a region gets whole regions. */
  static long computePaddingBytes(long arrayBytes, long regionBytes) {
    long objectBytes = arrayBytes + ARRAY_HEADER_BYTES;
    return regionBytes > 0 && objectBytes > regionBytes / 2
        ? Math.floorMod(-objectBytes, regionBytes)
        : 0;
  }

  /**
   * Returns the message for a limit that the run of {@code meter} exceeds with a further {@code
   * pendingBytes}, or null.
   */
  static @Nullable String findOverrun(Meter meter, long pendingBytes) {
    long allocatedBytes = meter.measureAllocatedBytes() + pendingBytes;
    long maxBytes = meter.scaleLimit(meter.getBudget().maxAllocatedBytes());
    if (allocatedBytes > maxBytes) {
      return Watchdog.describeOverrun(maxBytes, "allocated bytes", "function-max-allocation");
    }
    long ownBytes = allocatedBytes + meter.getPaddingBytes();
    long totalBytes = ownBytes;
    int runCount = 1;
    for (Meter other : Watchdog.listRunningMeters()) {
      long otherBytes = other.measureAllocatedBytes() + other.getPaddingBytes();
      if (!other.equals(meter) && otherBytes >= CHECK_INTERVAL_BYTES) {
        totalBytes += otherBytes;
        runCount++;
      }
    }
    long heapBytes = Runtime.getRuntime().maxMemory();
    // The garbage collector can need twice the size of a large value to store it.
    long freeBytes = heapBytes - 2 * meter.getBudget().stateBytes().getAsLong();
    long sharedBytes = Math.min(heapBytes / 3, Math.max(freeBytes / 2, MIN_SHARED_BYTES));
    return totalBytes > sharedBytes && ownBytes > sharedBytes / runCount
        ? Watchdog.describeOverrun(sharedBytes / runCount, "allocated bytes", "heap size")
        : null;
  }
}
