package lockstep.replica.topic;

import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.shard.StateMachine;
import lockstep.storage.LostRange;
import lockstep.storage.SegmentFiles;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and checks all segments of a state. Its methods block. */
public final class SegmentStreams {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStreams.class);

  /** Reads a prefix of a range. */
  public interface RangeReader {
    List<TopicBlock.Encoded> readBlocks(long segmentId, int position, int endPosition)
        throws IOException;
  }

  /** The next block of a backup stream is unreadable. The read can be repeated after its repair. */
  public static final class MissingBlockException extends IOException {
    private static final long serialVersionUID = 1;

    MissingBlockException(long segmentId) {
      super("segment " + segmentId + " of a topic is damaged, or its replica has moved");
    }
  }

  private SegmentStreams() {}

  /**
   * Reads up to {@code maxBytes} of a backup stream, or nothing at its end.
   *
   * @throws MissingBlockException only if it has consumed no byte
   */
  public static byte[] readChunk(InputStream stream, int maxBytes) throws IOException {
    byte[] chunk = new byte[maxBytes];
    int length = 0;
    try {
      int count;
      while (length < maxBytes && (count = stream.read(chunk, length, maxBytes - length)) >= 0) {
        length += count;
      }
    } catch (MissingBlockException missing) {
      if (length == 0) {
        throw missing;
      }
    }
    return length == maxBytes ? chunk : Arrays.copyOf(chunk, length);
  }

  /** Returns the form of a shard in a backup: its state, and then the blocks of its segments. */
  public static InputStream openBackupStream(StateMachine.Snapshot snapshot, RangeReader reader) {
    return new SequenceInputStream(
        snapshot.openStream(), new BlockInputStream(snapshot.getManifest(), reader));
  }

  /**
   * Deletes the values whose blocks {@code files} lack or have damaged from {@code machine}, which
   * is the last copy of its history. The subscriptions that need them become lagged.
   *
   * @return the fillers of those blocks. They hide the damage, so {@code files} may get them only
   *     once the changed state is durable
   */
  public static List<TopicBlock> dropDamagedBlocks(
      int shard, StateMachine machine, SegmentFiles files, int clusterVersion) throws IOException {
    files.writeQueuedBlocks();
    List<TopicBlock> fillers = new ArrayList<>();
    for (SegmentManifest.Extent extent : machine.captureSnapshot().getManifest().extents()) {
      for (LostRange range : files.createScanner().findDamage(extent)) {
        LOGGER.error("shard {}: dropping the damaged blocks {} of a topic", shard, range);
        machine.dropBlocks(range, clusterVersion);
        fillers.addAll(machine.takeSealedBlocks());
      }
    }
    return fillers;
  }

  /** Returns a reader of {@code files} that substitutes {@code fillers} for the damaged blocks. */
  public static RangeReader createFillingReader(SegmentFiles files, List<TopicBlock> fillers) {
    record Location(long segmentId, int position) {}
    Map<Location, TopicBlock> fillersByLocation = new HashMap<>();
    for (TopicBlock filler : fillers) {
      fillersByLocation.put(new Location(filler.segmentId(), filler.position()), filler);
    }
    return (segmentId, position, endPosition) -> {
      TopicBlock filler = fillersByLocation.get(new Location(segmentId, position));
      return filler != null
          ? List.of(filler.encode())
          : files.readBlocks(segmentId, position, endPosition);
    };
  }

  private static List<TopicBlock.Encoded> readNextBlocks(
      SegmentManifest.Extent extent, int position, RangeReader reader) throws IOException {
    return reader.readBlocks(
        extent.segmentId(),
        position,
        Math.min(extent.byteCount(), position + BlockFetch.REPLY_BYTES));
  }

  private static final class BlockInputStream extends InputStream {
    private final ArrayDeque<SegmentManifest.Extent> extents;
    private final RangeReader reader;
    private final ArrayDeque<TopicBlock.Encoded> blocks = new ArrayDeque<>();
    private ByteBuffer block = ByteBuffer.allocate(0);
    private int position;

    BlockInputStream(SegmentManifest manifest, RangeReader reader) {
      extents = new ArrayDeque<>(manifest.extents());
      this.reader = reader;
    }

    @Override
    public int read() throws IOException {
      return fillBlock() ? block.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (!fillBlock()) {
        return -1;
      }
      int count = Math.min(length, block.remaining());
      block.get(target, offset, count);
      return count;
    }

    /** Returns false at the end of the last segment. */
    private boolean fillBlock() throws IOException {
      if (!block.hasRemaining() && blocks.isEmpty() && !extents.isEmpty()) {
        SegmentManifest.Extent extent = extents.element();
        blocks.addAll(readNextBlocks(extent, position, reader));
        if (blocks.isEmpty()) {
          throw new MissingBlockException(extent.segmentId());
        }
        position = blocks.getLast().getEndPosition();
        if (position == extent.byteCount()) {
          extents.remove();
          position = 0;
        }
      }
      if (!block.hasRemaining() && !blocks.isEmpty()) {
        block = ByteBuffer.wrap(blocks.remove().bytes());
      }
      return block.hasRemaining();
    }
  }
}
