package lockstep.shard.topic;

import java.util.ArrayList;
import java.util.List;
import lockstep.storage.LostRange;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/**
 * The deletion of the values of lost blocks, and of no others. {@linkplain TopicBlock#isFiller
 * Fillers} take the positions of those blocks, so every file is whole again. It needs version 5.
 */
public record BlockDrop(Partition partition, LostRange range) {
  /** Returns null if the segment of {@code range} is not retained, or ends before that. */
  static @Nullable BlockDrop plan(TopicTable table, LostRange range) {
    for (Partition partition : table.getPartitions()) {
      for (Segment segment : partition.log.segments) {
        if (segment.id() == range.segmentId()) {
          LostRange bounded = segment.boundRange(range);
          return bounded.position() >= 0
                  && bounded.endPosition() - bounded.position() >= TopicBlock.HEADER_BYTES
              ? new BlockDrop(partition, bounded)
              : null;
        }
      }
    }
    return null;
  }

  /** Returns the values that the drop of {@code range} deletes, or null as {@link #plan} does. */
  public static @Nullable SegmentDrop describeDrop(TopicTable table, LostRange range) {
    BlockDrop drop = plan(table, range);
    return drop == null
        ? null
        : new SegmentDrop(drop.partition.name, drop.range.firstOffset(), drop.range.endOffset());
  }

  /** Makes the feeds that need the values lagged, and returns the fillers. */
  List<TopicBlock> dropValues() {
    partition.feeds.forEach(feed -> feed.handleDrop(range));
    // Any block starts at a multiple of the alignment, so a repair finds a filler at its position.
    int alignment = partition.layout.alignmentBytes();
    int fillerBytes = (TopicBlock.HEADER_BYTES + alignment - 1) / alignment * alignment;
    List<TopicBlock> fillers = new ArrayList<>();
    for (int position = range.position(); position < range.endPosition(); ) {
      int restBytes = range.endPosition() - position;
      int byteCount = restBytes < 2 * fillerBytes ? restBytes : fillerBytes;
      fillers.add(
          new TopicBlock(
              range.segmentId(), position, byteCount, range.endOffset(), new long[0], List.of()));
      position += byteCount;
    }
    return fillers;
  }
}
