package lockstep.resource;

import java.util.Map;
import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.storage.WriteAheadLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the latest {@link ResourceStatus} what a node may write: its leaders' inputs, and
 * the entries and snapshots that other leaders send. Thread-safe.
 *
 * <p>Under disk pressure a leader logs at most 4% of {@code disk-reserve} per second for the
 * affected shards, and an eighth of that at the critical level. Above that rate, sessions that log
 * over 16 KB per second on a shard take turns. If that does not suffice, all inputs of the shard
 * wait.
 *
 * <p>A catch-up stops at the free space that {@link DiskThresholds} sets for its size. The replica
 * then does not count for its shard's majority. Unless the node has a quarantine to delete, it
 * stays behind, and under pressure, until an operator adds space.
 */
public final class WriteAdmission {
  /** What a leader does with its inputs. */
  public enum Decision {
    ACCEPT,
    /** The sessions that log much wait. */
    THROTTLE,
    /** All inputs wait. */
    PAUSE
  }

  /** Critical disk pressure lowers the rate of the log by this factor. */
  private static final int CRITICAL_SLOWDOWN = 8;

  /** Entries leave this fraction of a segment to records that cannot be refused, such as votes. */
  private static final int SEGMENT_MARGIN_DIVISOR = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAdmission.class);

  private final DiskThresholds thresholds;
  private final WriteAheadLog wal;
  private final long segmentBytes;
  private final LogThrottle throttle;
  private volatile ResourceStatus status;
  private volatile Map<Integer, TopicPressure> topicPressures = Map.of();

  /** Admitted bytes of catch-ups that the last sample may not reflect. Each sample halves them. */
  private long recentBytes;

  /** The value of {@code recentBytes} at the last sample. */
  private long unsampledBytes;

  private boolean hasRefused;
  private boolean hasWarned;

  public WriteAdmission(
      DiskThresholds thresholds,
      WriteAheadLog wal,
      long segmentBytes,
      int shardCount,
      long fileSystemFreeBytes) {
    this.thresholds = thresholds;
    this.wal = wal;
    this.segmentBytes = segmentBytes;
    throttle = new LogThrottle(shardCount);
    status = ResourceStatus.createInitial(fileSystemFreeBytes);
  }

  public DiskThresholds getThresholds() {
    return thresholds;
  }

  public ResourceStatus getStatus() {
    return status;
  }

  /** Returns the shards that have a replica on a node whose topics are near their disk budget. */
  public Map<Integer, TopicPressure> getTopicPressures() {
    return topicPressures;
  }

  public void setTopicPressures(Map<Integer, TopicPressure> pressures) {
    topicPressures = pressures;
  }

  public synchronized void handleSample(ResourceStatus sample) {
    throttle.addAllowance(thresholds.throttledLogBytes());
    status = sample;
    unsampledBytes = recentBytes;
    recentBytes /= 2;
  }

  /**
   * Requests that add no data still lengthen the log, and must not fill the disk of a replica
   * before snapshots free it.
   */
  public Decision admitInputs(int shard) {
    return findDiskPressure(shard) == null ? Decision.ACCEPT : throttle.getDecision(shard);
  }

  /** Counts an entry of {@code bytes} that this node has logged for {@code shard}. */
  public void countEntry(int shard, long bytes) {
    ResourcePressure pressure = findDiskPressure(shard);
    if (pressure != null) {
      throttle.countBytes(shard, pressure.isCritical() ? CRITICAL_SLOWDOWN * bytes : bytes);
    }
  }

  private @Nullable ResourcePressure findDiskPressure(int shard) {
    Map<Integer, ResourcePressure> pressures = status.pressuresByShard();
    ResourcePressure pressure = pressures.isEmpty() ? null : pressures.get(shard);
    return pressure != null && pressure.resource() == ResourcePressure.Resource.DISK
        ? pressure
        : null;
  }

  /**
   * Returns whether a follower may log {@code bytes} of entries. Uncommitted ones may free space,
   * and their leader limits their rate, so they fail only if the WAL's files are full and the next
   * does not fit. Committed ones are a catch-up, which no leader limits.
   */
  public boolean tryAdmitEntries(long bytes, boolean isCommitted) {
    if (status.isLogStalled()) {
      return false;
    }
    long requiredBytes = bytes + segmentBytes / SEGMENT_MARGIN_DIVISOR;
    long newFileBytes = wal.getNewFileBytes(requiredBytes);
    if (!isCommitted) {
      return newFileBytes <= status.fileSystemFreeBytes() || wal.hasCapacity(requiredBytes);
    }
    if (newFileBytes == 0) {
      return tryAdmitCatchUp(bytes, thresholds.inPlaceCatchUpBytes());
    }
    // A short WAL may grow, because only a segment that it has left can be reused.
    boolean isSmall = wal.getEndPosition() - wal.getStartPosition() < 2 * segmentBytes;
    return tryAdmitCatchUp(bytes, getMinFreeBytes(isSmall, newFileBytes));
  }

  /** Returns whether {@code bytes} may be written at {@code offset} of a fetched snapshot. */
  public boolean tryAdmitSnapshot(long offset, long bytes) {
    return tryAdmitCatchUp(
        bytes, getMinFreeBytes(offset + bytes <= thresholds.smallSnapshotBytes(), 0));
  }

  private long getMinFreeBytes(boolean isSmall, long newFileBytes) {
    return isSmall
        ? thresholds.smallCatchUpBytes() + newFileBytes
        : thresholds.largeCatchUpBytes() + segmentBytes;
  }

  private synchronized boolean tryAdmitCatchUp(long bytes, long minFreeBytes) {
    if (unsampledBytes + recentBytes + bytes > status.fileSystemFreeBytes() - minFreeBytes) {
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

  /** Returns whether a catch-up has been refused since the last call. */
  public synchronized boolean takeRefusal() {
    boolean result = hasRefused;
    hasRefused = false;
    return result;
  }
}
