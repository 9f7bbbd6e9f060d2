package lockstep.replica.topic;

import java.util.List;
import lockstep.shard.topic.DamagedBlock;
import lockstep.shard.topic.TopicUsage;

/**
 * What the topics of one replica cost its node.
 *
 * @param retained what its state refers to
 * @param storedBytes the size of its files, with those that wait for their deletion
 * @param needsCheckpoint whether a snapshot is due, because only that lets such files be deleted
 */
public record SegmentUsage(
    TopicUsage retained,
    long storedBytes,
    List<DamagedBlock> damagedBlocks,
    boolean needsCheckpoint) {
  public static final SegmentUsage NONE = new SegmentUsage(TopicUsage.NONE, 0, List.of(), false);
}
