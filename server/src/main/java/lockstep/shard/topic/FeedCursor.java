package lockstep.shard.topic;

import static java.util.Objects.requireNonNull;

import java.util.List;
import lockstep.protocol.TopicName;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/** Reads the values that have not entered the window of a feed, and changes nothing. */
public final class FeedCursor {
  /** Gets a value and the time since 1970 of its put, or {@link Long#MAX_VALUE} if it has none. */
  public interface Visitor {
    void visitValue(byte[] value, long putMillis);
  }

  private static final int READ_BYTES = 256 << 10;

  private final PartitionLog log;
  private final Visitor visitor;
  private long offset;
  private long seekMillis;

  /** The block with {@link #offset} starts at or after this position of this segment. */
  private long segmentId;

  private int position;

  public FeedCursor(TopicTable table, Feed feed, Visitor visitor) {
    log = requireNonNull(table.findPartition(TopicName.getPartitionName(feed.name))).log;
    this.visitor = visitor;
    Feed.Image image = feed.createImage();
    offset = image.nextOffset();
    seekMillis = image.seekMillis();
    position = image.position();
    segmentId = isInFile() ? log.findSegment(offset).id() : 0;
  }

  private boolean isInFile() {
    return offset >= log.getStartOffset() && offset < log.tailOffset;
  }

  /** Returns the blocks for {@link #visitBlocks}, or null if {@link #visitTail} is next. */
  public Feed.@Nullable Range findNextRange() {
    if (!isInFile()) {
      return null;
    }
    Segment segment = log.findSegment(offset);
    position = segment.id() == segmentId ? position : 0;
    segmentId = segment.id();
    return new Feed.Range(
        segmentId, position, (int) Math.min((long) position + READ_BYTES, segment.fileBytes()));
  }

  public void visitBlocks(List<TopicBlock> blocks) {
    for (TopicBlock block : blocks) {
      offset = block.isFiller() ? Math.max(offset, block.firstOffset()) : offset;
      while (offset < block.firstOffset() + block.values().size()) {
        int index = (int) (offset - block.firstOffset());
        visitValue(block.values().get(index), block.timesMillis()[index]);
      }
      position = block.position() + block.byteCount();
    }
  }

  /** Visits the newest values, unless those before them have been deleted meanwhile. */
  public void visitTail() {
    while (offset >= log.tailOffset && offset < log.getEndOffset()) {
      int index = (int) (offset - log.tailOffset);
      visitValue(
          log.tail.get(index),
          index < log.tailMillis.size() ? log.tailMillis.getLong(index) : Long.MAX_VALUE);
    }
  }

  private void visitValue(byte[] value, long putMillis) {
    offset++;
    if (putMillis >= seekMillis) {
      seekMillis = 0;
      visitor.visitValue(value, putMillis);
    }
  }
}
