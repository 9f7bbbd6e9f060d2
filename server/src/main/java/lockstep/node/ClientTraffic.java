package lockstep.node;

/**
 * Sums the frames that the node's clients send per heartbeat, and derives the spacing that the node
 * asks of them. Only many active clients at a high total rate are slowed. journal/failover.md has
 * the measurements. Thread-safe.
 */
final class ClientTraffic {
  /** Frames between two heartbeats from which a client counts as active. */
  private static final int ACTIVE_FRAME_COUNT = 8;

  /** Limits the active clients to 10,000 frames per second in total. */
  private static final long SPACING_MICROS_PER_CLIENT = 100;

  /** Total frames per second that justify one millisecond of spacing. */
  private static final long FRAME_RATE_PER_MILLISECOND = 300;

  private long frameRate;
  private long activeClientCount;

  /** Replaces a client's count of frames between two heartbeats. A closed client has 0. */
  synchronized void replaceFrameCount(int previousCount, int count) {
    frameRate += count - previousCount;
    activeClientCount +=
        (count >= ACTIVE_FRAME_COUNT ? 1 : 0) - (previousCount >= ACTIVE_FRAME_COUNT ? 1 : 0);
  }

  synchronized int computeSpacingMicros() {
    return (int)
        Math.min(
            activeClientCount * SPACING_MICROS_PER_CLIENT,
            frameRate * 1000 / FRAME_RATE_PER_MILLISECOND);
  }
}
