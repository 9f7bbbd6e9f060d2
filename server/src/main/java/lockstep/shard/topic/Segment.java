package lockstep.shard.topic;

import lockstep.storage.LostRange;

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
    long lastMillis) {
  /** Returns {@code range} with this segment's bounds for those that no intact block shows. */
  public LostRange boundRange(LostRange range) {
    boolean hasEnd = range.endOffset() <= endOffset && range.endPosition() <= fileBytes;
    return new LostRange(
        id,
        range.position(),
        hasEnd ? range.endPosition() : fileBytes,
        Math.max(range.firstOffset(), firstOffset),
        hasEnd ? range.endOffset() : endOffset);
  }
}
