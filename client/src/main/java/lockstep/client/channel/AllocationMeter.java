package lockstep.client.channel;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/**
 * Estimates the memory of a decoded value, which can be 50 times its encoded size, from what the
 * current thread allocates while decoding it.
 */
final class AllocationMeter {
  /** Below this size, the budget's overhead for each item covers enough of the difference. */
  private static final int MIN_MEASURED_BYTES = 256;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final int encodedBytes;
  private final long startBytes;

  AllocationMeter(int encodedBytes) {
    this.encodedBytes = encodedBytes;
    startBytes = getAllocatedBytes();
  }

  /** Returns the encoded size on a virtual thread, whose allocations the JVM does not report. */
  long estimateDecodedBytes() {
    return Math.max(encodedBytes, getAllocatedBytes() - startBytes);
  }

  private long getAllocatedBytes() {
    return encodedBytes < MIN_MEASURED_BYTES ? 0 : THREADS.getCurrentThreadAllocatedBytes();
  }
}
