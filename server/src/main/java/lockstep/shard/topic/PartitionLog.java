package lockstep.shard.topic;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import lockstep.storage.TopicBlock;

/**
 * The retained values of one partition: those in segment files, which it only describes, and then
 * the <i>tail</i> in the heap, which is less than a block.
 */
final class PartitionLog {
  record Image(
      List<Segment> segments,
      boolean isLastSegmentOpen,
      long tailOffset,
      long tailByteOffset,
      List<byte[]> tail,
      List<Long> tailMillis) {}

  final ArrayList<Segment> segments = new ArrayList<>();
  final ArrayList<byte[]> tail = new ArrayList<>();

  /** When the values of the tail were put. Those of the open log entry have no time yet. */
  final LongArrayList tailMillis = new LongArrayList();

  /** Whether the next block may continue the last segment. */
  boolean isLastSegmentOpen;

  long tailOffset;
  long tailBytes;
  long fileBytes;
  private long tailByteOffset;

  static int countBytes(byte[] value) {
    return TopicBlock.VALUE_HEADER_BYTES + value.length;
  }

  long getStartOffset() {
    return segments.isEmpty() ? tailOffset : segments.get(0).firstOffset();
  }

  long getEndOffset() {
    return tailOffset + tail.size();
  }

  /** Returns the size of the values from the start of the segment or tail with {@code offset}. */
  long countBytesFrom(long offset) {
    if (offset >= getEndOffset()) {
      return 0;
    }
    long start =
        offset < tailOffset && !segments.isEmpty()
            ? findSegment(offset).firstByteOffset()
            : tailByteOffset;
    return tailByteOffset + tailBytes - start;
  }

  /** Returns the first segment that ends after {@code offset}, which precedes the tail. */
  Segment findSegment(long offset) {
    int low = 0;
    int high = segments.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).endOffset() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return segments.get(low);
  }

  void appendValue(byte[] value) {
    tail.add(value);
    tailBytes += countBytes(value);
  }

  void stampValues(long nowMillis) {
    while (tailMillis.size() < tail.size()) {
      tailMillis.add(nowMillis);
    }
  }

  /** Moves at least {@code blockBytes} of the stamped tail to a block at the end of the files. */
  TopicBlock sealBlock(int blockBytes, TopicLayout layout, LongSupplier segmentIds) {
    int count = 0;
    int valueBytes = 0;
    while (valueBytes < blockBytes) {
      valueBytes += countBytes(tail.get(count++));
    }
    // The value that completes a block would mostly add padding, so it starts the next one.
    int lastBytes = countBytes(tail.get(count - 1));
    if (count > 1 && lastBytes < layout.alignmentBytes()) {
      count--;
      valueBytes -= lastBytes;
    }
    long[] timesMillis = Arrays.copyOf(tailMillis.elements(), count);
    Segment last =
        isLastSegmentOpen
            ? segments.remove(segments.size() - 1)
            : new Segment(
                segmentIds.getAsLong(),
                tailOffset,
                tailOffset,
                tailByteOffset,
                0,
                timesMillis[0],
                0);
    int alignment = layout.alignmentBytes();
    int byteCount = (TopicBlock.HEADER_BYTES + valueBytes + alignment - 1) / alignment * alignment;
    TopicBlock block =
        new TopicBlock(
            last.id(),
            last.fileBytes(),
            byteCount,
            tailOffset,
            timesMillis,
            List.copyOf(tail.subList(0, count)));
    removeFromTail(count);
    segments.add(
        new Segment(
            last.id(),
            last.firstOffset(),
            tailOffset,
            last.firstByteOffset(),
            last.fileBytes() + byteCount,
            last.firstMillis(),
            Math.max(last.lastMillis(), Arrays.stream(timesMillis).max().orElseThrow())));
    fileBytes += byteCount;
    isLastSegmentOpen = tailByteOffset - last.firstByteOffset() < layout.segmentBytes();
    return block;
  }

  /** Deletes the values before {@code offset}, which is not inside a segment. */
  void deleteBefore(long offset) {
    int count = 0;
    while (count < segments.size() && segments.get(count).endOffset() <= offset) {
      fileBytes -= segments.get(count++).fileBytes();
    }
    segments.subList(0, count).clear();
    isLastSegmentOpen &= !segments.isEmpty();
    if (offset > tailOffset) {
      removeFromTail((int) (offset - tailOffset));
    }
  }

  private void removeFromTail(int count) {
    List<byte[]> removed = tail.subList(0, count);
    for (byte[] value : removed) {
      tailBytes -= countBytes(value);
      tailByteOffset += countBytes(value);
    }
    removed.clear();
    tailMillis.removeElements(0, Math.min(count, tailMillis.size()));
    tailOffset += count;
  }

  Image createImage() {
    return new Image(
        List.copyOf(segments),
        isLastSegmentOpen,
        tailOffset,
        tailByteOffset,
        List.copyOf(tail),
        new LongArrayList(tailMillis));
  }

  void restore(Image image) {
    segments.addAll(image.segments());
    segments.forEach(segment -> fileBytes += segment.fileBytes());
    isLastSegmentOpen = image.isLastSegmentOpen();
    tailOffset = image.tailOffset();
    tailByteOffset = image.tailByteOffset();
    image.tail().forEach(this::appendValue);
    tailMillis.addAll(image.tailMillis());
  }
}
