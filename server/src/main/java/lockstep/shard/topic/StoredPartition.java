package lockstep.shard.topic;

import java.util.List;
import lockstep.protocol.ObjectName;

/** The segments of a partition at one instant, oldest first. */
public record StoredPartition(ObjectName name, List<Segment> segments) {
  public static List<StoredPartition> listPartitions(TopicTable table) {
    return table.getPartitions().stream()
        .map(partition -> new StoredPartition(partition.name, List.copyOf(partition.log.segments)))
        .toList();
  }

  /** Returns the deletion of {@code segment} with the earlier ones. */
  public SegmentDrop planDrop(Segment segment) {
    return new SegmentDrop(name, segments.get(0).firstOffset(), segment.endOffset());
  }
}
