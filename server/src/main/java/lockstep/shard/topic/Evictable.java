package lockstep.shard.topic;

/**
 * Acknowledged values of {@code partition} that one deletion can remove, after all earlier ones.
 *
 * @param endOffset the offset after the last of them
 * @param millis when the last of them was put. It does not decrease within a partition
 * @param fileBytes what they take of the disk budget
 * @param valueBytes what they take of a quota
 */
public record Evictable(
    Partition partition, long endOffset, long millis, long fileBytes, long valueBytes) {
  Evictable withMillis(long newMillis) {
    return new Evictable(partition, endOffset, newMillis, fileBytes, valueBytes);
  }
}
