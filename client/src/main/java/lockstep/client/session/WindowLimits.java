package lockstep.client.session;

import lockstep.protocol.Limits;

/**
 * The size of a {@link RequestWindow}. A client has the {@link #DEFAULTS}, and the simulator scales
 * them down.
 */
public record WindowLimits(int maxUnreleasedCount, int maxUnansweredBytes) {
  public static final WindowLimits DEFAULTS =
      new WindowLimits(Limits.MAX_UNRELEASED_REQUESTS, Limits.MAX_UNANSWERED_REQUEST_BYTES);

  /** Returns how many results the shard may retain before the client sends a release on its own. */
  public int getReleaseThresholdCount() {
    return maxUnreleasedCount / 8;
  }

  public int getMaxUnansweredCount() {
    return maxUnreleasedCount - getReleaseThresholdCount();
  }

  /** Requests that can wait on the shard stay below this, so that those which end the wait fit. */
  int getMaxYieldingCount() {
    return getMaxUnansweredCount() / 16 * 15;
  }

  /** As {@link #getMaxYieldingCount}. */
  public int getMaxYieldingBytes() {
    return maxUnansweredBytes / 16 * 15;
  }
}
