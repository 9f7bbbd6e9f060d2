package lockstep.shard.topic;

import static java.util.Objects.requireNonNull;

import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;

/** The deletion of a segment with the earlier ones of its partition. */
public record SegmentDrop(ObjectName partition, long startOffset, long endOffset) {
  /** Returns a noun phrase for messages, as in {@code partition 3 of topic "events"}. */
  public String describePartition() {
    TopicName name = requireNonNull(TopicName.parse(partition));
    return "partition " + name.partition() + " of " + name.describe();
  }

  public TopicCommand createCommand() {
    return new TopicCommand.Trim(partition, endOffset);
  }
}
