package lockstep.shard.topic;

import lockstep.protocol.TopicSettings;

/**
 * The sizes by which a partition stores and delivers its values. The leader that creates a
 * partition logs them, so all replicas agree on them.
 *
 * @param alignmentBytes the multiple to which a block is padded
 * @param blockBytes the size at which the values in the heap become a block
 * @param segmentBytes the size at which a segment ends, and so the unit of deletion
 * @param windowBytes the heap for the unacknowledged values of one subscription
 */
public record TopicLayout(int alignmentBytes, int blockBytes, int segmentBytes, int windowBytes) {
  /** The layout of a whole topic, from which {@link #derivePartitionLayout} starts. */
  public static final TopicLayout DEFAULT = new TopicLayout(4 << 10, 64 << 10, 16 << 20, 8 << 20);

  /** A partition with a size limit has at least this many segments within it. */
  private static final int MIN_SEGMENT_COUNT = 8;

  /** No partition gets more of a subscription's window than its share among this many. */
  private static final int MIN_WINDOW_DIVISOR = 4;

  /** Returns the layout of one partition of a topic with {@code settings}. */
  public TopicLayout derivePartitionLayout(TopicSettings settings) {
    long segmentLimit =
        Math.max(1, Math.min(segmentBytes, settings.getMaxPartitionBytes() / MIN_SEGMENT_COUNT));
    return new TopicLayout(
        alignmentBytes,
        (int) Math.min(blockBytes, segmentLimit),
        (int) segmentLimit,
        Math.max(1, windowBytes / Math.max(MIN_WINDOW_DIVISOR, settings.partitionCount())));
  }
}
