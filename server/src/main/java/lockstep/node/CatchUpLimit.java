package lockstep.node;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps replicas that catch up from filling the file system. Their leaders send data that is
 * already committed, so a shortage does not limit it. Thread-safe.
 */
final class CatchUpLimit {
  /** The fraction of {@code disk-reserve} that stays free, besides one WAL segment. */
  private static final int RESERVE_DIVISOR = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(CatchUpLimit.class);

  private final long minFreeBytes;
  private long usableBytes;

  /** Admitted bytes that the last sample may not reflect. Each tick halves them. */
  private long recentBytes;

  private boolean hasRefused;
  private boolean hasWarned;

  CatchUpLimit(NodeOptions options, long fileSystemFreeBytes) {
    minFreeBytes =
        options.limits().diskReserveBytes() / RESERVE_DIVISOR + options.walSegmentBytes();
    handleTick(fileSystemFreeBytes);
  }

  synchronized void handleTick(long fileSystemFreeBytes) {
    usableBytes = fileSystemFreeBytes - minFreeBytes - recentBytes;
    recentBytes /= 2;
  }

  /** Returns whether {@code bytes} may be written, and counts them if so. */
  synchronized boolean tryReserveBytes(long bytes) {
    if (recentBytes + bytes > usableBytes) {
      if (!hasWarned) {
        LOGGER.warn(
            "replicas stop catching up while that would leave less than {} MiB of disk free; see \"Full disk or heap\" in docs/operations.md",
            minFreeBytes >> 20);
        hasWarned = true;
      }
      hasRefused = true;
      return false;
    }
    recentBytes += bytes;
    return true;
  }

  /** Returns whether a reservation has failed since the last call. */
  synchronized boolean takeRefusal() {
    boolean result = hasRefused;
    hasRefused = false;
    return result;
  }
}
