package lockstep.node;

import lockstep.replica.ShardHost;
import lockstep.replica.ShardHost.Usage;
import lockstep.storage.WriteAheadLog;

/**
 * Bounds the write-ahead log. It checkpoints the shard that pins the oldest record, at a pace that
 * spreads one round of snapshots over the time in which the log grows by its budget: twice the size
 * of the state, and at least {@link NodeOptions#minWalBytes}. Runs on the control loop.
 */
final class WalCompactor {
  private static final int MAX_CONCURRENT_CHECKPOINTS = 2;

  /** A shard is checkpointed early at this fraction of the minimum, to bound its reload time. */
  private static final int BUSY_SHARD_DIVISOR = 8;

  /**
   * Budgets up to which the log is kept for a live follower. One that fetches a snapshot needs the
   * entries after it, or it would have to fetch the next snapshot too, and so on.
   */
  private static final int FOLLOWER_BUDGET_COUNT = 4;

  private final WriteAheadLog wal;
  private final ShardLoops loops;
  private final long minWalBytes;
  private long lastCheckpointPosition;

  WalCompactor(WriteAheadLog wal, ShardLoops loops, long minWalBytes) {
    this.wal = wal;
    this.loops = loops;
    this.minWalBytes = minWalBytes;
  }

  void handleTick() {
    long pinnedPosition = Long.MAX_VALUE;
    long followerPosition = Long.MAX_VALUE;
    long stateBytes = 0;
    int activeCount = 0;
    int checkpointCount = 0;
    ShardHost oldest = null;
    ShardHost busiest = null;
    for (ShardHost host : loops.getHosts()) {
      Usage usage = host.getUsage();
      pinnedPosition = Math.min(pinnedPosition, usage.pinnedPosition());
      followerPosition = Math.min(followerPosition, usage.followerPosition());
      stateBytes += usage.stateBytes();
      activeCount += usage.logBytes() > 0 ? 1 : 0;
      if (usage.isCheckpointing()) {
        checkpointCount++;
      } else if (usage.logBytes()
          > Math.max(minWalBytes / BUSY_SHARD_DIVISOR, 4 * usage.stateBytes())) {
        busiest = host;
      } else if (oldest == null || usage.pinnedPosition() < oldest.getUsage().pinnedPosition()) {
        oldest = host;
      }
    }
    long budgetBytes = Math.max(minWalBytes, 2 * stateBytes);
    long lowestFollowerPosition = wal.getEndPosition() - FOLLOWER_BUDGET_COUNT * budgetBytes;
    long retainedPosition =
        Math.min(pinnedPosition, Math.max(followerPosition, lowestFollowerPosition));
    if (retainedPosition > wal.getStartPosition()) {
      wal.deleteBefore(retainedPosition);
    }
    if (checkpointCount >= MAX_CONCURRENT_CHECKPOINTS) {
      return;
    }
    if (busiest != null) {
      startCheckpoint(busiest);
    }
    if (oldest != null && isDue(oldest.getUsage(), budgetBytes, activeCount)) {
      lastCheckpointPosition = wal.getEndPosition();
      startCheckpoint(oldest);
    }
  }

  private boolean isDue(Usage usage, long budgetBytes, int activeCount) {
    long endPosition = wal.getEndPosition();
    long pinnedBytes = endPosition - usage.pinnedPosition();
    boolean isTurn =
        usage.logBytes() == 0
            || endPosition - lastCheckpointPosition > budgetBytes / Math.max(1, activeCount);
    return pinnedBytes > budgetBytes * 3 / 2 || (pinnedBytes > budgetBytes / 2 && isTurn);
  }

  private void startCheckpoint(ShardHost host) {
    loops.getOwner(host.getShard()).execute(host::startCheckpoint);
  }
}
