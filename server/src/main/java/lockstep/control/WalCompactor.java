package lockstep.control;

import static lockstep.cluster.CapacityTracker.MAX_CONCURRENT_CHECKPOINTS;

import java.util.List;
import lockstep.environment.NodeOptions;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoops;
import lockstep.replica.ShardUsage;
import lockstep.resource.ResourceLevel;
import lockstep.resource.ResourceStatus;
import lockstep.storage.WriteAheadLog;

/**
 * Bounds the write-ahead log. It checkpoints the shard that pins the oldest record, at a pace that
 * spreads one round of snapshots over the time in which the log grows by its budget: twice the size
 * of the state, and at least {@link NodeOptions#minWalBytes}. The budget is smaller on a disk with
 * little space, and if the entries are so small that their positions would fill the heap. Runs on
 * the control loop.
 *
 * <p>The budget is at most a third of what the log could use, and at least one segment. For a live
 * follower that lags, the log is kept up to 1.5 budgets or {@link #FOLLOWER_STATE_MULTIPLE} times
 * the state, whichever is more.
 */
final class WalCompactor {
  /** A shard is checkpointed early at this fraction of the minimum, to bound its reload time. */
  private static final int BUSY_SHARD_DIVISOR = 8;

  /**
   * The multiple of the state's size up to which the log is kept for a live follower. One that
   * fetches a snapshot needs the entries after it, or it would have to fetch the next snapshot too,
   * and so on. The time of that transfer depends on the state, not on the minimum size of the log.
   */
  private static final int FOLLOWER_STATE_MULTIPLE = 8;

  /** Ticks between two rounds of snapshots under disk pressure. */
  private static final int SWEEP_PAUSE_TICKS = 20;

  /** The position of each entry takes 8 bytes of heap, in an array that grows by half. */
  private static final int HEAP_BYTES_PER_ALLOWED_ENTRY = 256;

  private final WriteAheadLog wal;
  private final ShardLoops loops;
  private final long minWalBytes;
  private final long segmentBytes;
  private final long maxEntryCount;

  /**
   * Shards that have together shrunk by more are checkpointed, so that a restart fits in the heap.
   */
  private final long maxReplayExcessBytes;

  private long lastCheckpointPosition;
  private long freeDiskBytes;

  /** Shards visited since the disk pressure began, and ticks until the next visit. */
  private long sweptCount;

  private int sweepDelayTicks;

  WalCompactor(WriteAheadLog wal, ShardLoops loops, NodeOptions options) {
    this.wal = wal;
    this.loops = loops;
    minWalBytes = options.minWalBytes();
    segmentBytes = options.walSegmentBytes();
    maxEntryCount = options.limits().heapBytes() / HEAP_BYTES_PER_ALLOWED_ENTRY;
    maxReplayExcessBytes = options.limits().maxStateBytes() / 8;
  }

  void handleTick(ResourceStatus disk) {
    boolean isUnderPressure = disk.diskLevel() != ResourceLevel.NORMAL;
    freeDiskBytes = disk.fileSystemFreeBytes();
    long pinnedPosition = Long.MAX_VALUE;
    long followerPosition = Long.MAX_VALUE;
    long stateBytes = 0;
    long copiedBytes = 0;
    long entryCount = 0;
    int activeCount = 0;
    int checkpointCount = 0;
    ShardHost oldest = null;
    ShardHost busiest = null;
    ShardHost mostShrunk = null;
    long largestExcessBytes = 0;
    long replayExcessBytes = 0;
    for (ShardHost host : loops.getHosts()) {
      ShardUsage usage = host.getUsage();
      pinnedPosition = Math.min(pinnedPosition, usage.pinnedPosition());
      followerPosition = Math.min(followerPosition, usage.followerPosition());
      stateBytes += usage.stateBytes();
      copiedBytes += usage.copiedBytes();
      entryCount += usage.entryCount();
      activeCount += usage.logBytes() > 0 ? 1 : 0;
      if (!usage.isCheckpointing() && usage.isSettled()) {
        replayExcessBytes += usage.replayExcessBytes();
        if (usage.replayExcessBytes() > largestExcessBytes) {
          largestExcessBytes = usage.replayExcessBytes();
          mostShrunk = host;
        }
      }
      if (usage.isCheckpointing()) {
        checkpointCount++;
      } else if (usage.logBytes()
              > Math.max(minWalBytes / BUSY_SHARD_DIVISOR, 4 * usage.stateBytes())
          || (usage.segments().needsCheckpoint() && usage.logBytes() > 0)) {
        busiest = host;
      } else if (oldest == null || usage.pinnedPosition() < oldest.getUsage().pinnedPosition()) {
        oldest = host;
      }
    }
    long preferredBytes = Math.max(minWalBytes, 2 * stateBytes);
    long walBytes = wal.getEndPosition() - wal.getStartPosition();
    long indexableBytes =
        entryCount == 0 ? Long.MAX_VALUE : (long) ((double) walBytes / entryCount * maxEntryCount);
    long availableBytes = Math.min(walBytes + disk.spareDiskBytes(), indexableBytes);
    long budgetBytes = Math.min(preferredBytes, Math.max(segmentBytes, availableBytes / 3));
    wal.setSpaceLow(budgetBytes < preferredBytes || isUnderPressure);
    long followerBytes =
        Math.min(
            Math.max(budgetBytes * 3 / 2, FOLLOWER_STATE_MULTIPLE * stateBytes),
            Math.max(segmentBytes, availableBytes / 3 * 2));
    long lowestFollowerPosition = wal.getEndPosition() - followerBytes;
    long retainedPosition =
        Math.min(pinnedPosition, Math.max(followerPosition, lowestFollowerPosition));
    if (retainedPosition > wal.getStartPosition()) {
      wal.deleteBefore(retainedPosition);
    }
    if (!isUnderPressure) {
      sweptCount = 0;
    } else if (checkpointCount == 0 && sweepNextShard()) {
      return;
    }
    if (checkpointCount >= MAX_CONCURRENT_CHECKPOINTS) {
      return;
    }
    if (busiest != null) {
      startCheckpoint(busiest);
    } else if (mostShrunk != null && replayExcessBytes > maxReplayExcessBytes) {
      startCheckpoint(mostShrunk);
    }
    if (oldest != null && isDue(oldest.getUsage(), budgetBytes, copiedBytes, activeCount)) {
      lastCheckpointPosition = wal.getEndPosition();
      startCheckpoint(oldest);
    }
  }

  /**
   * Rewrites the next snapshot that may be out of date, and returns whether there was one.
   * Deletions add too little to the log to make a checkpoint due, and free no space until there is
   * one.
   */
  private boolean sweepNextShard() {
    List<ShardHost> hosts = loops.getHosts();
    if (sweepDelayTicks > 0) {
      sweepDelayTicks--;
      return false;
    }
    while (sweepDelayTicks == 0) {
      ShardHost host = hosts.get((int) (sweptCount % hosts.size()));
      boolean isFirstRound = sweptCount < hosts.size();
      if (++sweptCount % hosts.size() == 0) {
        sweepDelayTicks = SWEEP_PAUSE_TICKS;
      }
      if (isFirstRound || host.getUsage().logBytes() > 0) {
        startCheckpoint(host);
        return true;
      }
    }
    return false;
  }

  private boolean isDue(ShardUsage usage, long budgetBytes, long copiedBytes, int activeCount) {
    long endPosition = wal.getEndPosition();
    // Without the subtraction, large copies would make each other due on an idle node.
    long pinnedBytes = endPosition - usage.pinnedPosition() - copiedBytes;
    boolean isTurn =
        usage.logBytes() == 0
            || endPosition - lastCheckpointPosition > budgetBytes / Math.max(1, activeCount);
    return pinnedBytes > budgetBytes * 3 / 2 || (pinnedBytes > budgetBytes / 2 && isTurn);
  }

  /**
   * A snapshot that does not fit on the file system is left out, because a failed write stops the
   * server. It may exceed the quota, since only a snapshot frees the log.
   */
  private void startCheckpoint(ShardHost host) {
    long neededBytes = MAX_CONCURRENT_CHECKPOINTS * host.getUsage().stateBytes();
    if (neededBytes < freeDiskBytes) {
      loops.executeOnHost(host.getShard(), ShardHost::startCheckpoint);
    }
  }
}
