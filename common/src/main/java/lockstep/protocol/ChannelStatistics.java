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
    int bufferedCount, int delayedCount, int heldCount, int takerCount, long oldestAgeMillis) {}
