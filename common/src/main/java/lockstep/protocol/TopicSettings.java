package lockstep.protocol;

import java.time.Duration;

/**
 * The settings of a topic, which never change.
 *
 * @param retentionMillis how long a value stays although every subscription has acknowledged it
 * @param maxBytes the size above which the oldest values are deleted, or {@link #UNLIMITED_BYTES}
 */
public record TopicSettings(int partitionCount, long retentionMillis, long maxBytes) {
  public static final long DEFAULT_RETENTION_MILLIS = Duration.ofDays(1).toMillis();
  public static final long UNLIMITED_BYTES = Long.MAX_VALUE;

  public TopicSettings {
    requirePartitionCount(partitionCount);
    if (retentionMillis < 0) {
      throw new IllegalArgumentException(
          "the :retention-ms of a topic must be 0 or more, not " + retentionMillis);
    } else if (maxBytes < 1) {
      throw new IllegalArgumentException(
          "the :max-bytes of a topic must be positive, not " + maxBytes);
    }
  }

  /** Throws {@link IllegalArgumentException} unless a topic can have {@code count} partitions. */
  public static void requirePartitionCount(long count) {
    if (count < 1 || count > TopicName.MAX_PARTITIONS) {
      throw new IllegalArgumentException(
          "a topic has 1 to %d :partitions, not %d".formatted(TopicName.MAX_PARTITIONS, count));
    }
  }

  /** Returns the share of {@link #maxBytes} that one partition keeps. */
  public long getMaxPartitionBytes() {
    return maxBytes / partitionCount;
  }

  /** Returns the settings as the options of {@code lsa/topic}. */
  public String describe() {
    return "{:partitions %d :retention-ms %d%s}"
        .formatted(
            partitionCount,
            retentionMillis,
            maxBytes == UNLIMITED_BYTES ? "" : " :max-bytes " + maxBytes);
  }
}
