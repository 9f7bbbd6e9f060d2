package lockstep.raft;

/**
 * Limits the rate at which a leader sends committed entries to a voter that lags. At full speed, a
 * server that returns takes the capacity that the others need for their backlog. There is no limit
 * while nothing commits, because the shard is then idle or waits for that voter.
 */
final class CatchUpLimiter {
  /** Bytes sent per byte appended. Catching up thus takes at most as long as the outage did. */
  private static final int SPEED_FACTOR = 2;

  /** Each tick of lag adds this to the bytes per tick, which bounds the time for a long lag. */
  private static final int ACCELERATION_BYTES = 1024;

  private static final long UNLIMITED = Long.MAX_VALUE / 2;

  private long creditBytes = UNLIMITED;
  private long appendedBytes;
  private long lastCommitIndex;
  private long laggingTickCount;

  void countAppended(long bytes) {
    appendedBytes += bytes;
  }

  /** A message may overdraw the credit; later ticks repay that. */
  void countSent(long bytes) {
    creditBytes -= bytes;
  }

  boolean hasCredit() {
    return creditBytes > 0;
  }

  void handleTick(long commitIndex, boolean isLagging) {
    laggingTickCount = isLagging ? laggingTickCount + 1 : 0;
    creditBytes =
        commitIndex == lastCommitIndex
            ? UNLIMITED
            : Math.min(creditBytes, 0)
                + SPEED_FACTOR * appendedBytes
                + ACCELERATION_BYTES * laggingTickCount;
    lastCommitIndex = commitIndex;
    appendedBytes = 0;
  }
}
