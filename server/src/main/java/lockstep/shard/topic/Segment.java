package lockstep.shard.topic;

/**
 * One file of a partition. An <i>offset</i> counts the values that the partition has ever got, and
 * a <i>byte offset</i> their size.
 *
 * @param fileBytes the size of its blocks
 * @param firstMillis when its first value was put
 * @param lastMillis the latest time of any of its values
 */
public record Segment(
    long id,
    long firstOffset,
    long endOffset,
    long firstByteOffset,
    int fileBytes,
    long firstMillis,
    long lastMillis) {}
