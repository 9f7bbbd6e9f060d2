package lockstep.protocol;

/**
 * The backlog of a channel at one instant.
 *
 * @param bufferedCount values that wait for a taker, or for an earlier value of their ordering key
 * @param delayedCount values that were put or given back with a delay
 * @param heldCount deliveries that are not acknowledged yet
 * @param takerCount clients that wait on a take or hold a delivery
 * @param oldestAgeMillis the time since the oldest buffered value joined the queue, or 0 if there
 *     is none
 */
public record ChannelStatistics(
    int bufferedCount, int delayedCount, int heldCount, int takerCount, long oldestAgeMillis) {
  /** Returns the statistics of this and {@code other} as one queue with common takers. */
  public ChannelStatistics addStatistics(ChannelStatistics other) {
    return new ChannelStatistics(
        (int) Math.min((long) bufferedCount + other.bufferedCount, Integer.MAX_VALUE),
        delayedCount + other.delayedCount,
        heldCount + other.heldCount,
        Math.max(takerCount, other.takerCount),
        Math.max(oldestAgeMillis, other.oldestAgeMillis));
  }
}
