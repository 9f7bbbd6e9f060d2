package lockstep.node;

import lockstep.storage.WriteAheadLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps replicas that catch up from filling the file system. Their leaders send data that is
 * already committed, so a shortage does not limit it. Thread-safe.
 */
final class CatchUpLimit {
  /** The fraction of {@code disk-reserve} that a large catch-up leaves, besides one WAL segment. */
  private static final int LARGE_RESERVE_DIVISOR = 4;

  /** The fraction of {@code disk-reserve} that a small catch-up leaves. */
  private static final int SMALL_RESERVE_DIVISOR = 32;

  /** A snapshot is small up to this fraction of {@code disk-reserve}. */
  private static final int SMALL_SNAPSHOT_DIVISOR = 512;

  /** Entries leave this fraction of a segment to records that cannot be refused, such as votes. */
  private static final int SEGMENT_MARGIN_DIVISOR = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(CatchUpLimit.class);

  private final WriteAheadLog wal;
  private final long segmentBytes;
  private final long largeMinFreeBytes;
  private final long smallMinFreeBytes;
  private final long maxSmallSnapshotBytes;
  private volatile long freeBytes;

  /** Admitted bytes that the last sample may not reflect. Each tick halves them. */
  private long recentBytes;

  /** The value of {@code recentBytes} at the last sample. */
  private long unsampledBytes;

  private boolean hasRefused;
  private boolean hasWarned;

  CatchUpLimit(NodeOptions options, WriteAheadLog wal, long fileSystemFreeBytes) {
    long reserveBytes = options.limits().diskReserveBytes();
    this.wal = wal;
    segmentBytes = options.walSegmentBytes();
    largeMinFreeBytes = reserveBytes / LARGE_RESERVE_DIVISOR + segmentBytes;
    smallMinFreeBytes = reserveBytes / SMALL_RESERVE_DIVISOR;
    maxSmallSnapshotBytes = reserveBytes / SMALL_SNAPSHOT_DIVISOR;
    freeBytes = fileSystemFreeBytes;
  }

  synchronized void handleTick(long fileSystemFreeBytes) {
    freeBytes = fileSystemFreeBytes;
    unsampledBytes = recentBytes;
    recentBytes /= 2;
  }

  /**
   * Returns whether {@code bytes} of entries may be logged. Uncommitted ones may free space, and
   * their leader limits their rate, so they fail only if the WAL's files are full and the next does
   * not fit.
   */
  boolean tryReserveEntryBytes(long bytes, boolean isCommitted) {
    long requiredBytes = bytes + segmentBytes / SEGMENT_MARGIN_DIVISOR;
    long newFileBytes = wal.getNewFileBytes(requiredBytes);
    if (!isCommitted) {
      return newFileBytes <= freeBytes || wal.hasCapacity(requiredBytes);
    }
    // A short WAL may grow, because only a segment that it has left can be reused.
    boolean isSmall =
        newFileBytes == 0 || wal.getEndPosition() - wal.getStartPosition() < 2 * segmentBytes;
    return tryReserveBytes(bytes, isSmall ? smallMinFreeBytes + newFileBytes : largeMinFreeBytes);
  }

  /** Returns whether {@code bytes} may be written at {@code offset} of a fetched snapshot. */
  boolean tryReserveSnapshotBytes(long offset, long bytes) {
    return tryReserveBytes(
        bytes, offset + bytes <= maxSmallSnapshotBytes ? smallMinFreeBytes : largeMinFreeBytes);
  }

  private synchronized boolean tryReserveBytes(long bytes, long minFreeBytes) {
    if (unsampledBytes + recentBytes + bytes > freeBytes - minFreeBytes) {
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
