package lockstep.admin;

import lockstep.storage.LostRange;

/**
 * Blocks that one copy of a shard lacks.
 *
 * @param partition a noun phrase, as in {@code partition 3 of topic "events"}
 * @param trimmedValueCount the values up to the end of the segment, if the cluster's version can
 *     only drop all of those; 0 if it can drop the range alone
 */
public record DamagedRange(String partition, LostRange range, long trimmedValueCount) {
  public DamagedRange withRange(LostRange newRange) {
    return new DamagedRange(partition, newRange, trimmedValueCount);
  }
}
