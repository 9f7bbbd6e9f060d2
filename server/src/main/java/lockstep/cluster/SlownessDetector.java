package lockstep.cluster;

import java.util.List;
import lockstep.time.Timeouts;

/**
 * Decides whether this node is slow: whether its delay is far above the recent peaks of most of its
 * peers, so that noise which all nodes suffer in turn moves nothing. The excess is integrated over
 * time, so a severe delay is acted on at once, and a mild one only if it lasts. A starved node can
 * look well once it has no work, so it stays slow for the settling time after its delay has fallen,
 * and twice as long after each relapse.
 */
public final class SlownessDetector {
  /** A node is slow if its delay is this many times the median peak, plus a margin. */
  private static final int DELAY_FACTOR = 2;

  /** The margin is the failure timeout divided by this. */
  private static final int MARGIN_DIVISOR = 10;

  private static final int BACKLOG_FACTOR = 4;
  private static final int MAX_BACKOFF_SHIFT = 4;

  private final Timeouts timeouts;
  private final long marginNanos;
  private long peakDelayNanos;
  private long lastUpdateNanos;

  /** The integral of the delay's relative excess over its limit, up to the failure timeout. */
  private long excessNanos;

  private long lastDelayedNanos;
  private boolean isSlow;
  private int backoffShift = -1;

  public SlownessDetector(Timeouts timeouts, long nowNanos) {
    this.timeouts = timeouts;
    marginNanos = timeouts.getFailureNanos() / MARGIN_DIVISOR;
    lastUpdateNanos = nowNanos;
  }

  public boolean isSlow() {
    return isSlow;
  }

  /** Returns the highest recent delay. It halves in twice the settling time. */
  public long getPeakDelayNanos() {
    return peakDelayNanos;
  }

  /** Returns whether the peers should hear of a change since {@code reported} at once. */
  public boolean hasChangedSince(NodeLoad reported) {
    return isSlow != reported.isSlow()
        || peakDelayNanos > reported.peakDelayNanos() + marginNanos / 2;
  }

  /**
   * Takes in this node's current delay and the reports of its live peers.
   *
   * @param hasBacklog whether the node is falling behind, so that the delay is urgent
   */
  public void update(long delayNanos, boolean hasBacklog, List<NodeLoad> peers, long nowNanos) {
    long settlingNanos = timeouts.getSettlingNanos();
    double decay = StrictMath.pow(0.5, (nowNanos - lastUpdateNanos) / (2.0 * settlingNanos));
    peakDelayNanos = Math.max(delayNanos, (long) (peakDelayNanos * decay));
    boolean isMinority = 2 * peers.stream().filter(NodeLoad::isSlow).count() + 1 < peers.size();
    double excess = isMinority ? (double) delayNanos / computeLimitNanos(peers) - 1 : -1;
    excess *= hasBacklog && excess > 0 ? BACKLOG_FACTOR : 1;
    // One update is never enough, so peers that were delayed at the same moment can report it.
    long stepNanos =
        Math.min((long) (excess * (nowNanos - lastUpdateNanos)), timeouts.getFailureNanos() / 2);
    excessNanos = Math.max(0, Math.min(excessNanos + stepNanos, timeouts.getFailureNanos()));
    if (excess <= 0) {
      isSlow = isSlow && isMinority && nowNanos - lastDelayedNanos < settlingNanos << backoffShift;
    } else if (isSlow) {
      lastDelayedNanos = nowNanos;
    } else if (excessNanos == timeouts.getFailureNanos()) {
      boolean isRelapse = nowNanos - lastDelayedNanos < settlingNanos << (backoffShift + 2);
      backoffShift = isRelapse ? Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT) : 0;
      isSlow = true;
      lastDelayedNanos = nowNanos;
    }
    lastUpdateNanos = nowNanos;
  }

  private long computeLimitNanos(List<NodeLoad> peers) {
    List<Long> peaks = peers.stream().map(NodeLoad::peakDelayNanos).sorted().toList();
    return marginNanos + DELAY_FACTOR * peaks.get(peaks.size() / 2);
  }
}
