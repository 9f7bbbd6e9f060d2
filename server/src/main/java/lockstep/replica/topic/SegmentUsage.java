package lockstep.replica.topic;

import lockstep.shard.topic.TopicUsage;

/**
 * What the topics of one replica cost its node.
 *
 * @param retained what its state refers to
 * @param storedBytes the size of its files, with those that wait for their deletion
 * @param needsCheckpoint whether a snapshot is due, because only that lets such files be deleted
 */
public record SegmentUsage(
    TopicUsage retained, long storedBytes, int damagedBlockCount, boolean needsCheckpoint) {
  public static final SegmentUsage NONE = new SegmentUsage(TopicUsage.NONE, 0, 0, false);
}
