package lockstep.shard.leader.term;

import java.time.Duration;

/**
 * Spaces the periodic visits of all waiting attempts, so that their share of the leader's time does
 * not grow with a backlog. Up to about 1,000 attempts are visited at every tick.
 */
public final class ScanPacer {
  private static final long INTERVAL_NANOS_PER_ENTRY = Duration.ofMillis(1).toNanos() / 20;

  private final Term term;
  private long lastScanNanos;

  public ScanPacer(Term term) {
    this.term = term;
    lastScanNanos = term.context.nanoTime();
  }

  /** Returns whether a scan of {@code entryCount} entries is due, and then counts it as done. */
  public boolean tryStartScan(int entryCount) {
    long nowNanos = term.context.nanoTime();
    if (nowNanos - lastScanNanos < entryCount * INTERVAL_NANOS_PER_ENTRY) {
      return false;
    }
    lastScanNanos = nowNanos;
    return true;
  }
}
