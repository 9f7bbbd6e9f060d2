package lockstep.shard.leader.session;

import java.time.Duration;
import lockstep.protocol.Result;

/** What one session adds to the log under disk pressure, and whether it may add more. */
public final class LogQuota {
  /** While its shard is throttled, a session may log this much at once, and 16 KB per second. */
  private static final int BURST_BYTES = 8 << 10;

  private static final long NANOS_PER_BYTE = Duration.ofSeconds(1).toNanos() / 16_000;
  private static final int REQUEST_OVERHEAD_BYTES = 64;

  /** The interval between concurrent requests that are expected to have large results. */
  private static final long LARGE_RESULT_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private long usedBytes;
  private long lastAdmissionNanos;
  private long lastSequence;
  private boolean wasResultLarge;

  /** Counts request {@code sequence}, which has {@code payloadBytes}, unless it has to wait. */
  public boolean tryAdmit(
      long sequence,
      int payloadBytes,
      boolean isThrottled,
      boolean isPreviousRunning,
      long nowNanos) {
    if (sequence == lastSequence) {
      return true;
    }
    long elapsedNanos = lastSequence == 0 ? Long.MAX_VALUE : nowNanos - lastAdmissionNanos;
    long remainingBytes = isThrottled ? Math.max(0, usedBytes - elapsedNanos / NANOS_PER_BYTE) : 0;
    if (remainingBytes > BURST_BYTES
        || (wasResultLarge && isPreviousRunning && elapsedNanos < LARGE_RESULT_INTERVAL_NANOS)) {
      return false;
    }
    usedBytes = remainingBytes + REQUEST_OVERHEAD_BYTES + payloadBytes;
    lastAdmissionNanos = nowNanos;
    lastSequence = sequence;
    return true;
  }

  /** Counts the result of a call. Replicas derive all other results, so those are not logged. */
  void countResult(Result result) {
    if (result instanceof Result.Returned || result instanceof Result.Failed) {
      int bytes = result.countPayloadBytes();
      usedBytes += bytes;
      wasResultLarge = bytes > BURST_BYTES;
    }
  }
}
