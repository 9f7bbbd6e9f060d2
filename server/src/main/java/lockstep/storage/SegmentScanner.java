package lockstep.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the intact blocks in the segment files of one shard, also those that follow damage: a block
 * names its own segment and position. It changes no file, and its methods block.
 */
public final class SegmentScanner {
  private static final int READ_BYTES = 256 << 10;

  private final Disk disk;
  private final String prefix;

  SegmentScanner(Disk disk, String prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  public String getFileName(long segmentId) {
    return prefix + segmentId;
  }

  /** Returns the parts of {@code extent} that have no intact block, in order. */
  public List<LostRange> findDamage(SegmentManifest.Extent extent) throws IOException {
    List<LostRange> ranges = new ArrayList<>();
    ranges.add(new LostRange(extent.segmentId(), 0, extent.byteCount(), 0, Long.MAX_VALUE));
    visitBlocks(
        ranges.get(0),
        block -> {
          LostRange rest = ranges.remove(ranges.size() - 1);
          if (block.getPosition() > rest.position()) {
            ranges.add(rest.cutBefore(block));
          }
          return ranges.add(rest.cutAfter(block));
        });
    ranges.removeIf(LostRange::isEmpty);
    return ranges;
  }

  /** Returns the first intact blocks inside {@code range}, or nothing if it has none. */
  public List<TopicBlock.Encoded> readIntactBlocks(LostRange range) throws IOException {
    List<TopicBlock.Encoded> blocks = new ArrayList<>();
    visitBlocks(
        range,
        block ->
            blocks.add(block) && block.getEndPosition() - blocks.get(0).getPosition() < READ_BYTES);
    return blocks;
  }

  /** Passes the intact blocks inside {@code range} to {@code visitor}, while that returns true. */
  private void visitBlocks(LostRange range, Predicate<TopicBlock.Encoded> visitor)
      throws IOException {
    Disk.File file;
    try {
      file = disk.openFile(getFileName(range.segmentId()));
    } catch (NoSuchFileException missing) {
      return;
    }
    try (file) {
      int end = (int) Math.min(range.endPosition(), file.getSize());
      for (int position = range.position(); position < end; ) {
        TopicBlock.Encoded block = tryReadBlock(file, range.segmentId(), position);
        if (block == null) {
          position = findHeader(file, range.segmentId(), position + 1, end);
        } else if (block.getEndPosition() <= end && visitor.test(block)) {
          position = block.getEndPosition();
        } else {
          return;
        }
      }
    }
  }

  /** Returns the first position from {@code start} on that may have a block, or {@code end}. */
  private static int findHeader(Disk.File file, long segmentId, int start, int end)
      throws IOException {
    for (int base = start; base + TopicBlock.HEADER_BYTES <= end; base += READ_BYTES) {
      ByteBuffer window =
          ByteBuffer.allocate(Math.min(end - base, READ_BYTES + TopicBlock.HEADER_BYTES));
      file.read(base, window);
      for (int index = 0; index + TopicBlock.HEADER_BYTES <= window.capacity(); index++) {
        if (TopicBlock.hasHeader(window, index, segmentId, base + index)) {
          return base + index;
        }
      }
    }
    return end;
  }

  private static TopicBlock.@Nullable Encoded tryReadBlock(
      Disk.File file, long segmentId, int position) throws IOException {
    try {
      return SegmentFiles.readBlock(file, segmentId, position);
    } catch (EOFException | DamagedStorageException damage) {
      return null;
    }
  }
}
