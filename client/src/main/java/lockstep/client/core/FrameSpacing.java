package lockstep.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two frames to a server: the round trip of a heartbeat. That never
 * delays a caller that waits for each reply, and it saves packets when the network or the server is
 * congested. A server with many active clients can ask for a few round trips instead.
 * journal/slow-networks.md and journal/failover.md have the measurements.
 */
final class FrameSpacing {
  /** Below this, a timer costs more than the frames that it saves. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MAX_ROUND_TRIP_COUNT = 5;

  private int unansweredCount;
  private long lastHeartbeatNanos;
  private long previousRoundTripNanos;

  void handleHeartbeat(long nowNanos) {
    unansweredCount++;
    lastHeartbeatNanos = nowNanos;
  }

  /** Returns the interval from now on. It takes two slow round trips in a row to raise it. */
  long handleReply(long nowNanos, int requestedMicros) {
    long roundTripNanos = --unansweredCount > 0 ? Long.MAX_VALUE : nowNanos - lastHeartbeatNanos;
    long intervalNanos = Math.min(roundTripNanos, previousRoundTripNanos);
    previousRoundTripNanos = roundTripNanos;
    if (intervalNanos < MIN_INTERVAL_NANOS) {
      return 0;
    } else if (intervalNanos >= MAX_INTERVAL_NANOS) {
      return MAX_INTERVAL_NANOS;
    }
    long maxNanos = Math.min(MAX_ROUND_TRIP_COUNT * intervalNanos, MAX_INTERVAL_NANOS);
    long requestedNanos = TimeUnit.MICROSECONDS.toNanos(requestedMicros);
    return Math.max(intervalNanos, Math.min(requestedNanos, maxNanos));
  }
}
