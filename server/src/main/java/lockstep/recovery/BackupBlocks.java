package lockstep.recovery;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lockstep.storage.SegmentManifest;
import lockstep.storage.TopicBlock;

/** The blocks of topics that follow the state of a shard in a backup. */
final class BackupBlocks {
  private static final int BATCH_BYTES = 1 << 20;

  private BackupBlocks() {}

  /** Passes the blocks of {@code manifest} from {@code input} to {@code visitor}, in batches. */
  static void readBlocks(
      InputStream input, SegmentManifest manifest, Consumer<List<byte[]>> visitor)
      throws IOException {
    List<byte[]> batch = new ArrayList<>();
    int batchBytes = 0;
    for (SegmentManifest.Extent extent : manifest.extents()) {
      for (int position = 0; position < extent.byteCount(); ) {
        TopicBlock.Encoded block = TopicBlock.Encoded.read(input);
        if (block == null
            || block.getSegmentId() != extent.segmentId()
            || block.getPosition() != position) {
          throw new IOException(
              "it lacks offset %d of segment %d of a topic"
                  .formatted(position, extent.segmentId()));
        }
        position = block.getEndPosition();
        batch.add(block.bytes());
        batchBytes += block.bytes().length;
        if (batchBytes >= BATCH_BYTES) {
          visitor.accept(batch);
          batch = new ArrayList<>();
          batchBytes = 0;
        }
      }
    }
    if (!batch.isEmpty()) {
      visitor.accept(batch);
    }
  }
}
